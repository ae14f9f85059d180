// Divides windows where their prices differ, in time or among the unlisted campaigns, so that each part can be priced.

import { LANES, inParallel } from "../shared/pace.js";
import { hasEvents } from "./ledger.js";

/** Versions and causes are those of the whole window, so asking for one campaign gives them without the bulk. */
export const LABELS_ONLY = { campaign: "-" };

/** A part was read after a replay that its window was read before. */
class Overtaken extends Error {
  passing = true;
}

const TRIES = 3;
/** Campaigns times windows, in one read. That is about 5 MB. */
const ROWS_AT_ONCE = 60_000;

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

/** Groups windows, each with its `index` in the range, into runs that span at most `longest`. */
function runsOf(windows, longest) {
  const runs = [];
  for (const window of windows) {
    const run = runs.at(-1);
    if (run && window.index - run[0].index < longest) run.push(window);
    else runs.push([window]);
  }
  return runs;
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
    const priceChanges = windows.filter(hasEvents).flatMap((window) => {
      const from = Date.parse(window.start);
      const changes = this.#account.changesWithin(from, Date.parse(window.end));
      return changes.length ? { window, edges: [from, ...changes] } : [];
    });
    const total = async (from, to, scope) => (await this.#read({ from, to, step: "total", ...scope }, signal))[0];
    const wanted = [];
    await inParallel(priceChanges, async ({ window, edges }) => {
      // One look at all the earlier minutes usually shows that nothing has changed.
      const { version } = await total(edges[0], edges.at(-1), LABELS_ONLY);
      wanted.push(...edges.slice(1).map((to, index) => ({ window, index, from: edges[index], to, version })));
    });
    const kept = new Map();
    await inParallel(wanted, async ({ window, index, from, to, version }) => {
      const key = `${from} ${to}`;
      let { part, checkedAt } = this.#kept.get(key) ?? {};
      if (part && checkedAt !== version && (await total(from, to, LABELS_ONLY)).version !== part.version) part = null;
      part ??= await total(from, to, { campaign: this.#campaign });
      kept.set(key, { part, checkedAt: version });
      (window.earlier ??= [])[index] = part;
    });
    this.#kept = kept;
  }

  /**
   * Gives each window `apart`: the names and counts of the campaigns in its `other` that have their own prices.
   * The windows that have changed are read once for each such campaign, or whole if that takes fewer round trips.
   */
  async setApart({ windows, ranked }, step, signal) {
    const keyOf = ({ start, end, version }) => `${start} ${end} ${version}`;
    const hiding = windows
      .map((window, index) => ({ window, index, key: keyOf(window), names: this.#account.pricedApartIn(window) }))
      .filter(({ names }) => names.length);
    const priced = new Map(hiding.map(({ key }) => [key, new Map(this.#priced.get(key))]));
    const unread = hiding.filter(({ key, names }) => names.some((name) => !priced.get(key).has(name)));
    const byName = [...new Set(unread.flatMap(({ names }) => names))].map((campaign) => ({ run: unread, campaign }));
    const whole = runsOf(unread, ROWS_AT_ONCE / ranked).map((run) => ({ run }));
    await inParallel(byName.length <= Math.max(whole.length, LANES) ? byName : whole, async ({ run, campaign }) => {
      const [from, to] = [run[0].window.start, run.at(-1).window.end];
      const read = await this.#read({ from, to, step, tz: this.#account.times.zone, campaign }, signal);
      for (const { index, key, names } of run) {
        const { campaigns } = read[index - run[0].index];
        for (const name of campaign == null ? names : [campaign]) {
          priced.get(key).set(name, Object.hasOwn(campaigns, name) ? campaigns[name] : null);
        }
      }
    });
    for (const { window, key, names } of hiding) {
      window.apart = names.map((name) => [name, priced.get(key).get(name)]).filter(([, counts]) => counts);
    }
    this.#priced = priced;
  }

  async #read(query, signal) {
    const { api, advertiser, cursor } = this.#account;
    const answer = await api.get("/v1/counts", { advertiser, after: cursor.after, ...query }, { signal });
    if (answer.replayed_through !== this.#replayedThrough) throw new Overtaken("the counts are being replayed");
    return answer.windows;
  }
}
