// What an invoice says of added and summed types: a row for each line's type, and words for an adjustment.

import { foreign } from "../shared/dom.js";
import { NONE, count, exactly } from "../shared/format.js";
import { numeric } from "../shared/table.js";
import { amountOf, builtInCosts, textOf } from "./amounts.js";
import { decimal } from "./csv.js";
import { isAdded } from "./types.js";

const FIGURES = ["count", "sum", "missing", "each", "of_sum", "amount"];

/** A line's types that are added, summed or priced. Each `amount` is unrounded, and part of the line's. */
export function typesOfLine(line) {
  const { campaign, impressions, clicks, types = {}, prices = {}, type_amounts = {} } = line;
  const builtIn = { impression: impressions, click: clicks };
  return [...new Set([...Object.keys(types), ...Object.keys(prices)])].sort().flatMap((type) => {
    const own = (table) => (Object.hasOwn(table, type) ? table[type] : undefined);
    const { count = own(builtIn) ?? 0, sum, missing } = own(types) ?? {};
    const { each, of_sum } = own(prices) ?? {};
    const ofType = own(prices) ? own(type_amounts) : "0";
    const amount = ofType && textOf(amountOf(ofType) + (builtInCosts(line, line).get(type) ?? 0n));
    return count ? { campaign, type, count, sum, missing: of_sum ? missing : undefined, each, of_sum, amount } : [];
  });
}

/** The columns of a table of such rows. `price` shows money with all its digits. */
export const typeTableColumns = (price) => [
  { title: "Campaign", kind: "name", value: (row) => row.campaign, show: foreign },
  { title: "Type", kind: "name", value: (row) => row.type, show: foreign },
  numeric("Events", "count"),
  numeric("Sum", "sum", exactly),
  numeric("Without a value", "missing", count),
  numeric("Price of each", "each", price),
  numeric("Price of the sum", "of_sum", (factor) => (factor ? `× ${factor}` : NONE)),
  numeric("Amount", "amount", price),
];

/** `[name, cell(row)]` for the CSV's columns of types. An adjustment has only the differences in events and sums. */
export function typeCsvColumns(lines, adjustments) {
  const billed = new Map(lines.map((line) => [line, new Map(typesOfLine(line).map((row) => [row.type, row]))]));
  for (const each of adjustments) billed.set(each, new Map(Object.entries(each.types ?? {})));
  const types = [...new Set([...billed.values()].flatMap((own) => [...own.keys()]))].sort();
  const cell = (type, name) => (row) => {
    const value = billed.get(row)?.get(type)?.[name];
    return value == null ? null : decimal(String(value));
  };
  return types.flatMap((type) => FIGURES.map((name) => [`${type}_${name}`, cell(type, name)]));
}

/** How an adjustment's added types and sums have changed, in words. */
export function typeChanges({ types = {}, causes, lines = [] }) {
  // A sum reads as the adjustment's reason. It can have been one without a price now only if that has gone.
  const showsAnySum = !causes || causes.includes("rates") || !lines.length;
  const changes = Object.entries(types).flatMap(([type, each]) => {
    const sumHasPrice = lines.some(({ prices }) => prices?.[type]?.of_sum);
    const sum = each.sum && (sumHasPrice || (showsAnySum && Number(each.sum))) ? `, sum ${each.sum}` : "";
    const missing = sumHasPrice && each.missing ? `, ${each.missing} without a value` : "";
    return sum || isAdded(type) ? `${type}: ${each.count}${sum}${missing}` : [];
  });
  return changes.join("; ");
}

/** The prices behind an adjustment, in words: those of the events that changed, or after new rates those of all. */
export function pricesOf(adjustment, datesOf) {
  const priced = (adjustment.lines ?? []).flatMap((line) => {
    const { impressions, clicks, types = {} } = adjustment.causes.includes("rates") ? line : adjustment;
    const events = { ...types, ...(impressions && { impression: true }), ...(clicks && { click: true }) };
    const ofTypes = Object.entries(line.prices ?? {}).map(([type, { each, of_sum }]) => {
      const parts = [each && `${each} each`, of_sum && `${of_sum} times its sum`];
      return Object.hasOwn(events, type) && `${type} costs ${parts.filter(Boolean).join(" plus ")}`;
    });
    const cpm = impressions && `1,000 impressions cost ${line.cpm ?? 0}`;
    const costs = [cpm, clicks && `a click costs ${line.cpc ?? 0}`, ...ofTypes].filter(Boolean);
    return costs.map((cost) => (line.dates ? `${cost} (${datesOf(line)})` : cost));
  });
  return [...new Set(priced)].join("; ");
}
