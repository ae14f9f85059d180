// The figures of each type of event, and the table that shows them.

import { button, byId, foreign } from "../shared/dom.js";
import { NONE, compact, count, exactly } from "../shared/format.js";
import { Table, numeric } from "../shared/table.js";
import { billionthsOf } from "./amounts.js";

export const EMPTY_SUM = "0.000000";
const BUILT_IN = { impression: "impressions", click: "clicks" };

/** `valued` counts the events that are in the sum, and `summed` the windows of campaigns that have one. */
export const noEvents = () => ({
  count: 0,
  invalid: 0,
  valued: 0,
  summed: 0,
  billionths: 0n,
  spend: 0n,
  otherSpend: {},
});

/** A map from each type that has events in counts of the API, impressions and clicks among them. */
export function byTypeOf(counts) {
  const basic = Object.entries(BUILT_IN).map(([type, name]) => [
    type,
    { count: counts[name], invalid: counts[`invalid_${name}`] },
  ]);
  const figures = ({ count, invalid, sum, missing }) => ({
    ...noEvents(),
    ...{ count, invalid },
    ...(sum != null && { valued: count - missing, summed: 1, billionths: billionthsOf(sum) }),
  });
  const withEvents = [...basic, ...Object.entries(counts.types ?? {})].filter(([, each]) => each.count || each.invalid);
  return new Map(withEvents.map(([type, each]) => [type, figures(each)]));
}

export function addSpend(sum, { spend, otherSpend }, sign) {
  sum.spend += BigInt(sign) * spend;
  for (const currency in otherSpend) {
    sum.otherSpend[currency] = (sum.otherSpend[currency] ?? 0n) + BigInt(sign) * otherSpend[currency];
  }
}

export function addTypes(sums, byType, sign) {
  for (const [type, each] of byType) {
    if (!sums.has(type)) sums.set(type, noEvents());
    const sum = sums.get(type);
    for (const name of ["count", "invalid", "valued", "summed"]) sum[name] += sign * each[name];
    sum.billionths += BigInt(sign) * each.billionths;
    addSpend(sum, each, sign);
    if (!sum.count && !sum.invalid) sums.delete(type);
  }
}

export const isAdded = (type) => !Object.hasOwn(BUILT_IN, type);

/** The added and summed types of some rows, each with whether any of the rows has a sum for it. */
export function typesIn(rows) {
  const types = new Map();
  for (const [type, { summed }] of rows.flatMap(({ byType }) => [...byType])) {
    if (summed || isAdded(type)) types.set(type, types.get(type) || summed > 0);
  }
  return [...types].sort();
}

/** As decimal text, since a number would lose digits. Null if no minute has a sum. */
export function sumOf({ summed, billionths }) {
  const digits = String(billionths).padStart(10, "0");
  return summed ? `${digits.slice(0, -9)}.${digits.slice(-9).replace(/0{1,3}$/, "")}` : null;
}

export const missingOf = ({ summed, count, valued }) => (summed ? count - valued : null);

export const ofType = (row, type) => row.byType.get(type) ?? noEvents();

/** What the chart shows for a type, in the form of `measuresFor`. */
export const typeMeasure = (type) => ({
  id: isAdded(type) ? `type-${type}` : BUILT_IN[type],
  title: `${type} events`,
  ...{ show: count, tick: compact, whole: true },
  value: (row) => ofType(row, type).count,
});

export class Types {
  #table;

  /** `onChoose(measure)` is called with the measure of a type that is to be charted. */
  constructor(spend, onChoose) {
    const link = (type) => button(foreign(type), () => onChoose(typeMeasure(type)), { class: "link" });
    const figure = (title, value, show) => ({ title, kind: "number", value, show });
    this.#table = new Table(byId("types"), {
      label: "Types of event",
      key: (row) => row.type,
      pageSize: 16,
      sortBy: 1,
      columns: [
        { title: "Type", kind: "name", value: (row) => row.type, show: link },
        numeric("Billable", "count"),
        numeric("Filtered", "invalid"),
        figure("Sum", sumOf, exactly),
        figure("Without a value", missingOf, count),
        figure(spend.title, spend.value, (value, row) => (value == null ? NONE : spend.show(value, row))),
      ],
    });
  }

  /** Only an advertiser with added or summed types sees the table. `totals` is null while they are not known. */
  show(totals) {
    byId("types-card").hidden = !totals || !typesIn([totals]).length;
    const priced = (each) => (totals.spend == null ? null : each.spend);
    this.#table.show(totals && [...totals.byType].map(([type, each]) => ({ ...each, type, spend: priced(each) })));
  }
}
