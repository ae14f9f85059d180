// Why a window last changed, in words.

import { changedBy } from "./notices.js";
import { LABELS_ONLY } from "./parts.js";
import { STEP_MS } from "./ranges.js";

const RETRY_MS = 5000;
const NOTES_MS = 60_000;
const UNSURE_SHOWN = 3;

/** An hour or a day that is still provisional may have replayed minutes. */
const mayBeReplayed = ({ start, end, kind, cause, epoch }) =>
  epoch > 1 && cause !== "close" && (kind === "exact" || end - start > STEP_MS.minute);

/** Of a replay whose figures are not kept, only the start is known. */
function replaysOf({ notes, replays, replayed_from: starts }) {
  const describe = (epoch) => ({
    epoch: Number(epoch),
    notice: notes[epoch],
    from: Date.parse(replays[epoch]?.from ?? starts[epoch]),
    to: Date.parse(replays[epoch]?.to),
    changed: changedBy(replays[epoch]),
  });
  return Object.keys({ ...starts, ...replays })
    .map(describe)
    .reverse();
}

export class Reasons {
  #account;
  #onLearned;
  /** Newest first: `{epoch, notice, from, to, changed}` for each replay that changed this advertiser's counts. */
  #replays = [];
  /** The `replayed_through` of the counts for which `#replays` was read, and for which it was last asked. */
  #readFor = null;
  #askedFor = null;
  #askAgainAt = 0;
  #inner = null;
  #asking = false;

  /** `onLearned` is called when an explanation that was missing may have arrived. */
  constructor(account, onLearned) {
    this.#account = account;
    this.#onLearned = onLearned;
  }

  /** Keeps the replays' notes as new as the counts on screen, while the window in the panel needs them. */
  follow({ replayed_through: replayed = 0 }, window) {
    if (!mayBeReplayed(window)) return;
    if (replayed === this.#askedFor && performance.now() < this.#askAgainAt) return;
    this.#askedFor = replayed;
    this.#askAgainAt = performance.now() + RETRY_MS;
    this.#learn("/v1/epoch-notes", { advertiser: this.#account.advertiser, campaigns: true }, (answer) => {
      if (replayed !== this.#askedFor) return;
      this.#replays = replaysOf(answer);
      this.#readFor = replayed;
      this.#askAgainAt = performance.now() + NOTES_MS;
    });
  }

  /** `campaign` is the one that the page is narrowed to, if any. */
  explain(window, campaign) {
    if (window.incomplete) return "Records were lost, so these counts may be too low.";
    if (window.kind !== "exact") {
      if (window.closed) return "Closed. A recount from the log is about to make it exact.";
      return "Still open, so new events can arrive.";
    }
    const minute = window.cause ? window : this.#lastChangedMinute(window);
    if (!minute) return "Looking it up…";
    if (minute.cause === "close") return "It closed, and was recounted from the log.";
    if (minute.cause === "amendment") return "Amended: events arrived after it had closed.";
    const replay = this.#replays.find(({ epoch }) => epoch === minute.epoch);
    // Its figures say nothing of the minutes after its end, which were open and were counted again too.
    const spared = replay && window.end <= replay.to && replay.changed(campaign, window.start, window.end) === false;
    const effect = spared ? ", which left these impressions and clicks as they were" : "";
    return `Recounted under the rules of epoch ${minute.epoch}${effect}.`;
  }

  /** `{epoch, notice, sure}` for each replay with a notice that changed the window's counts, or may have. */
  noticesOf(window, campaign) {
    const { start, end } = window;
    if (!mayBeReplayed(window)) return [];
    const found = this.#replays
      .filter(({ epoch, notice, from }) => notice && epoch <= window.epoch && from < end)
      .map(({ epoch, notice, changed }) => ({ epoch, notice, sure: changed(campaign, start, end) }));
    const isCurrent = this.#readFor === this.#askedFor;
    const unsure = isCurrent ? found.filter(({ sure }) => sure === null) : [];
    return [...found.filter(({ sure }) => sure), ...unsure.slice(0, UNSURE_SHOWN)];
  }

  /** A roll-up has no cause of its own, but has the version of its minute that changed last. */
  #lastChangedMinute({ start, end, version }) {
    const key = `${start} ${end} ${version}`;
    if (this.#inner?.key === key) return this.#inner.minute;
    if (!this.#asking) {
      const { advertiser, cursor } = this.#account;
      const query = { advertiser, from: start, to: end, after: cursor.after, ...LABELS_ONLY };
      this.#asking = true;
      this.#learn("/v1/counts", query, ({ windows }) => {
        this.#inner = { key, minute: windows.reduce((last, each) => (each.version > last.version ? each : last)) };
        this.#asking = false;
      }).then((learned) => learned || setTimeout(() => (this.#asking = false), RETRY_MS));
    }
    return null;
  }

  /** Resolves to whether it worked. The banner already tells of an outage, and a later update asks again. */
  async #learn(path, query, keep) {
    const answer = await this.#account.api.get(path, query).catch(() => null);
    if (!answer) return false;
    keep(answer);
    this.#onLearned();
    return true;
  }
}
