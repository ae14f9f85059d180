// An epoch's rules, as a difference from those of the epoch before it, and of the minutes that it replays.

import { byId, element, fill, foreign } from "../shared/dom.js";
import { count, sentence } from "../shared/format.js";

const PATIENCE_MS = 60_000;
const IN_TABLE = 3;
const IN_DIALOG = 200;
const VERBS = { added: "+ ", removed: "− ", replaced: "" };
const NOTHING = { rules: {}, definition: null };

/** Each custom rule, sum and view is a setting of its own. */
function settingsOf({ rules: { custom: _, ...rules }, custom_json: custom, definition, sums, views }) {
  const named = Object.entries({ "custom rule": custom, "sum of": sums, view: views }).flatMap(([kind, each]) =>
    Object.entries(each ?? {}).map(([name, value]) => [`${kind} ${name}`, [value].flat().join(", ")]),
  );
  return new Map([...Object.entries(rules), ...named, ["definition", definition]]);
}

/** Names `most` of the values, of which there are `total`. */
function listed(verb, values, most, total = values.length) {
  const named = values.slice(0, most).flatMap((value) => [", ", element("code", {}, foreign(value))]);
  return total > 0 && [verb, ...named.slice(1), total > most && ` and ${count(total - most)} more`];
}

/** What a replay that awaits activation also changes, where its minutes had other rules than its base. */
export function pastDifference({ past_changes: changes }, most = IN_TABLE) {
  if (changes === null) return element("p", {}, "What else it changes in the replayed minutes' rules is not known.");
  if (!changes?.length) return null;
  const line = ({ rule, change, values, total }) =>
    element("p", {}, foreign(rule), ": ", listed(VERBS[change], values, most, total));
  const title = element("p", {}, element("strong", {}, "In replayed minutes that had other rules, also:"));
  return [title, ...changes.map(line)];
}

/** A line for each list that gains or loses values, and each setting that changes. It names `most` values a line. */
function difference(before, after, most) {
  const [old, current] = [settingsOf(before), settingsOf(after)];
  const some = (verb, values, others) => {
    const known = new Set(others);
    const changed = [...new Set(values)].filter((value) => !known.has(value));
    return listed(verb, changed, most);
  };
  return [...new Set([...current.keys(), ...old.keys()])].flatMap((name) => {
    const [was, is] = [old.get(name), current.get(name)];
    const changes = Array.isArray(was ?? is)
      ? [some("+ ", is, was), some("− ", was, is)]
      : [(was ?? null) !== (is ?? null) && (before === NOTHING ? `${is}` : `${was ?? "none"} → ${is ?? "none"}`)];
    return changes.filter(Boolean).map((change) => element("p", {}, foreign(name), ": ", change));
  });
}

/** In words, the sums and views that an epoch would end or change. Empty if there are none. */
export function endedMeasures(base, { sums, views, past_changes: past }) {
  const changed = (noun, before, after) =>
    Object.keys(before ?? {})
      .filter((name) => String(before[name]) !== String(after?.[name]))
      .map((name) => `${noun} ${name}`);
  const replayed = (past ?? []).filter(({ rule, change }) => change !== "added" && /^(sum of|view) /.test(rule));
  const ended = [...changed("sum of", base?.sums, sums), ...changed("view", base?.views, views)];
  const names = [...new Set([...ended, ...replayed.map(({ rule }) => rule)])];
  const billed = names.some((name) => name.startsWith("sum")) ? " That changes what a price of such a sum bills." : "";
  return names.length ? `It ends or changes the ${names.join(", the ")}.${billed}` : "";
}

/** For the table. The list of epochs leaves out long lists, so then there are only their sizes. */
export function briefDifference(base, epoch) {
  if (epoch.rules && (!base || base.rules)) {
    const lines = difference(base ?? { ...NOTHING, definition: epoch.definition }, epoch, IN_TABLE);
    return lines.length ? lines : base ? `As in epoch ${base.epoch}` : "None";
  }
  if (epoch.state === "cancelled" && !epoch.rules) return "Forgotten";
  const [was, is] = [base?.list_sizes ?? {}, epoch.list_sizes];
  const lists = Object.keys({ ...was, ...is }).filter((name) => was[name] !== is[name]);
  const sizes = lists.map((name) => element("p", {}, `${name}: ${count(was[name] ?? 0)} → ${count(is[name] ?? 0)}`));
  const withoutRules = (each) => ({ ...each, rules: {}, custom_json: {} });
  const others = base ? difference(withoutRules(base), withoutRules(epoch), IN_TABLE) : [];
  return [...sizes, ...others, element("p", { class: "muted" }, "Long lists: open Rules for the whole difference.")];
}

export async function showRules(api, base, { epoch }) {
  const dialog = byId("rules");
  const wanted = new AbortController();
  const read = (number) => api.get(`/v1/epochs/${number}`, {}, { signal: wanted.signal, patience: PATIENCE_MS });
  const part = (title, lines) => [element("h3", {}, title), element("div", {}, lines.length ? lines : "None.")];
  dialog.onclose = () => wanted.abort();
  byId("close-rules").onclick = () => dialog.close();
  fill(byId("rules-title"), `The rules of epoch ${epoch}`);
  fill(byId("rules-text"), "Reading…");
  dialog.showModal();
  try {
    const [before, after] = await Promise.all([base && read(base.epoch), read(epoch)]);
    if (!after.rules) throw new Error("the epoch was cancelled, and its rules are forgotten");
    fill(
      byId("rules-text"),
      before && part(`Changes from epoch ${before.epoch}`, difference(before, after, IN_DIALOG)),
      pastDifference(after, IN_DIALOG),
      part("The whole set", difference(NOTHING, after, IN_DIALOG)),
    );
  } catch (error) {
    if (!wanted.signal.aborted) fill(byId("rules-text"), sentence(error.message));
  }
}
