// Whose counts these are, and the rates and time zone that go with them.

import { moneyIn, timesIn } from "../shared/format.js";
import { builtInCosts, costOfCount, costOfSum } from "./amounts.js";
import { Cursor } from "./cursor.js";
import { hasCounts, hasEvents } from "./ledger.js";
import { STEP_MS, roundDown } from "./ranges.js";

/** Budgets change no estimate, so they must neither cut a window nor set a campaign apart. */
function withoutBudgets({ budgets, campaigns, ...rates }) {
  const own = Object.entries(campaigns).map(([name, { budgets, ...prices }]) => [name, prices]);
  return { ...rates, campaigns: Object.fromEntries(own.filter(([, prices]) => Object.keys(prices).length)) };
}

export class Account {
  /** The current ones. Null if there are none, and undefined until the cluster has said. */
  rates = undefined;
  hasBudgets = false;
  times = timesIn("UTC");
  /** Whether the rates, which name the zone, have been read, or that has failed. */
  zoneSettled = false;
  /** Of the estimates. Amounts in different currencies are never added. */
  currency = null;
  shortMoney = () => "";
  /** Oldest first: `{from, rates, digits, own}` for each change of a price. `own` maps campaigns to their prices. */
  #history = [];
  #known = undefined;

  /** For `signIn`. */
  static admit(api, claims, named) {
    const advertiser = named ?? claims.advertiser ?? claims.advertisers?.[0];
    if (claims.kind === "ingest") throw new Error("this token can only send events; use an advertiser's token");
    if (claims.kind === "pacing") throw new Error("this token can only read spend; use an advertiser's token");
    if (!advertiser) throw new Error("this token can read any advertiser; say which one");
    if (claims.kind === "advertiser" && advertiser !== claims.advertiser) {
      throw new Error(`this token can only read the advertiser ${claims.advertiser}`);
    }
    if (claims.kind === "agency" && !claims.advertisers.includes(advertiser)) {
      throw new Error(`this agency's token can't read the advertiser ${advertiser}; leave the name out to choose one`);
    }
    return new Account(api, advertiser, claims);
  }

  constructor(api, advertiser, { id: tokenId, kind, advertisers = [] }) {
    Object.assign(this, { api, advertiser, tokenId, cursor: new Cursor(tokenId, advertiser) });
    /** Whether the name came from the reader, not from the token. */
    this.typed = kind !== "advertiser";
    /** Those that an agency can choose from. */
    this.clients = advertisers;
    this.mayReadRates = kind !== "reader";
    this.mayReadInvoices = this.mayReadRates && kind !== "analyst";
  }

  /** Resolves to whether any event is kept for the campaign, or for any if that is null, given a recent answer. */
  async hasTraffic({ floor, as_of }, campaign) {
    const { api, advertiser, cursor } = this;
    const [from, to] = [Date.parse(floor) + STEP_MS.minute, roundDown(Date.parse(as_of), "hour") + STEP_MS.day];
    const scope = campaign == null ? { top: 0 } : { campaign };
    const answer = await api.get("/v1/counts", { advertiser, from, to, step: "total", ...scope, after: cursor.after });
    return answer.windows.some(hasEvents);
  }

  /** When the first rates begin, if there are any. */
  get pricedFrom() {
    return this.#history[0]?.from;
  }

  pricesCampaign(campaign) {
    return this.#history.some(({ own }) => own.has(campaign));
  }

  /** Resolves to whether they have changed. */
  async readRates() {
    const path = `/v1/advertisers/${encodeURIComponent(this.advertiser)}/rates/history`;
    const none = { history: [] };
    const read = () => this.api.get(path).catch((error) => (error.status === 404 ? none : Promise.reject(error)));
    const answer = this.mayReadRates ? await read() : none;
    const differs = ({ rates }, index, all) => JSON.stringify(rates) !== JSON.stringify(all[index - 1]?.rates);
    const history = answer.history.map((each) => ({ ...each, rates: withoutBudgets(each.rates) })).filter(differs);
    const owners = answer.history.flatMap(({ rates }) => [rates, ...Object.values(rates.campaigns)]);
    this.hasBudgets = owners.some(({ budgets }) => budgets);
    const rates = history.findLast(({ from }) => !from || from <= answer.next_minute)?.rates ?? null;
    const known = JSON.stringify([rates, history, this.hasBudgets]);
    if (known === this.#known) return false;
    if (history.length) await this.#takeZone((rates ?? history[0].rates).tz);
    this.#known = known;
    this.rates = rates;
    this.#history = history.map(({ from, rates, minor_unit: digits }) => ({
      from: from ? Date.parse(from) : -Infinity,
      rates,
      digits,
      own: new Map(Object.entries(rates.campaigns)),
    }));
    return history.length > 0;
  }

  async #takeZone(zone) {
    if (zone === this.times.zone) return;
    const offsets = await this.api.get(`/static/zones/${encodeURIComponent(zone.replaceAll("/", "."))}`);
    Object.assign(this.times, timesIn(zone, offsets));
  }

  /** How many decimals invoices have in it. The browser may know another number. */
  digitsIn(currency) {
    return this.#history.findLast(({ rates }) => rates.currency === currency)?.digits;
  }

  currencyAt(time) {
    return this.rates ? (this.#inForceAt(time) ?? this.#history[0]).rates.currency : this.currency;
  }

  /** Estimates are in the currency of that time from now on. */
  takeCurrencyAt(time) {
    if (!this.rates) return;
    this.currency = this.currencyAt(time);
    this.shortMoney = moneyIn(this.currency, { notation: "compact", maximumSignificantDigits: 3 });
  }

  #inForceAt(time) {
    return this.#history.findLast(({ from }) => from <= time);
  }

  /** The campaigns that have prices of their own at a window's end, and may be hidden in its `other`. */
  pricedApartIn(window) {
    if (!hasCounts(window.other)) return [];
    const own = this.#inForceAt(Date.parse(window.end) - 1)?.own.keys() ?? [];
    return [...own].filter((campaign) => !Object.hasOwn(window.campaigns, campaign));
  }

  /** The times at which a price changes, after `start` and before `end`. */
  changesWithin(start, end) {
    return this.#history.map(({ from }) => from).filter((from) => start < from && from < end);
  }

  /** The other currencies in which some minute between the two was priced. */
  omittedCurrencies(start, end) {
    const used = [start, ...this.changesWithin(start, end)].map((time) => this.#inForceAt(time)?.rates.currency);
    return [...new Set(used)].filter((currency) => currency && currency !== this.currency);
  }

  /**
   * Gives `price(campaign, counts)` at the rates of that time. That has the exact `spend`, its parts in a map
   * `of` each type, and how many events were `missing` a value that is priced. All are 0 without rates in that currency.
   *
   * This repeats the cluster's `Price.cost`, and tests/dashboard/test_prices.py compares the two.
   */
  pricesAt(time, currency) {
    const { rates, own } = this.#inForceAt(time) ?? {};
    if (!rates || rates.currency !== currency) return () => ({ spend: 0n, of: new Map(), missing: 0 });
    return (campaign, { impressions, clicks, types = {} }) => {
      const { cpm, cpc, prices } = own.get(campaign) ?? {};
      const of = builtInCosts({ impressions, clicks }, { cpm: cpm ?? rates.cpm, cpc: cpc ?? rates.cpc });
      let missing = 0;
      for (const [type, { each, of_sum: ofSum }] of Object.entries({ ...rates.prices, ...prices })) {
        const typed = Object.hasOwn(types, type) ? types[type] : { count: 0 };
        const count = type === "impression" ? impressions : type === "click" ? clicks : typed.count;
        of.set(type, (of.get(type) ?? 0n) + costOfCount(count, each) + costOfSum(typed.sum, ofSum));
        if (Number(ofSum)) missing += typed.missing ?? count;
      }
      return { spend: [...of.values()].reduce((sum, each) => sum + each), of, missing };
    };
  }
}
