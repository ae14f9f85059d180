// Epochs, the unfinished and then the newest first, with their rules, progress and controls.

import { badge, button, byId, element, fill, foreign } from "../shared/dom.js";
import { NONE, count, plural, sentence } from "../shared/format.js";
import { sleep } from "../shared/pace.js";
import { Table } from "../shared/table.js";
import { draftEpoch } from "./draft.js";
import { stateBadge } from "./overview.js";
import { showPreview, stakesOf } from "./preview.js";
import { briefDifference, endedMeasures, pastDifference, showRules } from "./rules.js";

const ONE_AT_A_TIME = "Only one replay at a time may be unfinished";
const OVERTAKEN =
  "a newer epoch came into force meanwhile, so nothing was activated; press Activate again to correct only older minutes";
/** After Pause or Resume, the button that takes its place waits this long, so that a second press can't undo it. */
const SETTLE_MS = 800;
const UNDO_IN_PART = /can't be undone in full.*\(--from (\S+)\)/s;
/** A replay begins later than was ordered if its oldest minutes expired before it switched. */
const replayedFrom = ({ from, replay_from: ordered }) => (ordered && from > ordered ? from : (ordered ?? ""));
const unfinished = ({ state }) => state !== "active" && state !== "cancelled";

function noteOf({ note, by, activated_by: activator }) {
  const name = (author) => foreign(author.name || `token ${author.id}`);
  const other = activator && activator.id !== by?.id && ["; activated by ", name(activator)];
  return [foreign(note), by && element("p", { class: "muted" }, "By ", name(by), other)];
}

export class Replays {
  #api;
  #order;
  #times;
  #table;
  #epochs = [];
  #settling = new Set();

  /** `clock()` gives the cluster's time. */
  constructor(api, order, times, clock) {
    this.#api = api;
    this.#order = order;
    this.#times = times;
    const draft = (edits) => draftEpoch(order, { edits, inForce: this.#inForce(), replaying: this.#replay(), clock });
    byId("new-replay").onclick = () => draft(false);
    byId("edit-list").onclick = () => draft(true);
    const start = (time) => (time ? `${times.full(time)} UTC` : NONE);
    const state = (name, row) => [stateBadge(name), row === this.#inForce() && badge("in force", "accent")];
    this.#table = new Table(byId("replays"), {
      label: "Epochs",
      key: (row) => String(row.epoch),
      pageSize: 4,
      columns: [
        { title: "Epoch", value: (row) => row.epoch },
        { title: "State", value: (row) => row.state, show: state },
        { title: "Note", kind: "name", value: (row) => row.note, show: (_, row) => noteOf(row) },
        { title: "Changes", kind: "name", value: (row) => row.epoch, show: (_, row) => this.#rules(row) },
        { title: "Replays from", value: replayedFrom, show: start },
        { title: "Progress", kind: "name", value: (row) => row.events_done, show: (_, row) => this.#progress(row) },
        { title: "Controls", value: unfinished, show: (_, row) => this.#controls(row) },
      ],
    });
  }

  show({ epochs }) {
    if (epochs.length > this.#epochs.length) this.#table.rewind();
    this.#epochs = epochs;
    const isDecided = (each) => each.activated || !unfinished(each);
    this.#order.withdrawWarning(({ epoch }) => epochs.some((each) => each.epoch === epoch && isDecided(each)));
    fill(byId("in-force"), `Epoch ${this.#inForce().epoch} is in force`);
    byId("new-replay").disabled = byId("edit-list").disabled = false;
    fill(byId("new-replay"), this.#replay() ? "New rules" : "New replay");
    this.#table.show(epochs.toReversed().sort((a, b) => unfinished(b) - unfinished(a)));
  }

  #progress(epoch) {
    const { events_done: done, events_total: total, switch_after: after } = epoch;
    if (!unfinished(epoch)) return done ? `${count(done)} events` : NONE;
    const value = epoch.state === "staged" ? 1 : done / Math.max(total, 1);
    const switching = after && epoch.state === "replaying" && `switches after ${this.#times.second(after)} UTC`;
    const stopped = epoch.activated ? "history does not switch" : "nothing more is recounted";
    const held = epoch.state === "paused" && epoch.replay_from && `${stopped} until you resume`;
    const waits = [epoch.waiting, switching, held, this.#obstacle(epoch)].filter(Boolean);
    return [
      element("progress", { value, "aria-label": `Replay of epoch ${epoch.epoch}` }),
      total > 0 && `${count(done)} of ${count(total)} events`,
      waits.map((text) => element("p", { class: "muted" }, sentence(text))),
    ];
  }

  #inForce() {
    return this.#epochs.findLast(({ activated }) => activated);
  }

  #baseOf({ epoch: number, based_on: base, activated, history_only: historyOnly }) {
    const made = (!activated || historyOnly) && this.#epochs.find(({ epoch }) => epoch === base);
    return made || this.#epochs.findLast((each) => each.activated && !each.history_only && each.epoch < number);
  }

  /** The unfinished one, if there is any. */
  #replay() {
    return this.#epochs.find((epoch) => unfinished(epoch) && epoch.replay_from);
  }

  #isOvertaken({ epoch, replay_from: from }) {
    return Boolean(from) && this.#inForce().epoch > epoch;
  }

  /** Why the cluster would refuse to activate it, if it would. */
  #obstacle(row) {
    const newest = this.#inForce().epoch;
    const outdated = newest > row.epoch || (row.based_on ?? newest) !== newest;
    if (row.activated || !outdated || this.#isOvertaken(row)) return null;
    return `it lacks the changes of epoch ${newest}, which is in force now; cancel it, and make your change again`;
  }

  #rules(row) {
    const undoes = row.undo && element("p", {}, `Undoes epoch ${row.undo} and all after it`);
    const edits =
      row.edits_history &&
      element("p", { class: "muted" }, "Each older minute keeps its own rules, with the same edit");
    const overtaken = row.history_only || (unfinished(row) && !row.activated && this.#isOvertaken(row));
    const newer = overtaken && this.#epochs.find(({ epoch, activated }) => activated && epoch > row.epoch);
    const only =
      newer && element("p", {}, `Only for the minutes before epoch ${newer.epoch} began, not for new traffic`);
    return [undoes, only, briefDifference(this.#baseOf(row), row), pastDifference(row), edits];
  }

  #controls(row) {
    const { epoch, state, activated } = row;
    const rules = button("Rules", () => showRules(this.#api, this.#baseOf(row), row));
    if (!unfinished(row)) {
      const busy = this.#replay() && { disabled: true, title: ONE_AT_A_TIME };
      return [rules, activated && epoch > 1 && button("Undo", () => this.#undo(epoch), busy || {})];
    }
    const question = {
      title: `Cancel epoch ${epoch}?`,
      text: "What it has recounted is deleted. No count changes.",
      verb: "Cancel the epoch",
    };
    const toggle = state === "paused" ? "Resume" : "Pause";
    const settling = { "aria-disabled": this.#settling.has(epoch) && "true" };
    const isPausedStaged = state === "paused" && !activated && row.events_done === row.events_total;
    const ended = endedMeasures(this.#baseOf(row), row);
    const preview = () => showPreview(this.#api, this.#times, row, this.#isOvertaken(row), ended);
    return [
      rules,
      button(toggle, () => this.#toggle(epoch, toggle.toLowerCase()), settling),
      (state === "staged" || isPausedStaged) && button("Preview", preview),
      !activated && [
        button("Cancel", () => this.#order(`/v1/epochs/${epoch}/cancel`, { question })),
        button("Activate", () => this.#activate(row), { class: "primary", disabled: Boolean(this.#obstacle(row)) }),
      ],
    ];
  }

  async #toggle(epoch, action) {
    if (this.#settling.has(epoch)) return;
    this.#settling.add(epoch);
    await this.#order(`/v1/epochs/${epoch}/${action}`);
    await sleep(SETTLE_MS);
    this.#settling.delete(epoch);
    this.show({ epochs: this.#epochs });
  }

  /** Someone else may pause or resume it at any time, so the question must hold either way. */
  #activate(row) {
    const { epoch, state, replay_from: from } = row;
    const overtaken = this.#isOvertaken(row);
    const reach = overtaken
      ? `Epoch ${this.#inForce().epoch} is newer and stays in force, so this corrects only the minutes before a newer ` +
        "epoch began."
      : "Open and new windows follow these rules within seconds.";
    const held = state === "paused" ? " While it is paused, that waits." : "";
    const history = from
      ? `Past minutes switch to these rules, and the next invoices carry any difference.${held} `
      : "";
    const question = {
      title: `Activate epoch ${epoch}?`,
      text: `${history}${reach} ${endedMeasures(this.#baseOf(row), row)} Only a further epoch can undo it.`,
      verb: "Activate",
      stakes: (signal, meanwhile) => stakesOf(this.#api, this.#times, row, overtaken, signal, meanwhile),
    };
    const body = overtaken ? { history_only: true } : undefined;
    const explain = ({ message }) => message.includes("history_only") && OVERTAKEN;
    this.#order(`/v1/epochs/${epoch}/activate`, { question, body, explain });
  }

  async #undo(epoch) {
    const later = this.#epochs.filter((each) => each.activated && each.epoch > epoch).length;
    const too = later ? ` That also undoes the ${plural(later, "later epoch")}.` : "";
    const question = {
      title: `Undo epoch ${epoch}?`,
      text:
        `Every minute that it reached gets back the rules, sums and views that it had before.${too} ` +
        "This stages a replay, and no count changes until you activate that.",
      verb: "Stage the undo",
    };
    const body = { undo: epoch, based_on: this.#inForce().epoch, activate: false, note: `Undo of epoch ${epoch}` };
    let from;
    const explain = ({ message }) => void (from = message.match(UNDO_IN_PART)?.[1]);
    await this.#order("/v1/epochs", { question, body, explain, report: () => Boolean(from) });
    if (!from) return;
    const rest = {
      title: `Undo epoch ${epoch} only in part?`,
      text:
        "The raw events of its oldest minutes have expired. So the counts and invoices before " +
        `${this.#times.full(from)} UTC keep its rules, and only later minutes can get their earlier ones back.`,
      verb: "Stage the partial undo",
    };
    this.#order("/v1/epochs", { question: rest, body: { ...body, replay_from: from } });
  }
}
