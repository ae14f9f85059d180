// What the gateways have turned away. They give totals since they started, and the rates are worked out here.

import { byId, fill } from "../shared/dom.js";
import { count, plural } from "../shared/format.js";
import { Table, numeric } from "../shared/table.js";

const OUTCOMES = { refused: "Events refused", shed: "Requests refused whole", rejected: "Events rejected as invalid" };

function* entriesOf(answer) {
  for (const [field, outcome] of Object.entries(OUTCOMES)) {
    for (const [cause, total] of Object.entries(answer[field])) yield [outcome, cause.replaceAll("_", " "), total];
  }
  if (answer.unconfirmed) yield ["Events unconfirmed", "no answer from the leader", answer.unconfirmed];
}

export class Refusals {
  #before = null;
  #table = new Table(byId("refusals"), {
    label: "Refusals",
    key: (row) => row.key,
    sortBy: 3,
    empty: "Nothing has been refused or rejected.",
    columns: [
      { title: "Outcome", value: (row) => row.outcome },
      { title: "Cause", value: (row) => row.cause },
      numeric("A second, now", "rate", (rate) => (rate > 0 && rate < 1 ? "<1" : count(rate))),
      numeric("Total", "total"),
      numeric("Gateways", "gateways"),
    ],
  });

  show({ gateways, answers }) {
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
    fill(byId("refusals-note"), `From ${heard}, since each one started`);
  }
}
