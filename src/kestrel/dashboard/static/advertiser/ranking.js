// The table's campaigns, for an advertiser with more than the page holds: ranked, paged and searched by the server.

import { byId } from "../shared/dom.js";
import { count, plural } from "../shared/format.js";
import { repeat } from "../shared/pace.js";
import { plainly } from "./errors.js";
import { TOP, readRanking } from "./feed.js";
import { Ledger } from "./ledger.js";
import { Parts } from "./parts.js";

const POLL_MS = 2000;
/** The largest `top` that the server takes. */
const ALL = 999_999_999;
/** A failed save is told for this long, and after that until the table is next read. */
const NOT_SAVED_MS = 5000;

export class Ranking {
  #account;
  #onChange;
  #hurry;
  #parts;
  #span = null;
  #offset = 0;
  #search = "";
  #request = null;
  #error = null;
  #saveError = null;
  #saveFailedAt = 0;

  /** Holds one window for the whole range. Null until an answer has come. */
  ledger = null;

  constructor(account, onChange) {
    this.#account = account;
    this.#onChange = onChange;
    this.#parts = new Parts(account);
    this.#hurry = repeat(
      () => POLL_MS,
      () => this.#read(),
      (error) => ((this.#error = error), onChange()),
    );
    byId("busier").onclick = () => this.#turn(-TOP);
    byId("quieter").onclick = () => this.#turn(TOP);
    byId("search").addEventListener("input", ({ target }) => {
      this.#search = target.value.trim();
      this.#restart(0);
    });
  }

  get active() {
    return this.#span != null;
  }

  get caption() {
    if (this.#saveError) return `Not saved: ${plainly(this.#saveError)}`;
    if (this.#error) return `Not up to date: ${plainly(this.#error)}`;
    if (!this.ledger) return "";
    const { ranked } = this.ledger.snapshot;
    const shown = `${count(this.#offset + 1)}–${count(Math.min(ranked, this.#offset + TOP))}`;
    return ranked > TOP ? `${shown} of ${plural(ranked, "campaign")}, by events` : plural(ranked, "campaign");
  }

  /** Covers these windows from now on, or rests if there are none. */
  follow(windows) {
    const wasActive = this.active;
    this.#span = windows && { from: windows[0].start, to: windows.at(-1).end };
    if (wasActive !== this.active) this.#restart(0);
  }

  /** Resolves to a ledger of all that match the search, or to null once the caption says why there is none. */
  async readAll() {
    this.#saveError = null;
    try {
      const ledger = new Ledger({ windows: 1 }, this.#account);
      const query = { ...this.#span, ...(this.#search && { top: ALL, search: this.#search }) };
      ledger.apply(await readRanking(this.#account, query, new Parts(this.#account)), true);
      return ledger;
    } catch (error) {
      this.#saveError = error;
      this.#saveFailedAt = performance.now();
      this.#onChange();
      return null;
    }
  }

  #turn(ranks) {
    const offset = this.#offset + ranks;
    if (offset >= 0 && offset < (this.ledger?.snapshot.ranked ?? 0)) this.#restart(offset);
  }

  #restart(offset) {
    this.#offset = offset;
    this.ledger = this.#error = this.#saveError = null;
    this.#request?.abort();
    if (!this.active) return void (byId("ranks").hidden = true);
    this.#hurry();
    this.#onChange();
  }

  async #read() {
    if (!this.active) return;
    const { signal } = (this.#request = new AbortController());
    const query = { ...this.#span, top: TOP, offset: this.#offset, search: this.#search };
    const answer = await readRanking(this.#account, query, this.#parts, signal).catch((error) => {
      if (!signal.aborted) throw error;
    });
    // The feed's cursor stays where it is: moving it on would make the feed's next messages look old.
    if (signal.aborted || answer.cursor < (this.ledger?.snapshot.cursor ?? 0)) return;
    this.#error = null;
    if (performance.now() > this.#saveFailedAt + NOT_SAVED_MS) this.#saveError = null;
    this.ledger = new Ledger({ windows: 1 }, this.#account);
    this.ledger.apply(answer, true);
    byId("ranks").hidden = answer.ranked <= TOP;
    byId("busier").ariaDisabled = this.#offset === 0;
    byId("quieter").ariaDisabled = this.#offset + TOP >= answer.ranked;
    this.#onChange();
  }
}
