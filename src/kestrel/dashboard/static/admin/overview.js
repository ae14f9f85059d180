// The cluster at a glance: its totals, and what it is busy with.

import { badge, byId, element, fill } from "../shared/dom.js";
import { NONE, count, duration, plural } from "../shared/format.js";

const TONES = {
  good: ["healthy", "up", "active", "leader", "standby", "follower"],
  warn: ["degraded", "warning", "forming", "not ready", "draining", "joining", "unknown", "paused", "staged"],
  bad: ["unavailable", "stripe down", "critical", "down", "gone", "failed"],
};
const WORK_LISTED = 6;

export const toneOf = (state) => Object.keys(TONES).find((tone) => TONES[tone].includes(state)) ?? "";
export const stateBadge = (state) => badge(state, toneOf(state));

/** For sorting: the worst first. */
export const urgency = (state) => ["bad", "warn", "", "good"].indexOf(toneOf(state));

export function showOverview({ state, summary, coordinator, background, partitions: rows }, times) {
  const { nodes, nodes_up, nodes_stopped, partitions, partitions_available: served, missing_copies } = summary;
  const tile = (title, value, note, tone) =>
    element(
      "div",
      {},
      element("span", {}, title),
      element("strong", { class: tone }, value),
      element("small", {}, note),
    );
  const led = rows.some(({ leader }) => leader);
  const exact = summary.exact_until
    ? `exact before ${times.minute(summary.exact_until)} UTC`
    : led && "of the partitions that report";
  const missing = nodes_up + nodes_stopped < nodes;
  const pending = led && `with resends; ${count(summary.pending_events)} pending`;
  fill(
    byId("summary"),
    tile("Cluster", ...verdict(state, served, coordinator)),
    tile("Nodes up", share(nodes_up, nodes), `on ${plural(summary.machines, "machine")}`, missing && "warn"),
    tile("Partitions", share(served, partitions), "available", served < partitions && "bad"),
    tile("Events received a second", led ? count(summary.events_per_s) : NONE, pending),
    tile("Highest lag", led ? duration(summary.lag_ms) : NONE, exact),
    tile("Missing copies", count(missing_copies), "of logs and files", missing_copies > 0 && "warn"),
  );

  const work = background.slice(0, WORK_LISTED).map(({ partition, what }) => `partition ${partition} (${what})`);
  const more = background.length > WORK_LISTED ? ` and ${count(background.length - WORK_LISTED)} more` : "";
  fill(byId("background"), `Background work: ${work.join(", ") || "none"}${more}.`);
}

/** The state is only "degraded" while no partition is known to be down, even if none is known to be up. */
function verdict(state, served, coordinator) {
  if (state === "degraded" && !served) return ["unreachable", "no partition is known to work", "bad"];
  return [state, coordinator ? `coordinated by ${coordinator}` : "no coordinator", toneOf(state)];
}

const share = (part, whole) => `${count(part)} / ${count(whole)}`;
