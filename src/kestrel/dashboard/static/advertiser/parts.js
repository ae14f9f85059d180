// Divides windows where their prices differ, in time or among the unlisted campaigns, so that each part can be priced.

import { hasEvents } from "./ledger.js";

/** Versions and causes are those of the whole window, so asking for one campaign gives them without the bulk. */
export const LABELS_ONLY = { campaign: "-" };

/** A part was read after a replay that its window was read before. */
class Overtaken extends Error {
  passing = true;
}

const TRIES = 3;

/** Repeats `read()` until its answer and all its parts are from the same side of every replay. */
export async function inOnePiece(read) {
  for (let tries = 1; ; tries++) {
    try {
      return await read();
    } catch (error) {
      if (!(error instanceof Overtaken) || tries === TRIES) throw error;
    }
  }
}

/** A part lists every campaign. With `top` it would be ranked by itself, and list others than its window does. */
export class Parts {
  #account;
  #campaign;
  #kept = new Map();
  #priced = new Map();
  #replayedThrough;

  constructor(account, campaign = null) {
    this.#account = account;
    this.#campaign = campaign;
  }

  /** Gives each window in which a price changes `earlier`: a window for each price before its last. */
  async divide({ windows, replayed_through }, signal) {
    this.#replayedThrough = replayed_through;
    const kept = new Map();
    for (const window of windows.filter(hasEvents)) {
      const from = Date.parse(window.start);
      const edges = [from, ...this.#account.changesWithin(from, Date.parse(window.end))];
      if (edges.length === 1) continue;
      // One look at all the earlier minutes usually shows that nothing has changed.
      const whole = await this.#read(from, edges.at(-1), LABELS_ONLY, signal);
      window.earlier = [];
      for (const [index, to] of edges.slice(1).entries()) {
        const key = `${edges[index]} ${to}`;
        let { part, checkedAt } = this.#kept.get(key) ?? {};
        if (part && checkedAt !== whole.version) {
          const { version } = await this.#read(edges[index], to, LABELS_ONLY, signal);
          if (version !== part.version) part = null;
        }
        part ??= await this.#read(edges[index], to, { campaign: this.#campaign }, signal);
        kept.set(key, { part, checkedAt: whole.version });
        window.earlier.push(part);
      }
    }
    this.#kept = kept;
  }

  /** Gives each window `apart`: the names and counts of the campaigns in its `other` that have their own prices. */
  async setApart(windows, signal) {
    const priced = new Map();
    for (const window of windows) {
      const names = this.#account.pricedApartIn(window);
      if (!names.length) continue;
      const key = `${window.start} ${window.end} ${window.version}`;
      let own = this.#priced.get(key);
      if (!own) {
        const { campaigns } = await this.#read(window.start, window.end, {}, signal);
        own = new Map(Object.entries(campaigns).filter(([name]) => this.#account.pricesCampaign(name)));
      }
      priced.set(key, own);
      window.apart = names.filter((name) => own.has(name)).map((name) => [name, own.get(name)]);
    }
    this.#priced = priced;
  }

  async #read(from, to, scope, signal) {
    const { api, advertiser, cursor } = this.#account;
    const query = { advertiser, from, to, step: "total", after: cursor.after, ...scope };
    const answer = await api.get("/v1/counts", query, { signal });
    if (answer.replayed_through !== this.#replayedThrough) throw new Overtaken("the counts are being replayed");
    return answer.windows[0];
  }
}
