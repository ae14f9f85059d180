// Sends an operator's orders, after a question if they are hard to undo, and says how they went.

import { NoAnswer } from "../shared/api.js";
import { byId, fill } from "../shared/dom.js";
import { sentence } from "../shared/format.js";

/**
 * Returns `order(path, {body, question, report, warning, explain})`, which resolves to whether the order was carried
 * out. `warning(answer)` may give text to show all the same, and `explain(error)` other words for a refusal.
 */
export function ordersThrough(api, onSent) {
  const underWay = new Set();
  byId("dismiss").onclick = () => showFailure("");
  ignoreRepeatedPresses();
  return async (path, { body, question, report = showFailure, warning, explain } = {}) => {
    if (question && !(await confirmed(question))) return false;
    const key = JSON.stringify([path, body]);
    if (underWay.has(key)) return false;
    underWay.add(key);
    report("");
    try {
      const answer = await api.post(path, body);
      if (warning) showFailure(warning(answer));
      return true;
    } catch (error) {
      const unknown = "No answer came, so the order may or may not have taken effect. Look before you repeat it.";
      report(error instanceof NoAnswer ? unknown : sentence(explain?.(error) || error.message));
      return false;
    } finally {
      underWay.delete(key);
      onSent();
    }
  };
}

/** The second half of a double click, or a held key, would press whatever button has taken the first one's place. */
function ignoreRepeatedPresses() {
  let beganInDialog = false;
  const ignore = (event) => {
    const repeated = event.type === "click" ? event.detail > 1 : event.repeat && event.key === "Enter";
    if (!repeated) beganInDialog = Boolean(event.target.closest("dialog"));
    const fellThrough = beganInDialog && !event.target.closest("dialog");
    const mayRepeat = !event.target.closest("button") || event.target.closest(".pager, th");
    if (!repeated || (mayRepeat && !fellThrough)) return;
    event.preventDefault();
    event.stopPropagation();
  };
  for (const type of ["click", "keydown"]) addEventListener(type, ignore, { capture: true });
}

function showFailure(text) {
  byId("failure").hidden = !text;
  fill(byId("failure-text"), text);
}

/** `stakes(signal)` resolves to text that must be seen before the answer can be yes. */
function confirmed({ title, text, verb, stakes }) {
  const dialog = byId("question");
  fill(byId("question-title"), title);
  fill(byId("question-text"), text);
  fill(byId("yes"), verb);
  byId("yes").onclick = () => dialog.close("yes");
  byId("no").onclick = () => dialog.close();
  dialog.returnValue = "";
  const wanted = new AbortController();
  const state = (text, waiting) => {
    fill(byId("question-stakes"), text);
    byId("yes").disabled = waiting;
  };
  state(stakes ? "Working out what it changes…" : "", Boolean(stakes));
  stakes?.(wanted.signal).then((text) => wanted.signal.aborted || state(text, false));
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => (wanted.abort(), resolve(dialog.returnValue === "yes"))));
}
