// Saves what is on screen as CSV.

import { element } from "../shared/dom.js";
import { COUNTS } from "./ledger.js";
import { clickRate } from "./measures.js";

const FIGURES = [...COUNTS, "click_rate", "estimated_spend", "currency"];
const NAME_PART = 40;

/** Marks decimal text as a number, so that a minus sign isn't taken for a formula. */
export const decimal = (text) => ({ toString: () => text });

/** As the zone's clocks show it, in a form that spreadsheets read as a time. */
export const localTime = (times, time) => new Date(times.wall(time)).toISOString().slice(0, 19).replace("T", " ");

/** `lines` pair a row of totals with the window, or the span of windows, that it covers. `what` goes in the name. */
export function saveCounts(what, lines, account, { windows, snapshot }, stale) {
  const { advertiser, currency, times } = account;
  const time = (ms) => new Date(ms).toISOString().replace(".000", "");
  const rounded = (number) => (number == null ? null : Number(number.toFixed(6)));
  const marked = windows.some(({ incomplete }) => incomplete);
  const rows = lines.map(([row, { start, end, kind, version, epoch, incomplete = false }]) => [
    ...[advertiser, row.campaign, time(start), time(end), kind, version, epoch],
    ...COUNTS.map((field) => row[field]),
    ...[rounded(clickRate(row)), rounded(row.spend), currency, snapshot.as_of, stale],
    ...[localTime(times, start), localTime(times, end), times.zone, account.omittedCurrencies(start, end).join(" ")],
    ...(marked ? [incomplete] : []),
  ]);
  const header = [
    ...["advertiser", "campaign", "start", "end", "kind", "version", "epoch", ...FIGURES, "as_of", "stale"],
    ...["local_start", "local_end", "time_zone", "omitted_currencies", ...(marked ? ["incomplete"] : [])],
  ];
  saveCsv([advertiser, ...what, daysOf(times, windows[0].start, windows.at(-1).end)], [header, ...rows]);
}

/** The local dates that a period touches, for a file's name. */
export function daysOf(times, start, end) {
  const [first, last] = [start, Math.max(start, end - 1)].map((time) => localTime(times, time).slice(0, 10));
  return first === last ? first : `${first}-to-${last}`;
}

export function saveCsv(nameParts, rows) {
  const safe = (part) => [...part.replace(/[^\p{L}\p{N}]+/gu, "-")].slice(0, NAME_PART).join("");
  const name = ["kestrel", ...nameParts.filter(Boolean).map(safe)].join("_");
  // Without the byte-order mark, Excel takes UTF-8 for a local code page.
  const text = ["\ufeff", ...rows.map((row) => `${row.map(cell).join(",")}\r\n`)];
  const href = URL.createObjectURL(new Blob(text, { type: "text/csv" }));
  element("a", { href, download: `${name}.csv` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Text that a spreadsheet would run as a formula gets a leading apostrophe, as in the API's CSV. */
function cell(value) {
  if (typeof value !== "string") return String(value ?? "");
  const text = /^[\t\r\n]|^\s*[=+\-@]/.test(value) ? `'${value}` : value;
  return /[",;\t\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}
