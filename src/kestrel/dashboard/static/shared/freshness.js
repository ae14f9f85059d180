// Says how old the figures on screen are. It ages them by itself, so silence can't pass for quiet.

import { NoAnswer } from "./api.js";
import { byId, fill } from "./dom.js";
import { duration, sentence } from "./format.js";

const STALE_AFTER_MS = 3000;
const PRICES_OVERDUE_MS = 5000;
const FAILOVER_MS = 1500;

/** By two clocks: the steady one stops while a laptop sleeps, and the wall clock can be set back. */
export const now = () => ({ steady: performance.now(), wall: Date.now() });

const between = (earlier, later) => Math.max(later.steady - earlier.steady, later.wall - earlier.wall);

export class Freshness {
  #times;
  #last = null;
  #error = null;

  /** `[state, name, advice]` to show in place of "Live" while fresh answers have nothing to tell, or null. */
  vacant = null;

  /** When the prices behind the figures were last known to be current, if there are any. */
  pricedAt = null;

  constructor(times) {
    this.#times = times;
    setInterval(() => this.#render(), 250);
    this.#render();
  }

  /** `ageMs` is the age at `at`, or null if unknown. `dueMs` is how long the next answer may take, by design. */
  heard({ asOf, ageMs, stale, dueMs, at }) {
    const guessed = ageMs == null && (this.#last?.guessed ?? true);
    this.#last = { asOf, ageMs: ageMs ?? this.#reckon(asOf, at), guessed, stale, dueMs, at };
    this.#error = null;
    this.#render();
  }

  failed(error) {
    this.#error = error;
    this.#render();
  }

  /** The screen is empty again. */
  reset() {
    this.#last = this.#error = null;
    this.#render();
  }

  get stale() {
    const last = this.#last;
    return Boolean(this.#trouble || (last && (last.stale || this.#age() > STALE_AFTER_MS + last.dueMs)));
  }

  get pricesOverdue() {
    return Boolean(this.pricedAt) && between(this.pricedAt, now()) > PRICES_OVERDUE_MS;
  }

  /** A quick change of gateway is not worth an alarm. */
  get #trouble() {
    const bridged = this.#error?.passing && this.#last && this.#silence() < FAILOVER_MS;
    return bridged ? null : this.#error;
  }

  #silence(at = now()) {
    return between(this.#last.at, at);
  }

  #age(at) {
    return this.#last.ageMs + this.#silence(at);
  }

  /** A replica without a leader can't tell its age. The answer before can, and failing that the browser's clock. */
  #reckon(asOf, at) {
    if (!this.#last) return Math.max(STALE_AFTER_MS, at.wall - Date.parse(asOf));
    return Math.max(0, this.#age(at) - (Date.parse(asOf) - Date.parse(this.#last.asOf)));
  }

  #asOf() {
    const age = this.#age();
    const time = this.#times[age > 12 * 3600e3 ? "full" : "second"](this.#last.asOf);
    if (!this.stale && age <= STALE_AFTER_MS) return `as of ${time}`;
    return `as of ${time}, ${this.#last.guessed ? "about " : ""}${duration(Math.max(age, 1000))} behind`;
  }

  /** The state, its name, and the advice. */
  #verdict() {
    const [last, error] = [this.#last, this.#trouble];
    const shown = last ? "What you see is the last that was received; traffic may well be flowing. " : "";
    if (error?.cursorRefused) return ["stopped", "Stopped", "The notice at the top of the page says why."];
    if (error instanceof NoAnswer) return ["offline", "Connection lost", `${shown}Reconnecting…`];
    const again = error?.status === 410 ? "" : " Trying again…";
    if (error) return ["stale", last ? "Not live" : "No figures", sentence(error.message) + again];
    if (!last) return ["loading", "Loading", ""];
    if (this.stale) return ["stale", "Not live", `${shown}Waiting for newer figures…`];
    if (this.vacant) return this.vacant;
    if (this.pricesOverdue) return ["delayed", "Delayed", "Spend is at the last prices that could be read."];
    return this.#age() > STALE_AFTER_MS ? ["delayed", "Delayed", ""] : ["live", "Live", ""];
  }

  #render() {
    const [state, name, advice] = this.#verdict();
    const asOf = this.#last ? this.#asOf() : "";
    document.body.dataset.freshness = state;
    fill(byId("pulse-state"), name);
    fill(byId("pulse-time"), asOf);
    byId("banner").hidden = !advice;
    fill(byId("banner-state"), advice && name);
    fill(byId("banner-time"), asOf && sentence(asOf));
    fill(byId("banner-advice"), advice);
  }
}
