// What a staged epoch would change, in counts and money, and what its changed rules catch.

import { byId, element, fact, fill, foreign } from "../shared/dom.js";
import { NONE, count, moneyIn, plural, sentence, signed } from "../shared/format.js";
import { sleep } from "../shared/pace.js";
import { Table, numeric } from "../shared/table.js";

const PATIENCE_MS = 600_000;
const AGAIN_MS = 2000;
const CAUGHT = "What the changed rules catch";
const AMONG = {
  history: "The replayed events",
  current: "Current traffic, under this epoch",
  in_force: "Current traffic, as it is counted now",
};

const change = (amount, currency) => (currency ? moneyIn(currency, { signDisplay: "exceptZero" })(amount) : NONE);

const moneyOf = ({ money }) => Object.entries(money).map(([currency, amount]) => change(amount, currency));
const read = (api, epoch, signal) => api.get(`/v1/epochs/${epoch}/preview`, {}, { signal, patience: PATIENCE_MS });

/** Activation counts the open windows again at once. */
function openWindows({ rules, current }, times) {
  if (!rules.length) return "Open windows keep their rules.";
  const total = (key, noun) => rules.reduce((sum, rule) => sum + rule[key][`${noun}s`], 0);
  const caught = (key) => ["impression", "click"].map((noun) => plural(total(key, noun), noun)).join(" and ");
  const since = `Since ${times.minute(current.from)} UTC, the changed rules would catch ${caught("current")}`;
  return `Open windows are counted again. ${since}; now they catch ${caught("in_force")}.`;
}

function exactCounts({ total, advertisers_affected: affected }) {
  if (!affected) return "No exact count changes.";
  const money = moneyOf(total).join(" and ") || "No priced amount";
  const counts = `impressions ${signed(total.impressions)}, clicks ${signed(total.clicks)}`;
  return `${money} for ${plural(affected, "advertiser")}: ${counts}.`;
}

/**
 * Resolves to the preview in a few sentences. Until there is one, it tells `meanwhile` why, and keeps asking.
 * An `overtaken` replay leaves the open windows alone.
 */
export async function stakesOf(api, times, { epoch, state, replay_from: from }, overtaken, signal, meanwhile) {
  const unknown = `${from ? "the money" : "what it catches"} is not known`;
  for (; ; await sleep(AGAIN_MS)) {
    try {
      const preview = await read(api, epoch, signal);
      return [from && exactCounts(preview), !overtaken && openWindows(preview, times)].filter(Boolean).join(" ");
    } catch (error) {
      const running = state !== "staged" && error.status === 409;
      const why = sentence(running ? `${unknown} until the recount has finished` : `${unknown}: ${error.message}`);
      if (!running && !error.passing) return why;
      meanwhile(why);
    }
  }
}

export async function showPreview(api, times, { epoch, replay_from: from }, overtaken) {
  const dialog = byId("preview");
  const wanted = new AbortController();
  dialog.onclose = () => wanted.abort();
  byId("close-preview").onclick = () => dialog.close();
  fill(byId("preview-title"), `What epoch ${epoch} would change`);
  fill(byId("preview-note"), "Comparing its counts with the current ones…");
  fill(byId("preview-total"));
  fill(byId("preview-advertisers"));
  fill(byId("preview-rules"));
  dialog.showModal();
  try {
    const preview = await read(api, epoch, wanted.signal);
    const live = overtaken ? "A newer epoch has the open windows." : openWindows(preview, times);
    if (from) showChanges(preview, live);
    else fill(byId("preview-note"), `It replays no history. ${live}`);
    showRules(preview, times, overtaken);
  } catch (error) {
    if (!wanted.signal.aborted) fill(byId("preview-note"), sentence(error.message));
  }
}

function showRules({ rules, current }, times, overtaken) {
  const table = element("div");
  const traffic =
    `Current traffic, since ${times.second(current.from)} UTC, has ${plural(current.impressions, "impression")} and ` +
    `${plural(current.clicks, "click")}. `;
  const about = `${overtaken ? "" : traffic}An event counts for the first rule that it fails.`;
  fill(byId("preview-rules"), element("h3", {}, CAUGHT), element("p", { class: "muted" }, about), table);
  const caught = (rule) => (overtaken ? ["history"] : Object.keys(AMONG)).filter((key) => rule[key]);
  const named = (rule, { among }) => [foreign(rule), element("p", { class: "muted" }, among)];
  new Table(table, {
    label: CAUGHT,
    key: (row) => `${row.among} ${row.rule}`,
    empty: "No rule changes.",
    columns: [
      { title: "Rule", kind: "name", value: (row) => row.rule, show: named },
      numeric("Impressions", "impressions", count),
      numeric("Clicks", "clicks", count),
    ],
  }).show(rules.flatMap((rule) => caught(rule).map((key) => ({ rule: rule.rule, among: AMONG[key], ...rule[key] }))));
}

function showChanges({ total, advertisers, advertisers_affected: affected }, live) {
  const listed = affected > advertisers.length ? ` The ${advertisers.length} most affected are listed.` : "";
  fill(
    byId("preview-note"),
    `${live} Below are the changes to counts so far, each at the rates of its minute.${listed}`,
  );
  fill(
    byId("preview-total"),
    fact("Advertisers", count(affected)),
    fact("Impressions", signed(total.impressions)),
    fact("Clicks", signed(total.clicks)),
    fact("Money", moneyOf(total).join(", ") || NONE),
  );
  new Table(byId("preview-advertisers"), {
    label: "Advertisers affected",
    key: (row) => `${row.currency} ${row.advertiser}`,
    pageSize: 10,
    empty: "No count would change.",
    columns: [
      { title: "Advertiser", kind: "name", value: (row) => row.advertiser, show: foreign },
      numeric("Impressions", "impressions", signed),
      numeric("Clicks", "clicks", signed),
      numeric("Amount", "amount", (amount, { currency }) => change(amount, currency)),
    ],
  }).show(advertisers);
}
