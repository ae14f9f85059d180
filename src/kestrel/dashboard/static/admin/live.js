// The network's last hour, as a live chart.

import { Chart } from "../advertiser/chart.js";
import { byId, fill } from "../shared/dom.js";
import { compact, count, sentence } from "../shared/format.js";
import { backOff, sleep, throttled } from "../shared/pace.js";
import { plainly } from "./errors.js";
import { filtered } from "./tallies.js";

const DRAW_MS = 200;
const REFUSED_MS = 15_000;
const STALE_PATIENCE_MS = 5000;
const MINUTES = 60;
const MEASURES = {
  impressions: (tally) => tally.impressions,
  clicks: (tally) => tally.clicks,
  filtered,
};

export class Live {
  #api;
  #times;
  #chart;
  #measure = "impressions";
  /** By their start. */
  #windows = new Map();
  /** The start of the window that the reader points at. Otherwise the newest is described. */
  #pointed = null;
  #last = null;
  #error = null;
  #feed = null;
  #drawSoon = throttled(DRAW_MS, () => this.#draw());

  constructor(api, times) {
    this.#api = api;
    this.#times = times;
    this.#chart = new Chart(byId("chart"), times, (window) => {
      this.#pointed = window?.start ?? null;
      this.#draw();
    });
    const choices = [...byId("live-measures").children];
    for (const choice of choices) {
      choice.onclick = () => {
        this.#measure = choice.dataset.measure;
        choices.forEach((each) => (each.ariaPressed = each === choice));
        this.#draw();
      };
    }
    document.addEventListener("visibilitychange", () => this.#connect());
    this.#connect();
  }

  /** A hidden tab lets go of its stream, because a browser opens only six connections to a gateway. */
  #connect() {
    this.#feed?.abort();
    this.#feed = new AbortController();
    if (!document.hidden) this.#follow(this.#feed.signal);
  }

  async #follow(signal) {
    for (let failures = 0; !signal.aborted; await backOff(failures)) {
      try {
        await this.#read(signal, () => (failures = 0));
      } catch (error) {
        if (signal.aborted) return;
        // After a restore, what was shown no longer holds.
        if (error.cursorRefused) [this.#last, this.#windows] = [null, new Map()];
        this.#error = error;
        this.#draw();
        failures++;
        if (!error.passing && !error.cursorRefused) await sleep(REFUSED_MS);
      }
    }
  }

  async #read(signal, onMessage) {
    // With a cursor, even that of nothing seen, a partition that is down gives its last counts, marked as stale.
    const query = { all: true, top: 0, advice: true, after: this.#last?.cursor ?? 0 };
    let [isFirst, freshAt] = [true, performance.now()];
    for await (const message of this.#api.stream("/v1/counts/stream", query, signal)) {
      signal.throwIfAborted();
      onMessage();
      if (isFirst) this.#windows.clear();
      for (const window of message.windows) this.#windows.set(window.start, window);
      [this.#last, this.#error, isFirst] = [message, null, false];
      this.#drawSoon();
      if (!message.stale) freshAt = performance.now();
      // This gateway may be the one that is cut off from a leader.
      if (performance.now() - freshAt > STALE_PATIENCE_MS) return this.#api.leave(this.#api.gateway);
    }
  }

  #draw() {
    const asOf = this.#last && this.#times.second(this.#last.as_of);
    const trouble = this.#error ? plainly(this.#error) : this.#last?.stale && "a partition is not answering";
    byId("live-figures").hidden = !this.#last;
    byId("live-figures").classList.toggle("outdated", Boolean(trouble));
    if (!this.#last) return fill(byId("live-note"), trouble ? sentence(`not counted: ${trouble}`) : "Connecting…");
    fill(byId("live-note"), trouble ? sentence(`only as of ${asOf} UTC: ${trouble}`) : `As of ${asOf} UTC.`);

    const begun = [...this.#windows.keys()].filter((start) => Date.parse(start) <= Date.parse(this.#last.as_of)).sort();
    for (const start of begun.splice(0, Math.max(0, begun.length - MINUTES))) this.#windows.delete(start);
    const windows = begun.map((start) => this.#windows.get(start));
    const values = windows.map(({ other }) => MEASURES[this.#measure](other));
    const selected = begun.includes(this.#pointed) ? begun.indexOf(this.#pointed) : windows.length - 1;
    this.#chart.show({ windows, values, selected, step: "minute", measure: { whole: true, tick: compact } });
    if (!windows.length) return;
    const { start, kind, incomplete } = windows[selected];
    const state = incomplete ? `${kind}, and perhaps too low` : kind;
    const detail = `${this.#times.minute(start)}: ${count(values[selected])} ${this.#measure}, ${state}`;
    const total = values.reduce((sum, value) => sum + value, 0);
    fill(byId("live-total"), `${count(total)} ${this.#measure} in the last hour`);
    fill(byId("live-detail"), detail);
    Object.assign(byId("chart"), { ariaValueMax: windows.length, ariaValueNow: selected + 1, ariaValueText: detail });
  }
}
