// Says when new rules have changed this advertiser's counts, and what a replay found and left.

import { button, byId, element, fill, foreign } from "../shared/dom.js";
import { count, exactly, plural } from "../shared/format.js";
import { repeat } from "../shared/pace.js";
import { browserStorage } from "../shared/storage.js";
import { EMPTY_SUM, isAdded } from "./types.js";

const POLL_MS = 60_000;
const SHOWN = 3;
const FIGURES = ["impressions", "clicks"];

const reason = (notice) => ["The reason given: “", foreign(notice), /[.!?]$/.test(notice) ? "” " : "”. "];

function moves({ before, after }) {
  const moved = FIGURES.filter((name) => before[name] !== after[name]);
  const each = (name) => `billable ${name} went from ${count(before[name])} to ${count(after[name])}`;
  return [...moved.map(each), ...movesOfTypes(before.types, after.types)].join(", and ");
}

function movesOfTypes(before = {}, after = {}) {
  const [old, now] = [before, after].map((types) => new Map(Object.entries(types)));
  const sum = (each) => (each.sum == null ? "none" : exactly(each.sum));
  return Object.keys({ ...before, ...after }).flatMap((type) => {
    const [from, to] = [old, now].map((types) => types.get(type) ?? { count: 0 });
    return [
      isAdded(type) &&
        from.count !== to.count &&
        `billable ${type} events went from ${count(from.count)} to ${count(to.count)}`,
      (from.sum ?? EMPTY_SUM) !== (to.sum ?? EMPTY_SUM) &&
        `the sum of ${type} events went from ${sum(from)} to ${sum(to)}`,
    ].filter(Boolean);
  });
}

function whatMoved(replay) {
  if (!replay || !moves(replay)) return "counts";
  const counts = ({ types = {}, ...basic }) => ({
    ...basic,
    types: Object.fromEntries(Object.entries(types).map(([type, { count }]) => [type, { count }])),
  });
  return moves({ before: counts(replay.before), after: counts(replay.after) }) ? "counts" : "sums";
}

/** A replay's figures cover only the minutes that it replayed, so the sentence speaks for no others. */
function ofCampaign(name, figures, span) {
  const what =
    figures.changed === null
      ? "the figures from before this replay were not kept"
      : (figures.changed && moves(figures)) || `billable impressions and clicks between ${span} add up as before`;
  return element("strong", {}, "In ", foreign(name), `, ${what}. `);
}

export class Replays {
  #account;
  #key;
  #hurry;
  #dismissed;
  #campaign;
  /** The last answer, and the `campaign` that it was asked for. */
  #answer = { notes: {}, replays: {}, campaign: null };
  #epochs = new Map();
  /** It starts at 0, since a replay may switch between the first notes and the first counts. */
  #replayed = 0;
  #showsAll = false;

  constructor(account, campaign) {
    const { api, advertiser, tokenId } = (this.#account = account);
    this.#campaign = campaign;
    this.#key = `replays:${tokenId}:${advertiser}`;
    this.#dismissed = new Set(browserStorage.get(this.#key));
    const read = async () => {
      const asked = this.#campaign;
      this.#answer = { ...(await api.get("/v1/epoch-notes", { advertiser, campaign: asked })), campaign: asked };
      this.draw();
    };
    // The banner already tells of an outage.
    this.#hurry = repeat(
      () => POLL_MS,
      read,
      () => {},
    );
    byId("all-replays").onclick = () => ((this.#showsAll = !this.#showsAll), this.draw());
  }

  /** Asks at once when a replay has switched, or a window on screen has changed its epoch. */
  watch({ windows, snapshot: { replayed_through: replayed = 0 } }) {
    if (replayed !== this.#replayed) this.#hurry();
    this.#replayed = replayed;
    const old = this.#epochs;
    this.#epochs = new Map(windows.map(({ start, epoch }) => [start, epoch]));
    if (windows.some(({ start, epoch }) => old.has(start) && old.get(start) !== epoch)) this.#hurry();
  }

  /** Adds that campaign's figures to each note, or none if it is null. */
  narrow(campaign) {
    this.#campaign = campaign;
    this.draw();
    this.#hurry();
  }

  /** The times wait for the advertiser's zone. */
  draw() {
    if (!this.#account.zoneSettled) return;
    const { notes, replays } = this.#answer;
    const epochs = Object.keys({ ...notes, ...replays }).map(Number);
    epochs.sort((a, b) => b - a);
    const unread = epochs.filter((epoch) => !this.#dismissed.has(epoch)).slice(0, SHOWN);
    const shown = this.#showsAll ? epochs : unread;
    byId("replays").hidden = !shown.length;
    fill(
      byId("replays"),
      shown.map((epoch) => this.#note(epoch)),
    );
    const others = epochs.length - unread.length;
    Object.assign(byId("all-replays"), { hidden: !others, ariaExpanded: this.#showsAll });
    fill(byId("all-replays"), `${this.#showsAll ? "Hide" : "Show"} ${plural(others, "earlier note")}`);
  }

  #note(epoch) {
    const { notes, replays } = this.#answer;
    return element(
      "p",
      {},
      element("strong", {}, `New rules changed some of your past ${whatMoved(replays[epoch])} (epoch ${epoch}). `),
      replays[epoch] && this.#describe(replays[epoch]),
      notes[epoch] && reason(notes[epoch]),
      "A change to what was already billed is an adjustment on the invoice that follows. ",
      replays[epoch] && this.#openMinutes(replays[epoch]),
      replays[epoch] && this.#campaign == null && "Choose a campaign below to see its part. ",
      !this.#dismissed.has(epoch) && button("Dismiss", () => this.#dismiss(epoch), { class: "link" }),
    );
  }

  #describe(replay) {
    const { dayAndMinute, zone } = this.#account.times;
    const span = `${dayAndMinute(replay.from)} and ${dayAndMinute(replay.to)}`;
    const narrowed = this.#campaign != null && this.#campaign === this.#answer.campaign;
    return [
      `Between ${span} (${zone}), ${moves(replay) || "billable impressions and clicks add up as before"}. `,
      narrowed && ofCampaign(this.#campaign, replay.campaign, span),
    ];
  }

  /** New rules also recount the minutes that are open, and the cluster keeps no figures of what that changed. */
  #openMinutes({ to }) {
    const since = this.#account.times.dayAndMinute(to);
    return `These figures leave out the minutes from ${since} on, which were still open and may have changed too. `;
  }

  #dismiss(epoch) {
    browserStorage.set(this.#key, [...this.#dismissed.add(epoch)]);
    this.draw();
    byId("all-replays").focus();
  }
}
