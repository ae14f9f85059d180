// The newest log position that this browser has shown, whatever the range. It outlives a reload, and tabs share it.

import { browserStorage } from "../shared/storage.js";

export class Cursor {
  #key;
  #shown = 0;

  /** By token, because another cluster at the same address has other tokens, and positions that mean nothing here. */
  constructor(tokenId, advertiser) {
    this.#key = `cursor:${tokenId}:${advertiser}`;
  }

  /** Null rather than 0: the reader may have seen counts elsewhere, and only a fresh answer is sure to be newer. */
  get after() {
    const stored = browserStorage.get(this.#key);
    return Math.max(this.#shown, Number.isSafeInteger(stored) ? stored : 0) || null;
  }

  /** Returns false if an answer at this position is older than one that was shown. */
  advance(position) {
    if (position < this.#shown) return false;
    if (position > (browserStorage.get(this.#key) ?? 0)) browserStorage.set(this.#key, position);
    this.#shown = position;
    return true;
  }

  discard() {
    this.#shown = 0;
    browserStorage.remove(this.#key);
  }
}
