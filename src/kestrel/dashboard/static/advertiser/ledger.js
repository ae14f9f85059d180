// The windows of the range on screen, with running totals. An update costs only as much as the windows that changed.

import { STEP_MS } from "./ranges.js";
import { addSpend, addTypes, byTypeOf } from "./types.js";

export const COUNTS = ["impressions", "clicks", "invalid_impressions", "invalid_clicks"];
const ADDED_UP = [...COUNTS, "missing"];

/**
 * `spend` is in the account's currency, and `otherSpend` has an amount for each other one that priced some minute.
 * `missing` counts the events that are priced by a value which they lack.
 */
const zero = () => ({
  impressions: 0,
  clicks: 0,
  invalid_impressions: 0,
  invalid_clicks: 0,
  byType: new Map(),
  spend: 0n,
  otherSpend: {},
  missing: 0,
});

/** Stands for the campaigns outside the top. No campaign has an empty name, so it gets the standard prices. */
export const OTHER = "";

/** Of added and summed types. A row may have only such events. */
const typedEvents = ({ types = {} }) => Object.values(types).reduce((sum, each) => sum + each.count + each.invalid, 0);

export const hasCounts = (counts) =>
  Boolean(counts) && (COUNTS.some((name) => counts[name]) || typedEvents(counts) > 0);

const entriesOf = ({ campaigns, other }) => [
  ...Object.entries(campaigns),
  ...(hasCounts(other) ? [[OTHER, other]] : []),
];

export const hasEvents = (window) => entriesOf(window).length > 0;

function add(sum, counts, sign = 1) {
  for (const name of ADDED_UP) sum[name] += sign * counts[name];
  addSpend(sum, counts, sign);
  addTypes(sum.byType, counts.byType, sign);
}

export class Ledger {
  #range;
  #account;
  #windows = new Map();
  #campaigns = new Map();

  /** Oldest first. Each is as the API gave it, with times in milliseconds, `campaigns` as a Map, and a `total`. */
  windows = [];
  /** The newest answer, without its windows. */
  snapshot = null;

  constructor(range, account) {
    this.#range = range;
    this.#account = account;
  }

  /** A `whole` answer replaces all windows. Returns whether anything but the time has changed. */
  apply({ windows, ...snapshot }, whole) {
    const now = Date.parse(snapshot.as_of);
    const given = windows.map((each) => ({ ...each, start: Date.parse(each.start), end: Date.parse(each.end) }));
    const due = given.filter((window) => window.start <= now || hasEvents(window));
    for (const window of due) this.#put(window);

    const starts = whole ? due.map(({ start }) => start) : [...this.#windows.keys()].sort((a, b) => a - b);
    const ahead = starts.filter((start) => start > now).length;
    const kept = new Set(starts.slice(-this.#range.windows - ahead));
    for (const start of this.#windows.keys()) if (!kept.has(start)) this.#drop(start);
    this.windows = [...kept].map((start) => this.#windows.get(start));

    const changed = whole || due.length > 0 || snapshot.exact_until !== this.snapshot.exact_until;
    this.snapshot = snapshot;
    return changed;
  }

  /** Whether retention has cut off the start of the range. */
  get clipped() {
    return this.windows[0].start - Date.parse(this.snapshot.floor) <= STEP_MS.minute;
  }

  /** Whether some campaigns are known only by their sum. */
  get partial() {
    return this.#campaigns.has(OTHER);
  }

  /** One row for each listed campaign with any traffic in the range. */
  get campaigns() {
    return [...this.#campaigns].filter(([name]) => name !== OTHER).map(([name, counts]) => this.#row(name, counts));
  }

  /** The counts and spend of one window or the whole range, for one campaign or all. */
  totals(campaign, window) {
    const span = { since: (window ?? this.windows[0])?.start, until: (window ?? this.windows.at(-1))?.end };
    if (campaign == null) return { ...(window?.total ?? this.#sum(this.#campaigns)), ...span };
    return { ...this.#row(campaign, (window?.campaigns ?? this.#campaigns).get(campaign) ?? zero()), ...span };
  }

  #row(campaign, counts) {
    return { campaign, ...this.#priced(counts) };
  }

  #sum(campaigns) {
    const sum = zero();
    for (const counts of campaigns.values()) add(sum, counts);
    return this.#priced(sum);
  }

  #priced(counts) {
    return { ...counts, spend: this.#account.rates ? counts.spend : null };
  }

  #withSpend(window) {
    const rows = this.#pricedIn(this.#account.currency, window);
    for (const row of rows.values()) {
      row.byType = byTypeOf(row);
      for (const [type, each] of row.byType) each.spend = row.of.get(type) ?? 0n;
    }
    for (const currency of this.#account.omittedCurrencies(window.start, window.end)) {
      for (const [name, { spend, of, missing }] of this.#pricedIn(currency, window)) {
        (rows.get(name).otherSpend ??= {})[currency] = spend;
        rows.get(name).missing += missing;
        for (const [type, each] of rows.get(name).byType) each.otherSpend[currency] = of.get(type) ?? 0n;
      }
    }
    return rows;
  }

  /** Prices all at the window's last rates, then corrects that for the `earlier` parts, which had other rates. */
  #pricedIn(currency, window) {
    const { end, earlier = [], apart = [] } = window;
    const last = this.#account.pricesAt(end - 1, currency);
    const rows = new Map(entriesOf(window).map(([name, each]) => [name, { ...each, ...last(name, each) }]));
    const correct = (row, right, wrong) => {
      row.spend += right.spend - wrong.spend;
      row.missing += right.missing - wrong.missing;
      for (const [type, spend] of right.of) row.of.set(type, (row.of.get(type) ?? 0n) + spend);
      for (const [type, spend] of wrong.of) row.of.set(type, (row.of.get(type) ?? 0n) - spend);
    };
    for (const [name, counts] of apart) correct(rows.get(OTHER), last(name, counts), last(OTHER, counts));
    for (const part of earlier) {
      const own = this.#account.pricesAt(Date.parse(part.start), currency);
      for (const [name, counts] of entriesOf(part)) {
        const listed = rows.has(name) ? name : OTHER;
        if (rows.has(listed)) correct(rows.get(listed), own(name, counts), last(name, counts));
      }
    }
    return rows;
  }

  #put(window) {
    const old = this.#windows.get(window.start);
    // A version comes again when the top has changed.
    if (old?.end === window.end && old.version > window.version) return;
    if (old) this.#drop(old.start);
    const campaigns = this.#withSpend(window);
    this.#windows.set(window.start, { ...window, campaigns, total: this.#sum(campaigns) });
    this.#tally(campaigns, 1);
  }

  #drop(start) {
    this.#tally(this.#windows.get(start).campaigns, -1);
    this.#windows.delete(start);
  }

  #tally(campaigns, sign) {
    for (const [campaign, counts] of campaigns) {
      if (!this.#campaigns.has(campaign)) this.#campaigns.set(campaign, zero());
      const sum = this.#campaigns.get(campaign);
      add(sum, counts, sign);
      if (!sum.byType.size) this.#campaigns.delete(campaign);
    }
  }
}
