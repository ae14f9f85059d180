import { badge, byId } from "../shared/dom.js";
import { NONE, bytes, count, duration } from "../shared/format.js";
import { Table, numeric } from "../shared/table.js";
import { stateBadge, toneOf, urgency } from "./overview.js";

/** These figures come from the leader. Without one they are unknown, not zero. */
const ofLeader = (title, field, show) => numeric(title, field, (value, { leader }) => (leader ? show(value) : NONE));

const replicaBadge = ({ node, state }) => badge(`${node} ${state}`, toneOf(state) === "good" ? "" : toneOf(state));

const stripesOf = ({ stripes = [], retiring = [] }) => [...stripes, ...retiring];

const troubledStripes = (row) =>
  stripesOf(row)
    .filter(({ state }) => ["bad", "warn"].includes(toneOf(state)))
    .map(({ stripe, state }) => badge(`stripe ${stripe} ${state}`, toneOf(state)));

/** A partition with a dead stripe has only stale answers, though the API calls it "degraded". */
const stateOf = (row) =>
  row.state === "degraded" && row.stripes?.some(({ state }) => state === "unavailable") ? "stripe down" : row.state;

const nodesOf = ({ replicas }) => replicas.map(({ node }) => node).join(" ");

const stateColumn = (id) => ({
  title: "State",
  value: (row) => `${urgency(stateOf(row))} ${row[id]}`,
  show: (_, row) => stateBadge(stateOf(row)),
});
const replicasColumn = {
  title: "Replicas",
  value: (row) => row.leader ?? "",
  show: (_, row) => [...row.replicas.map(replicaBadge), ...troubledStripes(row)],
};

/** Returns a function that shows the partitions of `/v1/status`, and the stripes of those that are spread. */
export function partitionTables() {
  const [partitions, stripes] = [partitionTable(), stripeTable()];
  return (rows) => {
    const ofAll = rows.flatMap((row) => stripesOf(row).map((each) => ({ ...each, partition: row.partition })));
    partitions.show(rows);
    stripes.show(ofAll);
    byId("spread").hidden = byId("stripes").hidden = !ofAll.length;
  };
}

const stripeTable = () =>
  new Table(byId("stripes"), {
    label: "Stripes",
    key: (row) => String(row.stripe),
    words: (row) => `${row.partition} ${row.stripe} ${row.state} ${nodesOf(row)}`,
    search: byId("search-partitions"),
    pageSize: 10,
    sortBy: 2,
    columns: [
      { title: "Stripe", value: (row) => row.stripe },
      { title: "Partition", value: (row) => row.partition },
      stateColumn("stripe"),
      replicasColumn,
      ofLeader("Events/s", "events_per_s", count),
    ],
  });

const partitionTable = () =>
  new Table(byId("partitions"), {
    label: "Partitions",
    key: (row) => String(row.partition),
    words: (row) => `${row.partition} ${stateOf(row)} ${nodesOf(row)}`,
    search: byId("search-partitions"),
    pageSize: 10,
    sortBy: 1,
    empty: "The partitions have not been placed yet.",
    columns: [
      { title: "Partition", value: (row) => row.partition },
      stateColumn("partition"),
      replicasColumn,
      ofLeader("Events/s", "events_per_s", count),
      ofLeader("Lag", "lag_ms", duration),
      ofLeader("Closing lag", "closing_lag_ms", duration),
      ofLeader("Pending", "pending_events", count),
      numeric("Missing copies", "missing_copies"),
      ofLeader("Stored", "file_bytes", bytes),
      ofLeader("Epoch", "epoch", String),
      numeric("Logs", "logs"),
    ],
  });
