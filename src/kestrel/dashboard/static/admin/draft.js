// The form for a new epoch. It only stages it, so that the preview comes before any change.

import { byId, fill } from "../shared/dom.js";
import { plural } from "../shared/format.js";

const DEFAULT_REACH_MS = 86400e3;
const NAMED = 5;
const OVERTAKING = " If this is activated first, that replay can correct only older minutes.";
/** A comment, or a spreadsheet's quotes or columns. As part of a value, they would make it block nothing. */
const NOT_BARE = /^["“#]|\s#|\t/;
/** Several values on one line. Only user agents often have these characters. */
const SEVERAL = /[,;]/;

const asInput = (time) => new Date(time).toISOString().slice(0, 16);

/** The members that hold the whole rule set, as JSON. Parsing would hide a repeated key, and round a long integer. */
function wholeSet({ rules }) {
  try {
    if (JSON.parse(rules.value) !== null) return `"rules":${rules.value}`;
  } catch (error) {
    throw new Error(`The rules are not JSON: ${error.message}`);
  }
  throw new Error("Give the rules as an object. Only {} lifts them all.");
}

/** The first new value of a list that looks like several. */
function severalInOne(text, inForce) {
  const lists = Object.entries(JSON.parse(text)).filter(([name]) => name !== "block_user_agents");
  const odd = ([name, values]) =>
    (Array.isArray(values) ? values : []).filter((value) => SEVERAL.test(value) && !inForce?.[name]?.includes?.(value));
  return lists.flatMap(odd)[0];
}

/** An epoch's rules for the form. Custom parameters come from their text, which has every digit. */
function asText({ rules, custom_json: custom }) {
  if (!rules) return "null";
  const object = (members) => {
    const lines = members.map(([name, text]) => `\n${JSON.stringify(name)}: ${text}`).join(",");
    return `{${lines.replaceAll("\n", "\n  ")}${lines && "\n"}}`;
  };
  const text = (name, value) => (name === "custom" ? object(Object.entries(custom)) : JSON.stringify(value, null, 2));
  return object(Object.entries(rules).map(([name, value]) => [name, text(name, value)]));
}

function listEdit({ action, list, values }) {
  const lines = values.value.split("\n").map((line) => line.trim());
  const odd = lines.findIndex((line) => NOT_BARE.test(line));
  if (odd >= 0) throw new Error(`Line ${odd + 1} has a comment, quotes or columns. Give only the value.`);
  const several =
    list.value === "block_user_agents" || action.value === "remove"
      ? -1
      : lines.findIndex((line) => SEVERAL.test(line));
  if (several >= 0) {
    throw new Error(
      `Line ${several + 1} has a comma or a semicolon. Put each value on its own line. ` +
        "If one value really has such a character, add it to the whole set of rules instead.",
    );
  }
  if (!lines.some(Boolean)) throw new Error("Give at least one value.");
  return `"${action.value}":${JSON.stringify({ [list.value]: lines.filter(Boolean) })}`;
}

function describeLeftovers({ epoch, not_removed: { total, values } }) {
  const why = { unlisted: "is not listed", covered: "stays blocked by a wider value" };
  const named = values.slice(0, NAMED).map(({ value, reason }) => `“${value}” ${why[reason]}`);
  const more = total > NAMED ? `; and ${plural(total - NAMED, "other")}` : "";
  return `Epoch ${epoch} is staged, but ${named.join("; ")}${more}.`;
}

/**
 * With `edits` it changes one list, and otherwise the whole set, beginning with the one in force. `replaying` is the
 * unfinished replay, if there is one. `clock()` gives the cluster's time.
 */
export function draftEpoch(order, { edits, inForce, replaying, clock }) {
  const dialog = byId("draft");
  const form = dialog.querySelector("form");
  const { rules, values, from, note, notice } = form.elements;
  const isOpen = () => dialog.open && form.onsubmit === submit;
  const report = (text) => isOpen() && (fill(byId("draft-error"), text), true);
  const showSending = (sending) => {
    byId("stage").ariaDisabled = sending;
    fill(byId("draft-sending"), sending && "Sending the order…");
  };
  let sending = false;
  let questioned = null;
  byId("draft-whole").hidden = byId("draft-whole").disabled = edits;
  byId("draft-edit").hidden = byId("draft-edit").disabled = !edits;
  rules.value = asText(inForce);
  values.value = note.value = notice.value = "";
  form.elements.action.value = "add";
  from.value = edits || replaying ? "" : asInput(clock() - DEFAULT_REACH_MS);
  from.disabled = Boolean(replaying);
  const reach = edits ? "Each minute since then keeps its own rules, but for this change" : "In UTC";
  fill(
    byId("draft-reach"),
    replaying
      ? `Not while the replay of epoch ${replaying.epoch} is unfinished.${replaying.activated ? "" : OVERTAKING}`
      : `${edits ? "In UTC. " : ""}${reach}. Leave it empty to change only open and new windows.`,
  );
  const name = () => {
    fill(byId("draft-title"), edits ? "Block or unblock" : from.value ? "New replay" : "New rules");
    fill(byId("stage"), from.value ? "Stage the replay" : "Stage the change");
  };
  (from.oninput = name)();
  byId("close-draft").onclick = () => dialog.close();
  form.onsubmit = submit;
  dialog.showModal();
  showSending(false);
  report(edits || inForce.rules ? "" : "The lists in force are too long to edit here. Use Block or unblock.");

  async function submit(event) {
    event.preventDefault();
    if (sending) return;
    if (from.value > asInput(clock())) {
      return report("Replay from is in the future. New rules can't be scheduled; they apply once they are activated.");
    }
    let change;
    try {
      change = (edits ? listEdit : wholeSet)(form.elements);
    } catch (error) {
      return report(error.message);
    }
    const several = !edits && questioned !== rules.value && severalInOne(rules.value, inForce.rules);
    if (several) {
      questioned = rules.value;
      return report(`“${several}” would be one value. Give each its own quotes, or press again if it really is one.`);
    }
    const rest = JSON.stringify({
      replay_from: from.value ? `${from.value}:00Z` : null,
      note: note.value,
      notice: notice.value,
      based_on: edits ? null : inForce.epoch,
      activate: false,
    });
    const warning = (answer) => answer.not_removed && describeLeftovers(answer);
    showSending((sending = true));
    const done = await order("/v1/epochs", { body: `{${change},${rest.slice(1)}`, report, warning });
    if (!isOpen()) return;
    showSending((sending = false));
    if (done) dialog.close();
  }
}
