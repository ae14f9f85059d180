import { badge, byId } from "../shared/dom.js";
import { NONE, bytes, count, duration } from "../shared/format.js";
import { Table, numeric } from "../shared/table.js";
import { stateBadge, toneOf, urgency } from "./overview.js";

/** These figures come from the leader. Without one they are unknown, not zero. */
const ofLeader = (title, field, show) => numeric(title, field, (value, { leader }) => (leader ? show(value) : NONE));

const replicaBadge = ({ node, state }) => badge(`${node} ${state}`, toneOf(state) === "good" ? "" : toneOf(state));

export const partitionTable = () =>
  new Table(byId("partitions"), {
    label: "Partitions",
    key: (row) => String(row.partition),
    words: (row) => `${row.partition} ${row.state} ${row.replicas.map(({ node }) => node).join(" ")}`,
    search: byId("search-partitions"),
    pageSize: 10,
    sortBy: 1,
    empty: "The partitions have not been placed yet.",
    columns: [
      { title: "Partition", value: (row) => row.partition },
      {
        title: "State",
        value: (row) => `${urgency(row.state)} ${row.partition}`,
        show: (_, row) => stateBadge(row.state),
      },
      { title: "Replicas", value: (row) => row.leader ?? "", show: (_, row) => row.replicas.map(replicaBadge) },
      ofLeader("Events/s", "events_per_s", count),
      ofLeader("Lag", "lag_ms", duration),
      ofLeader("Closing lag", "closing_lag_ms", duration),
      ofLeader("Pending", "pending_events", count),
      numeric("Missing copies", "missing_copies"),
      ofLeader("Stored", "file_bytes", bytes),
      ofLeader("Epoch", "epoch", String),
    ],
  });
