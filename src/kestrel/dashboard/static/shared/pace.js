// When to ask again.

export const LANES = 4;
const RETRY_MS = 2000;
const LONGEST_REST_MS = 5000;

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** With jitter, so that the pages of a dead gateway don't all reach the next one together. */
export const backOff = (failures) => sleep(Math.min(100 * 2 ** failures, 2500) * (0.5 + Math.random()));

/** Costly answers are asked for less often. */
export const pauseAfter = (tookMs, leastMs) => Math.max(leastMs, 3 * tookMs);

/** An answer may be slow because it sat out an outage, which is no reason to wait long for the next. */
export const restAfter = (tookMs, leastMs) => Math.max(leastMs, Math.min(pauseAfter(tookMs, 0), LONGEST_REST_MS));

/** Runs `work` on each item, a few at a time, since a browser opens only six connections to a gateway. */
export async function inParallel(items, work) {
  const waiting = [...items];
  const lane = async () => {
    while (waiting.length) await work(waiting.shift());
  };
  await Promise.all(Array.from({ length: LANES }, lane)).finally(() => waiting.splice(0));
}

async function untilVisible() {
  while (document.hidden) {
    await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}

/** Runs `work` at least `leastMs()` apart, while the tab is in view. Returns a way to run it at once. */
export function repeat(leastMs, work, onError) {
  let hurry;
  (async () => {
    for (;;) {
      const hurried = new Promise((resolve) => (hurry = resolve));
      const began = performance.now();
      const pause = await work().then(
        () => restAfter(performance.now() - began, leastMs()),
        (error) => (onError(error), RETRY_MS),
      );
      await Promise.race([sleep(pause), hurried]);
      await untilVisible();
    }
  })();
  return () => hurry();
}

/** Runs `work` at once, and then no more often than every `leastMs`. The last call is never lost. */
export function throttled(leastMs, work) {
  let resting = false;
  let owed = false;
  return function run() {
    owed = resting;
    if (resting) return;
    resting = true;
    const began = performance.now();
    setTimeout(async () => {
      await sleep(pauseAfter(performance.now() - began, leastMs));
      resting = false;
      if (owed) run();
    });
    work();
  };
}
