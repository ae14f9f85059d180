// Why a window last changed, in words.

import { OTHER } from "./ledger.js";
import { changedBy } from "./notices.js";
import { LABELS_ONLY } from "./parts.js";

const RETRY_MS = 5000;

export class Reasons {
  #account;
  #onLearned;
  #notes = {};
  #changed = {};
  #notesAskedAt = -Infinity;
  #inner = null;
  #asking = false;

  /** `onLearned` is called when an explanation that was missing may have arrived. */
  constructor(account, onLearned) {
    this.#account = account;
    this.#onLearned = onLearned;
  }

  explain(window) {
    if (window.incomplete) return "Records were lost, so these counts may be too low.";
    if (window.kind !== "exact") {
      if (window.closed) return "Closed. A recount from the log is about to make it exact.";
      return "Still open, so new events can arrive.";
    }
    const minute = window.cause ? window : this.#lastChangedMinute(window);
    if (!minute) return "Looking it up…";
    if (minute.cause === "close") return "It closed, and was recounted from the log.";
    if (minute.cause === "amendment") return "Amended: events arrived after it had closed.";
    return `Recounted under the rules of epoch ${minute.epoch}.`;
  }

  /** The operators' notice, if the window was recounted by an epoch that changed a campaign that is shown in it. */
  noticeOf({ kind, cause, epoch, start, end, campaigns }, chosen) {
    if (kind !== "exact" || cause === "close") return undefined;
    if (epoch > 1 && !(epoch in this.#notes) && performance.now() > this.#notesAskedAt + RETRY_MS) {
      this.#notesAskedAt = performance.now();
      const { advertiser } = this.#account;
      this.#learn("/v1/epoch-notes", { advertiser, campaigns: true }, ({ notes, replays }) => {
        Object.assign(this.#notes, notes);
        for (const number of Object.keys(notes)) this.#changed[number] = changedBy(replays[number]);
      });
    }
    if (!(epoch in this.#notes)) return undefined;
    const mayHide = (name) => name === OTHER && (chosen == null || !campaigns.has(chosen));
    const mayHaveChanged = (name) => this.#changed[epoch](name, start, end) !== false;
    const concerns = (name) => mayHide(name) || ((chosen ?? name) === name && mayHaveChanged(name));
    return [...campaigns.keys()].some(concerns) ? this.#notes[epoch] : undefined;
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
