// Saves what is on screen as CSV.

import { element } from "../shared/dom.js";
import { textOf } from "./amounts.js";
import { COUNTS } from "./ledger.js";
import { clickRate } from "./measures.js";
import { missingOf, ofType, sumOf, typesIn } from "./types.js";

const FIGURES = [...COUNTS, "click_rate", "estimated_spend", "currency"];
const NAME_PART = 40;

/** Marks decimal text as a number, so that a minus sign isn't taken for a formula. */
export const decimal = (text) => ({ toString: () => text });

/** As the zone's clocks show it, in a form that spreadsheets read as a time. */
export const localTime = (times, time) => new Date(times.wall(time)).toISOString().slice(0, 19).replace("T", " ");

const time = (ms) => new Date(ms).toISOString().replace(".000", "");

/** `[name, cell(row)]` for the added and summed types of the rows, named as in the API's tables. */
export function typeColumns(rows) {
  const sum = (each) => (each.summed ? decimal(sumOf(each)) : null);
  const counted = { count: (each) => each.count, invalid: (each) => each.invalid };
  return typesIn(rows).flatMap(([type, isSummed]) =>
    Object.entries(isSummed ? { ...counted, sum, missing: missingOf } : counted).map(([name, read]) => [
      `${type}_${name}`,
      (row) => read(ofType(row, type)),
    ]),
  );
}

/** An answer for one window of a view. Its last row, which has no key, is `other`. */
export function saveView({ advertiser, times }, { view, fields, windows: [window], as_of, stale }, rows) {
  const { start, end, kind, version, epoch, overflow = false, incomplete = false } = window;
  const columns = [
    ...Object.entries({ advertiser, start, end, kind, version, epoch }).map(([name, value]) => [name, () => value]),
    ...fields.map((field, at) => [`key_${field}`, ({ key }) => key?.[at]]),
    ["other", ({ key }) => !key],
    ...COUNTS.map((name) => [name, (row) => row[name]]),
    ...typeColumns(rows),
    ...Object.entries({ overflow, incomplete, as_of, stale }).map(([name, value]) => [name, () => value]),
  ];
  const lines = rows.map((row) => columns.map(([, read]) => read(row)));
  saveCsv(
    [advertiser, view, daysOf(times, Date.parse(start), Date.parse(end))],
    [columns.map(([name]) => name), ...lines],
  );
}

/** `lines` pair a row of totals with the window, or the span of windows, that it covers. `what` goes in the name. */
export function saveCounts(what, lines, account, { windows, snapshot }, stale) {
  const { advertiser, currency, times } = account;
  const types = typeColumns(lines.map(([row]) => row));
  if (lines.some(([row]) => row.missing)) types.push(["priced_without_a_value", (row) => row.missing]);
  const rounded = (number) => (number == null ? null : Number(number.toFixed(6)));
  const marked = windows.some(({ incomplete }) => incomplete);
  const rows = lines.map(([row, { start, end, kind, version, epoch, incomplete = false }]) => [
    ...[advertiser, row.campaign, time(start), time(end), kind, version, epoch],
    ...COUNTS.map((field) => row[field]),
    ...[rounded(clickRate(row)), row.spend == null ? null : decimal(textOf(row.spend))],
    ...[currency, snapshot.as_of, stale],
    ...[localTime(times, start), localTime(times, end), times.zone, account.omittedCurrencies(start, end).join(" ")],
    ...(marked ? [incomplete] : []),
    ...types.map(([, read]) => read(row)),
  ]);
  const header = [
    ...["advertiser", "campaign", "start", "end", "kind", "version", "epoch", ...FIGURES, "as_of", "stale"],
    ...["local_start", "local_end", "time_zone", "omitted_currencies", ...(marked ? ["incomplete"] : [])],
    ...types.map(([name]) => name),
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
