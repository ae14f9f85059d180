// Divides windows where a price changes inside them, so that each part can be priced at its own rates.

import { hasEvents } from "./ledger.js";

/** Versions and causes are those of the whole window, so asking for one campaign gives them without the bulk. */
export const LABELS_ONLY = { campaign: "-" };

/** A part lists every campaign. With `top` it would be ranked by itself, and list others than its window does. */
export class Parts {
  #account;
  #campaign;
  #kept = new Map();

  constructor(account, campaign = null) {
    this.#account = account;
    this.#campaign = campaign;
  }

  /** Gives each window in which a price changes `earlier`: a window for each price before its last. */
  async divide(windows, signal) {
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

  async #read(from, to, scope, signal) {
    const { api, advertiser, cursor } = this.#account;
    const query = { advertiser, from, to, step: "total", after: cursor.after, ...scope };
    return (await api.get("/v1/counts", query, { signal })).windows[0];
  }
}
