// What the network's traffic and its breakdowns share: ranges, and the columns of a row of counts.

import { byTypeOf } from "../advertiser/types.js";
import { count, percent } from "../shared/format.js";
import { numeric } from "../shared/table.js";

const MINUTE_MS = 60_000;

const share = (part, whole) => (whole ? part / whole : null);
const derived = (title, value, show = count) => ({ title, kind: "number", value, show });

const ofAllTypes = (row, name) => [...byTypeOf(row).values()].reduce((sum, each) => sum + each[name], 0);

export const filtered = (row) => ofAllTypes(row, "invalid");
export const events = (row) => ofAllTypes(row, "count") + filtered(row);

/** Of all events, filtered or not, so that a bot stands out before and after it is blocked. */
const clickRate = (row) => share(row.clicks + row.invalid_clicks, row.impressions + row.invalid_impressions);

export const COUNT_COLUMNS = [
  derived("Events", events),
  numeric("Impressions", "impressions"),
  numeric("Clicks", "clicks"),
  derived("Filtered", filtered),
  derived("Raw click rate", clickRate, percent),
];

export function totalOf({ rows, other }) {
  const sum = (value) => rows.reduce((total, row) => total + value(row), value(other));
  return { impressions: sum((row) => row.impressions), clicks: sum((row) => row.clicks), filtered: sum(filtered) };
}

/** Up to the end of the minute that `now` lies in. A long range starts a little earlier, where a stored roll-up does. */
export function lastMinutes(minutes, now) {
  const to = (Math.floor(now / MINUTE_MS) + 1) * MINUTE_MS;
  const grain = (minutes > 60 ? 60 : minutes === 60 ? 15 : 1) * MINUTE_MS;
  return { from: Math.floor((to - minutes * MINUTE_MS) / grain) * grain, to };
}
