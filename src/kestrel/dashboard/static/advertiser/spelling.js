// Advertisers and campaigns aren't registered anywhere. A name without rates or any traffic is new, or else mistyped.

export class Spelling {
  #account;
  #onLearned;
  /** Whether any event is kept, by campaign, or under null for the advertiser. Null while that is being asked. */
  #found = new Map();

  constructor(account, onLearned) {
    this.#account = account;
    this.#onLearned = onLearned;
  }

  /** "advertiser" or "campaign" if that name is unknown, "asking" until that is known, or else null. */
  doubt(ledger, campaign) {
    const names = ledger.campaigns.map((row) => row.campaign);
    if (ledger.partial || names.length || this.#account.rates) this.#found.set(null, true);
    if (names.includes(campaign) || this.#account.pricesCampaign(campaign)) this.#found.set(campaign, true);
    for (const name of new Set([null, campaign])) {
      if (!this.#found.has(name)) this.#ask(name, ledger.snapshot);
      if (this.#found.get(name) === null) return "asking";
      if (!this.#found.get(name)) return name === null ? "advertiser" : "campaign";
    }
    return null;
  }

  /** If the whole history can't be read, the range's zeros are still true. */
  async #ask(name, snapshot) {
    this.#found.set(name, null);
    const found = await this.#account.hasTraffic(snapshot, name).catch(() => true);
    this.#found.set(name, this.#found.get(name) || found);
    this.#onLearned();
  }
}
