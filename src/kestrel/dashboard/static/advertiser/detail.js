// The panel that describes one window.

import { badge, byId, element, fact, fill, foreign } from "../shared/dom.js";

export function showDetail(window, totals, { measures, reasons, times, step }) {
  if (!window) return ["detail-title", "detail-figures", "detail-history"].forEach((id) => fill(byId(id)));
  const { start, end, kind, version, epoch, epochs = [epoch] } = window;
  const title = step === "day" ? times.weekday(start) : `${times.dayAndMinute(start)}–${times.minute(end)}`;
  const told = ({ epoch, notice, sure }) =>
    fact("Notice", `These counts ${sure ? "were" : "may have been"} changed by epoch ${epoch}: `, foreign(notice));
  fill(byId("detail-title"), element("h3", {}, title), badge(kind, kind));
  fill(
    byId("detail-figures"),
    measures.map((measure) => fact(measure.title, measure.show(measure.value(totals), totals))),
  );
  fill(
    byId("detail-history"),
    fact("Version", String(version)),
    fact(epochs.length > 1 ? "Epochs" : "Epoch", epochs.join(", ")),
    fact("Last change", reasons.explain(window, totals.campaign)),
    reasons.noticesOf(window, totals.campaign).map(told),
  );
}
