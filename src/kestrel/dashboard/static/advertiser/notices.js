// Finds the operators' notices that explain an invoice's adjustments.

import { EMPTY_SUM, isAdded } from "./types.js";

const UNSURE = "(Perhaps about other campaigns or times.)";
const NEVER = "9999";

const inMs = ({ from, to }) => ({ from: Date.parse(from), to: Date.parse(to) });

/**
 * Gives `changed(campaign, from, to)` for one of the epoch notes' `replays`: whether it changed that campaign in those
 * minutes, or any campaign if that is null. The answer is null where it was not kept.
 */
export function changedBy(replay) {
  if (!replay) return () => null;
  const { changed, complete, minutes, rough } = replay.campaigns;
  const [names, rangesOf] = [new Set(changed), new Map(Object.entries(minutes))];
  const touching = (ranges, from, to) => ranges.map(inMs).filter((range) => range.from < to && from < range.to);
  const inCampaign = (campaign, from, to) => {
    if (!names.has(campaign)) return complete ? false : null;
    const ranges = touching(rangesOf.get(campaign) ?? [replay], from, to);
    if (!ranges.length) return false;
    return (rangesOf.has(campaign) && !rough) || ranges.some((range) => from <= range.from && range.to <= to) || null;
  };
  return (campaign, from, to) => {
    if (!touching([replay], from, to).length) return false;
    if (campaign != null) return inCampaign(campaign, from, to);
    let found = complete ? false : null;
    for (const name of changed) {
      const own = inCampaign(name, from, to);
      if (own) return true;
      if (own === null) found = null;
    }
    return found;
  };
}

/** The parts of an invoice's `basis` that lie in a period. Times in answers sort as text. */
const basisOf = (invoice, { from, to }) => invoice.basis.filter((part) => from <= part.from && part.to <= to);

/** Whether the epoch reached some minute after the one billing, and by the other. */
function cameBetween(epoch, replay, before, after) {
  const overlap = (...spans) => spans.every(({ from }) => spans.every(({ to }) => from < to));
  const reached = (old, part) => (replay ? overlap(old, part, replay) : part.epoch === epoch && overlap(old, part));
  return before.some((old) => old.epoch < epoch && after.some((part) => epoch <= part.epoch && reached(old, part)));
}

/** Whether all that a replay moved were sums, none of which has a price in these lines. */
function movedOnlyFreeSums({ before, after } = {}, lines = []) {
  if (!before || !after || before.impressions !== after.impressions || before.clicks !== after.clicks) return false;
  const [old, now] = [before, after].map(({ types = {} }) => new Map(Object.entries(types)));
  const moved = (figure, none) =>
    [...old.keys(), ...now.keys()].filter(
      (type) => (old.get(type)?.[figure] ?? none) !== (now.get(type)?.[figure] ?? none),
    );
  const hasPrice = (type) => lines.some(({ prices }) => Number(prices?.[type]?.of_sum));
  const sums = moved("sum", EMPTY_SUM);
  return sums.length > 0 && !sums.some(hasPrice) && !moved("count", 0).some(isAdded);
}

/**
 * Resolves to a map from each adjustment for new rules to the notices of those rules. `earlier` holds the ids of
 * the invoices that were issued before this one, newest first, and `read(id)` gives one.
 */
export async function noticesFor({ api, advertiser }, invoice, earlier, read) {
  const byRules = invoice.adjustments.filter(({ causes }) => causes?.includes("epoch"));
  const periods = new Map(byRules.map((line) => [line.invoice, line]));
  const found = new Map();
  if (!periods.size) return found;
  const { notes, replays, replayed_from } = await api.get("/v1/epoch-notes", { advertiser, campaigns: true });
  const epochs = Object.keys(notes).map(Number);
  // Of a replay that is no longer listed, only the start is known.
  const spanOf = (epoch) => replays[epoch] ?? (replayed_from[epoch] && { from: replayed_from[epoch], to: NEVER });
  for (const id of earlier) {
    if (!epochs.length || found.size === periods.size) break;
    const last = await read(id);
    for (const [corrected, period] of periods) {
      const [before, after] = [basisOf(last, period), basisOf(invoice, period)];
      if (found.has(corrected) || !before.length) continue;
      const between = epochs.filter((epoch) => cameBetween(epoch, spanOf(epoch), before, after));
      found.set(corrected, between);
    }
  }
  const changed = new Map(epochs.map((epoch) => [epoch, changedBy(replays[epoch])]));
  const quotes = ({ invoice, campaign, from, to, lines }) =>
    (found.get(invoice) ?? []).flatMap((epoch) => {
      if (movedOnlyFreeSums(replays[epoch], lines)) return [];
      const did = changed.get(epoch)(campaign, Date.parse(from), Date.parse(to));
      return did === false ? [] : did ? notes[epoch] : `${notes[epoch]} ${UNSURE}`;
    });
  return new Map(byRules.map((line) => [line, [...new Set(quotes(line))]]));
}
