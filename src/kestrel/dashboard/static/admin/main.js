// Starts the operators' page, and keeps each part of it up to date.

import { byId, fill } from "../shared/dom.js";
import { count, sentence, timesIn } from "../shared/format.js";
import { Freshness, now } from "../shared/freshness.js";
import { repeat, restAfter } from "../shared/pace.js";
import { signIn } from "../shared/session.js";
import { Breakdown } from "./breakdown.js";
import { plainly } from "./errors.js";
import { Live } from "./live.js";
import { nodeTable } from "./nodes.js";
import { ordersThrough } from "./orders.js";
import { showOverview } from "./overview.js";
import { partitionTables } from "./partitions.js";
import { showProblems } from "./problems.js";
import { Refusals } from "./refusals.js";
import { Replays } from "./replays.js";
import { Traffic } from "./traffic.js";

const POLL_MS = 2000;
/** For the answers that grow with the cluster: every node's status, and the refusals of many gateways. */
const WIDE_POLL_MS = 5000;

const { api, isAdmin } = await signIn((api, { kind }) => {
  if (kind === "admin" || kind === "analyst") return { api, isAdmin: kind === "admin" };
  throw new Error(`this page needs an admin's token or an analyst's, and this one's kind is ${kind}`);
});
byId("nodes-card").hidden = byId("refusals-card").hidden = !isAdmin;
const times = timesIn("UTC");
const freshness = new Freshness(times);
const order = ordersThrough(api, () => (hurryStatus(), hurryReplays()));
const showPartitions = partitionTables();
const showNodes = nodeTable(api, order);
const replays = new Replays(api, order, times, () => Date.now() + clockOffset);
const refusals = new Refusals(times);
const searchNodes = byId("search-nodes");
const allNodes = byId("all-nodes");
let listAll = false;
/** How far the cluster's clock is ahead of the browser's. */
let clockOffset = 0;

const clock = async () => Date.parse((await api.get("/v1/status")).time);
const breakdown = new Breakdown(api, times, clock);
new Live(api, times);
new Traffic(api, times, clock, (advertiser, minutes) => breakdown.of(advertiser, minutes));

async function readStatus() {
  const at = now();
  const status = await api.get("/v1/status", { nodes: listAll ? "all" : null });
  const took = performance.now() - at.steady;
  clockOffset = Date.parse(status.time) - Date.now();
  fill(byId("level"), `The cluster is at level ${status.level}.`);
  showOverview(status, times);
  showProblems(status);
  showPartitions(status.partitions);
  showNodes(status.nodes);
  const unlisted = status.nodes.length < status.summary.nodes;
  const listed = `The ${count(status.nodes.length)} that most need attention, of ${count(status.summary.nodes)}`;
  fill(byId("nodes-note"), unlisted && listed);
  allNodes.hidden = !unlisted;
  freshness.heard({ asOf: status.time, ageMs: 0, stale: false, dueMs: restAfter(took, statusMs()) + took, at });
}

const statusMs = () => (listAll ? WIDE_POLL_MS : POLL_MS);

/** A part that can't be read keeps what it showed, and says so. */
function watch(name, path, leastMs, part) {
  const warning = byId(`${name}-error`);
  const read = async () => (part.show(await api.get(path)), fill(warning));
  return repeat(
    () => leastMs,
    read,
    (error) => fill(warning, sentence(`not up to date: ${plainly(error)}`)),
  );
}

const hurryStatus = repeat(statusMs, readStatus, (error) => freshness.failed(error));
const hurryReplays = watch("replays", "/v1/epochs", POLL_MS, replays);
if (isAdmin) watch("refusals", "/v1/refusals", WIDE_POLL_MS, refusals);

function showAllNodes() {
  if (allNodes.hidden || listAll) return;
  listAll = true;
  hurryStatus();
}

allNodes.onclick = showAllNodes;
searchNodes.addEventListener("input", showAllNodes);
