// The form for a new replay. It only stages the epoch, so that the preview comes before any change.

import { byId, fill } from "../shared/dom.js";

const DEFAULT_REACH_MS = 86400e3;

/** The rules are a whole set, so the form begins with those in force. */
export function draftReplay(order, rulesInForce) {
  const dialog = byId("draft");
  const form = dialog.querySelector("form");
  const { rules, from, note } = form.elements;
  const report = (text) => fill(byId("draft-error"), text);
  rules.value = JSON.stringify(rulesInForce, null, 2);
  from.value = new Date(Date.now() - DEFAULT_REACH_MS).toISOString().slice(0, 16);
  note.value = "";
  report("");
  byId("close-draft").onclick = () => dialog.close();
  form.onsubmit = async (event) => {
    event.preventDefault();
    const body = { replay_from: from.value ? `${from.value}:00Z` : null, note: note.value, activate: false };
    try {
      body.rules = JSON.parse(rules.value);
    } catch (error) {
      return report(`The rules are not JSON: ${error.message}`);
    }
    if (await order("/v1/epochs", { body, report })) dialog.close();
  };
  dialog.showModal();
}
