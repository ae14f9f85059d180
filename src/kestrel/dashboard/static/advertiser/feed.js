// Keeps answers coming for one range: a stream for minutes, and repeated snapshots for hours and days.

import { Problem } from "../shared/api.js";
import { backOff, pauseAfter, sleep } from "../shared/pace.js";
import { LABELS_ONLY, Parts, inOnePiece } from "./parts.js";
import { STEP_MS, roundDown, startOfDay } from "./ranges.js";

const POLL_MS = 1500;
const STALE_PATIENCE_MS = 5000;
const REFUSED_MS = 15_000;
const EXPIRED = 410;

/** The page holds this many campaigns at a time. The server adds up the rest, and pages and searches them. */
export const TOP = 200;

/** Calls `onAnswer(answer, {whole, dueMs})` and `onError(error)` until `signal` aborts, or the cursor is refused. */
export async function follow(account, range, campaign, signal, { onAnswer, onError }) {
  const source = range.step === "minute" ? minutes : rollUps;
  for (let failures = 0; ; await backOff(failures)) {
    try {
      let freshAt = performance.now();
      for await (const [answer, manner] of source(
        account,
        range,
        campaign == null ? { top: TOP } : { campaign },
        signal,
      )) {
        signal.throwIfAborted();
        failures = 0;
        if (account.cursor.advance(answer.cursor)) onAnswer(answer, manner);
        else if (manner.whole) break;
        if (!answer.stale) freshAt = performance.now();
        if (performance.now() - freshAt > STALE_PATIENCE_MS) {
          // This gateway may be the one that is cut off from the leader.
          account.api.leave(account.api.gateway);
          break;
        }
      }
    } catch (error) {
      if (signal.aborted) return;
      onError(error);
      if (error.cursorRefused) return;
      failures++;
      // Such as an answer that is too large. Finding that out may have cost the cluster much.
      if (!error.passing && error.status !== EXPIRED) await sleep(REFUSED_MS);
    }
  }
}

async function* minutes(account, range, scope, signal) {
  const { api, advertiser, cursor } = account;
  const query = { advertiser, after: cursor.after, delta: true, advice: true, ...scope };
  const provisional = new Map();
  let whole = true;
  let unpriced = null;
  for await (const answer of api.stream("/v1/counts/stream", query, signal)) {
    for (const window of answer.windows) {
      if (window.delta) window.campaigns = { ...provisional.get(window.start), ...window.campaigns };
      if (window.kind === "exact") provisional.delete(window.start);
      else provisional.set(window.start, window.campaigns);
    }
    // Such windows need further reads, for which a stream can't wait.
    if (answer.windows.some((window) => account.pricedApartIn(window).length)) {
      unpriced = answer;
      break;
    }
    yield [answer, { whole, dueMs: 0 }];
    whole = false;
  }
  if (unpriced) yield* rollUps(account, range, scope, signal, unpriced);
}

/** Each answer holds the whole range. Adding a fresh end to an older start could show half of a replay. */
async function* rollUps(account, range, scope, signal, recent = null) {
  const { api, advertiser, cursor, times } = account;
  const parts = new Parts(account, scope.campaign);
  const read = (query) => api.get("/v1/counts", { advertiser, after: cursor.after, ...scope, ...query }, { signal });
  // A minute that never expires gives the cluster's time and floor, so the browser's clock plays no part.
  let answer = recent ?? (await read({ from: "2200-01-01T00:00:00Z", to: "2200-01-01T00:01:00Z", ...LABELS_ONLY }));
  let tookBefore = Infinity;
  for (;;) {
    const began = performance.now();
    const bounds = (range.days ? exactly : around)(range, Date.parse(answer.as_of), Date.parse(answer.floor), times);
    let answeredAt;
    await inOnePiece(async () => {
      answer = await read({ ...bounds, step: range.step, tz: times.zone });
      answeredAt = performance.now();
      await parts.divide(answer, signal);
      await parts.setApart(answer, range.step, signal);
    });
    if (answer.age_ms != null) answer.age_ms += performance.now() - answeredAt;
    const took = performance.now() - began;
    // One slow answer is a failover, not the range's cost, and must not put off the next read or the banner.
    const cost = Math.min(took, tookBefore);
    if (!answer.stale) tookBefore = took;
    const pause = pauseAfter(cost, POLL_MS);
    yield [answer, { whole: true, dueMs: pause + cost }];
    await sleep(pause);
  }
}

/** One ranking of the campaigns between `from` and `to`, as an answer with a single window. */
export async function readRanking({ api, advertiser, cursor }, { from, to, top, offset, search }, parts, signal) {
  const query = { advertiser, from, to, step: "total", top, offset, search: search || null, after: cursor.after };
  return inOnePiece(async () => {
    const answer = await api.get("/v1/counts", query, { signal });
    await parts.divide(answer, signal);
    return answer;
  });
}

/** The bounds of a range of calendar days, less what has expired or is far ahead. */
function exactly({ days }, now, floor, times) {
  const [start, end] = days(roundDown(times.wall(now), "day")).map((day) => startOfDay(times, day));
  const from = Math.max(start, floor + STEP_MS.minute);
  if (end <= from) throw new Problem({ status: EXPIRED, detail: "these dates have expired" });
  if (start > now) throw new Problem({ status: 422, detail: "these dates have not begun yet" });
  return { from, to: Math.min(end, roundDown(now, "day") + 3 * STEP_MS.day) };
}

/** Overshoots at both ends, and leaves the zone's calendar to the server. The ledger drops the clipped windows. */
function around({ step, windows }, now, floor) {
  const hour = roundDown(now, "hour");
  const from = Math.max(hour - windows * STEP_MS[step] - STEP_MS.hour, floor + STEP_MS.minute);
  return { from, to: hour + STEP_MS[step] + 3 * STEP_MS.hour };
}
