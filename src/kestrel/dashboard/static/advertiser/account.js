// Whose counts these are, and the rates and time zone that go with them.

import { NONE, moneyIn, timesIn } from "../shared/format.js";
import { Cursor } from "./cursor.js";

export class Account {
  /** Null if there are none, and undefined until the cluster has said. */
  rates = undefined;
  times = timesIn("UTC");
  money = () => NONE;
  shortMoney = () => "";
  #ownPrices = new Map();

  /** For `signIn`. */
  static admit(api, claims, named) {
    const advertiser = named ?? claims.advertiser;
    if (claims.kind === "ingest") throw new Error("this token can only send events; use an advertiser's token");
    if (!advertiser) throw new Error("an admin's token can read any advertiser; say which one");
    if (claims.kind === "advertiser" && advertiser !== claims.advertiser) {
      throw new Error(`this token can only read the advertiser ${claims.advertiser}`);
    }
    return new Account(api, advertiser, new Cursor(claims.id, advertiser));
  }

  constructor(api, advertiser, cursor) {
    Object.assign(this, { api, advertiser, cursor });
  }

  /** Resolves to whether they have changed. */
  async readRates() {
    const rates = await this.api.get(`/v1/advertisers/${encodeURIComponent(this.advertiser)}/rates`).catch((error) => {
      if (error.status !== 404) throw error;
      return null;
    });
    if (JSON.stringify(rates) === JSON.stringify(this.rates)) return false;
    this.rates = rates;
    if (!rates) return false;
    this.#ownPrices = new Map(Object.entries(rates.campaigns));
    this.money = moneyIn(rates.currency);
    this.shortMoney = moneyIn(rates.currency, { notation: "compact", maximumSignificantDigits: 3 });
    try {
      Object.assign(this.times, timesIn(rates.tz));
    } catch {
      // This browser doesn't know the zone. The page names the one that it uses.
    }
    return true;
  }

  /** At today's rates, without rounding. An invoice uses the rates of its day, and rounds each line. */
  price = (campaign, { impressions, clicks }) => {
    if (!this.rates) return null;
    const own = this.#ownPrices.get(campaign);
    return (impressions * (own?.cpm ?? this.rates.cpm)) / 1000 + clicks * (own?.cpc ?? this.rates.cpc);
  };
}
