// Sends an operator's orders, after a question if they are hard to undo, and says how they went.

import { NoAnswer, randomName } from "../shared/api.js";
import { byId, fill } from "../shared/dom.js";
import { sentence } from "../shared/format.js";
import { plainly } from "./errors.js";


let warnedAbout = null;

/**
 * Returns `order(path, {body, question, report, warning, explain})`, which resolves to whether the order was carried
 * out. `warning(answer)` may give text to show all the same, and `explain(error)` other words for a refusal.
 * `report(text)` shows a failure in a form, and returns false if that form has been closed.
 * `order.withdrawWarning(isOutdated)` takes a warning away if that holds for the answer that it was about.
 */
export function ordersThrough(api, onSent) {
  const underWay = new Set();
  byId("dismiss").onclick = () => showFailure("");
  ignoreRepeatedPresses();
  const order = async (path, { body, question, report, warning, explain } = {}) => {
    if (question && !(await confirmed(question))) return false;
    const key = JSON.stringify([path, body]);
    if (underWay.has(key)) return false;
    underWay.add(key);
    if (!report?.("")) showFailure("");
    byId("sending").hidden = false;
    try {
      const answer = await api.post(
        path,
        body,
        path === "/v1/epochs" ? randomName() : null,
      );
      if (warning) showFailure(warning(answer), answer);
      return true;
    } catch (error) {
      const unknown = "No answer came, so the order may or may not have taken effect. Look before you repeat it.";
      const text = error instanceof NoAnswer ? unknown : sentence(explain?.(error) || plainly(error));
      if (!report?.(text)) showFailure(text);
      return false;
    } finally {
      underWay.delete(key);
      byId("sending").hidden = !underWay.size;
      onSent();
    }
  };
  order.withdrawWarning = (isOutdated) => warnedAbout && isOutdated(warnedAbout) && showFailure("");
  return order;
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

function showFailure(text, answer = null) {
  warnedAbout = answer;
  byId("failure").hidden = !text;
  fill(byId("failure-text"), text);
}

/** `stakes(signal, meanwhile)` resolves to text. The answer can't be yes until it has, or has called `meanwhile(text)`. */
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
  const tell = (text) => wanted.signal.aborted || state(text, false);
  stakes?.(wanted.signal, tell).then(tell);
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => (wanted.abort(), resolve(dialog.returnValue === "yes"))));
}
