// What a staged epoch would change, in counts and money, and what its changed rules catch.

import { byId, element, fact, fill, foreign } from "../shared/dom.js";
import { NONE, billed, count, plural, sentence, signed } from "../shared/format.js";
import { sleep } from "../shared/pace.js";
import { Table, numeric } from "../shared/table.js";

const PATIENCE_MS = 600_000;
const AGAIN_MS = 2000;
const CAUGHT = "What the changed rules catch";
const WHOLE_RULES = "These are the catches of whole rules, with the entries that they had before, and not the change.";
const AMONG = {
  history: "The replayed events",
  current: "Current traffic, under this epoch",
  in_force: "Current traffic, as it is counted now",
};

const change = (amount, currency) => (currency ? billed(amount, currency, { signDisplay: "exceptZero" }) : NONE);

const moneyOf = ({ money }) => Object.entries(money).map(([currency, amount]) => change(amount, currency));
const billedOf = (total) => moneyOf({ money: total.billed });
const read = (api, epoch, signal) => api.get(`/v1/epochs/${epoch}/preview`, {}, { signal, patience: PATIENCE_MS });

const addedTypes = (rows) =>
  [...new Set(rows.flatMap((row) => Object.keys(row.types ?? {})))]
    .filter((type) => type !== "impression" && type !== "click")
    .sort();
const eventsOf = (row, type) => row.types?.[type]?.count ?? 0;
const typeColumns = (rows, show) =>
  addedTypes(rows).map((type) => ({ title: type, kind: "number", value: (row) => eventsOf(row, type), show }));

/** Their total, such as "5 impressions, 1 click and 2 of type conversion". */
function inWords(rows) {
  const total = (value) => rows.reduce((sum, row) => sum + value(row), 0);
  const builtIn = (noun) =>
    plural(
      total((row) => row[`${noun}s`]),
      noun,
    );
  const added = (type) => `${count(total((row) => eventsOf(row, type)))} of type ${type}`;
  const parts = [...["impression", "click"].map(builtIn), ...addedTypes(rows).map(added)];
  return `${parts.slice(0, -1).join(", ")} and ${parts.at(-1)}`;
}

/** Activation counts the open windows again at once. */
function openWindows({ rules, current }, times) {
  if (!rules.length) return "Open windows keep their rules.";
  const caught = (key) => inWords(rules.map((rule) => rule[key]));
  const since = `Since ${times.minute(current.from)} UTC, the changed rules would catch ${caught("current")}`;
  return `Open windows are counted again. ${since}; now they catch ${caught("in_force")}.`;
}

function exactCounts({ total, advertisers_affected: affected }) {
  if (!affected) return "No exact count changes.";
  const cost = moneyOf(total).join(" and ") || "No priced amount";
  const money = total.billed ? `${billedOf(total).join(" and ")} billed after budgets (${cost} at cost)` : cost;
  const counts = `impressions ${signed(total.impressions)}, clicks ${signed(total.clicks)}`;
  const added = addedTypes([total]).map((type) => `, ${type} ${signed(eventsOf(total, type))}`);
  return `${money} for ${plural(affected, "advertiser")}: ${counts}${added.join("")}.`;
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
      const counts = (from || preview.advertisers_affected) && exactCounts(preview);
      return [counts, !overtaken && openWindows(preview, times)].filter(Boolean).join(" ");
    } catch (error) {
      const running = state !== "staged" && error.status === 409;
      const why = sentence(running ? `${unknown} until the recount has finished` : `${unknown}: ${error.message}`);
      if (!running && !error.passing) return why;
      meanwhile(why);
    }
  }
}

export async function showPreview(api, times, { epoch, replay_from: from }, overtaken, endedMeasures) {
  const dialog = byId("preview");
  const wanted = new AbortController();
  dialog.onclose = () => wanted.abort();
  byId("close-preview").onclick = () => dialog.close();
  fill(byId("preview-title"), `What epoch ${epoch} would change`);
  fill(byId("preview-note"), "Comparing its counts with the current ones…");
  fill(byId("preview-measures"), endedMeasures);
  byId("preview-measures").hidden = !endedMeasures;
  fill(byId("preview-total"));
  fill(byId("preview-advertisers"));
  fill(byId("preview-rules"));
  dialog.showModal();
  try {
    const preview = await read(api, epoch, wanted.signal);
    const live = overtaken ? "A newer epoch has the open windows." : openWindows(preview, times);
    if (from) showChanges(preview, live);
    else if (preview.advertisers_affected) showChanges(preview, `It replays no history. ${live}`);
    else fill(byId("preview-note"), `It replays no history. ${live}`);
    showRules(preview, times, overtaken);
  } catch (error) {
    if (!wanted.signal.aborted) fill(byId("preview-note"), sentence(error.message));
  }
}

function showRules({ rules, current }, times, overtaken) {
  const table = element("div");
  const traffic = `Current traffic, since ${times.second(current.from)} UTC, has ${inWords([current])}. `;
  const about = `${overtaken ? "" : traffic}${WHOLE_RULES} An event counts for the first rule that it fails.`;
  fill(byId("preview-rules"), element("h3", {}, CAUGHT), element("p", { class: "muted" }, about), table);
  const caught = (rule) => (overtaken ? ["history"] : Object.keys(AMONG)).filter((key) => rule[key]);
  const named = (rule, { among }) => [foreign(rule), element("p", { class: "muted" }, among)];
  const rows = rules.flatMap((rule) =>
    caught(rule).map((key) => ({ rule: rule.rule, among: AMONG[key], ...rule[key] })),
  );
  new Table(table, {
    label: CAUGHT,
    key: (row) => `${row.among} ${row.rule}`,
    empty: "No rule changes.",
    columns: [
      { title: "Rule", kind: "name", value: (row) => row.rule, show: named },
      numeric("Impressions", "impressions", count),
      numeric("Clicks", "clicks", count),
      ...typeColumns(rows, count),
    ],
  }).show(rows);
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
    ...addedTypes([total]).map((type) => fact(type, signed(eventsOf(total, type)))),
    fact(total.billed ? "At cost" : "Money", moneyOf(total).join(", ") || NONE),
    total.billed && fact("Billed, after budgets", billedOf(total).join(", ")),
  );
  const money = (title, value) => ({ title, kind: "number", value, show: (amount, row) => change(amount, row.currency) });
  const amounts = total.billed
    ? [money("At cost", (row) => row.amount), money("Billed, after budgets", (row) => row.billed ?? row.amount)]
    : [money("Amount", (row) => row.amount)];
  new Table(byId("preview-advertisers"), {
    label: "Advertisers affected",
    key: (row) => `${row.currency} ${row.advertiser}`,
    pageSize: 10,
    empty: "No count would change.",
    columns: [
      { title: "Advertiser", kind: "name", value: (row) => row.advertiser, show: foreign },
      numeric("Impressions", "impressions", signed),
      numeric("Clicks", "clicks", signed),
      ...typeColumns(advertisers, signed),
      ...amounts,
    ],
  }).show(advertisers);
}
