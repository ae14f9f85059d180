// What the gateways have turned away. They give totals since they started, and the rates are worked out here.

import { byId, element, fill, foreign } from "../shared/dom.js";
import { count, plural } from "../shared/format.js";
import { Table, numeric } from "../shared/table.js";

const OUTCOMES = {
  refused: "Events refused",
  shed: "Requests refused whole",
  rejected: "Events rejected as invalid",
  failed: "Requests failed whole",
};
const MANY = 10;
const LARGE_SHARE = 0.01;

const muted = (...parts) => element("p", { class: "muted" }, parts);

function sender({ address, forwarded_for: forwardedFor, token, node }, name) {
  const signed = token && (name ? ["token “", foreign(name), `” (${token})`] : `token ${token}`);
  const through = [forwardedFor && `through ${address}`, signed, `to ${node}`].filter(Boolean);
  return [foreign(forwardedFor || address), muted(...through.flatMap((part) => [", ", part].flat()).slice(1))];
}

/** What was lost in the last five minutes. Its share only sets the tone, since an import can make any share small. */
function alarm(answers) {
  const [events, rejected, failed] = ["events", "rejected", "failed_requests"].map((field) =>
    answers.reduce((sum, { lately }) => sum + lately[field], 0),
  );
  const losses = [
    rejected >= MANY && `${count(rejected)} of ${count(events)} events were rejected`,
    failed >= MANY && `${plural(failed, "request")} failed`,
  ].filter(Boolean);
  const text = `In the last five minutes ${losses.join(" and ")}. Those events will not be billed.`;
  return {
    text: losses.length ? text : "",
    tone: failed >= MANY || rejected >= LARGE_SHARE * events ? "error" : "warn",
  };
}

function* entriesOf(answer) {
  for (const [field, outcome] of Object.entries(OUTCOMES)) {
    for (const [cause, total] of Object.entries(answer[field])) yield [outcome, cause.replaceAll("_", " "), total];
  }
  if (answer.unconfirmed) yield ["Events unconfirmed", "no answer from the leader", answer.unconfirmed];
}

export class Refusals {
  #before = null;
  #silent = 0;
  #table = new Table(byId("refusals"), {
    label: "Refusals",
    key: (row) => row.key,
    sortBy: 3,
    empty: () => this.#allClear("Nothing has been refused since they started."),
    columns: [
      { title: "Outcome", value: (row) => row.outcome },
      { title: "Cause", value: (row) => row.cause },
      numeric("A second, now", "rate", (rate) => (rate > 0 && rate < 1 ? "<1" : count(rate))),
      numeric("Total", "total"),
      numeric("Gateways", "gateways"),
    ],
  });

  #samples;
  #names = {};

  constructor(times) {
    byId("show-rejections").onclick = () => {
      byId("refusals-card").scrollIntoView();
      byId("refusals-title").focus({ preventScroll: true });
    };
    this.#samples = new Table(byId("rejections"), {
      label: "Samples of rejections",
      key: (row) => [row.node, row.cause, row.address, row.forwarded_for, row.token].join(" "),
      sortBy: 0,
      pageSize: 5,
      empty: () => this.#allClear("Nothing has been rejected in the last 7 days."),
      columns: [
        { title: "When", kind: "number", value: (row) => Date.parse(row.time), show: (at) => times.full(at) },
        { title: "Sender", value: (row) => row.forwarded_for || row.address, show: (_, row) => this.#sender(row) },
        { title: "Events", value: (row) => row.rejected ?? "", show: (lost) => (lost ? count(lost) : "All") },
        {
          title: "Why, and what",
          value: (row) => row.cause,
          show: (_, { reason, text }) => [foreign(reason), text && muted(element("code", {}, foreign(text)))],
        },
      ],
    });
  }

  #allClear(text) {
    const unknown = `Unknown for ${plural(this.#silent, "gateway")} that did not answer. The others have none.`;
    return this.#silent > 0 ? unknown : text;
  }

  #sender(sample) {
    return sender(sample, this.#names[sample.token]);
  }

  #showRejections(answers) {
    this.#samples.show(answers.flatMap(({ node, samples }) => samples.map((sample) => ({ node, ...sample }))));
    const { text, tone } = alarm(answers);
    Object.assign(byId("rejections-alarm"), { hidden: !text, className: tone });
    fill(byId("rejections-lost"), text);
  }

  show({ gateways, answers, token_names: names }) {
    this.#names = names;
    this.#silent = gateways - answers.length;
    this.#showRejections(answers);
    const now = { at: performance.now(), nodes: new Map() };
    const rows = new Map();
    for (const answer of answers) {
      const [earlier, totals] = [this.#before?.nodes.get(answer.node), new Map()];
      now.nodes.set(answer.node, totals);
      for (const [outcome, cause, total] of entriesOf(answer)) {
        const key = `${outcome} ${cause}`;
        totals.set(key, total);
        if (!rows.has(key)) rows.set(key, { key, outcome, cause, rate: null, total: 0, gateways: 0 });
        const row = rows.get(key);
        row.total += total;
        row.gateways++;
        // A total falls when its gateway restarts.
        if (earlier) row.rate += (1000 * Math.max(0, total - (earlier.get(key) ?? 0))) / (now.at - this.#before.at);
      }
    }
    this.#before = now;
    this.#table.show([...rows.values()]);
    const heard = `${count(answers.length)} of ${plural(gateways, "gateway")}`;
    fill(byId("refusals-note"), `From ${heard}. Totals are since each one started.`);
  }
}
