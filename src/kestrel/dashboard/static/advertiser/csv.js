// Saves what is on screen as CSV. It asks the server nothing, so the file can't differ from the screen.

import { element } from "../shared/dom.js";
import { COUNTS } from "./ledger.js";
import { clickRate } from "./measures.js";

const FIGURES = [...COUNTS, "click_rate", "estimated_spend", "currency"];

/** `lines` pair a row of totals with the window, or the span of windows, that it covers. */
export function saveCounts(name, lines, { advertiser, rates }, { as_of }, stale) {
  const time = (ms) => new Date(ms).toISOString().replace(".000", "");
  const decimal = (number) => (number == null ? null : Number(number.toFixed(6)));
  const rows = lines.map(([row, { start, end, kind, version, epoch }]) => [
    ...[advertiser, row.campaign, time(start), time(end), kind, version, epoch],
    ...COUNTS.map((field) => row[field]),
    ...[decimal(clickRate(row)), decimal(row.spend), rates?.currency, as_of, stale],
  ]);
  const header = ["advertiser", "campaign", "start", "end", "kind", "version", "epoch", ...FIGURES, "as_of", "stale"];
  // Without the byte-order mark, Excel takes UTF-8 for a local code page.
  const text = ["\ufeff", ...[header, ...rows].map((row) => `${row.map(cell).join(",")}\r\n`)];
  const href = URL.createObjectURL(new Blob(text, { type: "text/csv" }));
  element("a", { href, download: `kestrel-${name}-${as_of.slice(0, 19).replaceAll(":", "")}Z.csv` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Text that a spreadsheet would run as a formula gets a leading apostrophe, as in the API's CSV. */
function cell(value) {
  if (typeof value !== "string") return String(value ?? "");
  const text = /^[\t\r\n]|^\s*[=+\-@]/.test(value) ? `'${value}` : value;
  return /[",;\t\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}
