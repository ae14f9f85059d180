import { button, byId, fill } from "../shared/dom.js";
import { NONE, bytes, count, duration, sentence, shortPercent } from "../shared/format.js";
import { Table, numeric } from "../shared/table.js";
import { stateBadge, urgency } from "./overview.js";

/** The API's "starting" also covers a node that has run for long, and holds a log that has no leader. */
const stateOf = ({ state }) => (state === "starting" ? "not ready" : state);
const reporting = ({ state }) => !["down", "gone", "stopped", "unknown"].includes(state);
const reported = (title, field, show) => numeric(title, field, (value, row) => (reporting(row) ? show(value) : NONE));
const held = (title, field) => ({ title, kind: "number", value: (row) => row[field].length, show: count });

async function obstaclesTo(api, name) {
  try {
    const { obstacles } = await api.post("/v1/drain-check", { nodes: [name] });
    return obstacles.length ? `This drain can't finish as things stand: ${obstacles.join("; ")}.` : "";
  } catch (error) {
    return sentence(`it is not known whether this drain can finish: ${error.message}`);
  }
}

/** Returns a function that shows the nodes of `/v1/status`. */
export function nodeTable(api, order) {
  const pathOf = (name) => `/v1/nodes/${encodeURIComponent(name)}`;
  /** The last order that was carried out. It is announced until status has shown its effect, and no longer does. */
  let told = null;
  const tell = (done, name, draining) => {
    told = done && { name, draining, wasShown: false };
    fill(byId("nodes-done"), done && (draining ? `Marked ${name} as draining.` : `Took the drain off ${name}.`));
  };
  const review = (node) => {
    const holds = node?.draining === told.draining;
    if (holds ? ["drained", "stopped"].includes(node.state) : told.wasShown || !node) tell(false);
    else told.wasShown ||= holds;
  };
  const undrain = async (name) => tell(await order(`${pathOf(name)}/undrain`), name, false);
  const drain = async (name) => {
    const question = {
      title: `Drain ${name}?`,
      stakes: () => obstaclesTo(api, name),
      text: "Its replicas and files move to other nodes, if there are enough of them. You can undo this.",
      verb: "Drain",
    };
    tell(await order(`${pathOf(name)}/drain`, { question }), name, true);
  };
  const actions = (draining, { name }) =>
    button(draining ? "Undrain" : "Drain", () => (draining ? undrain : drain)(name), { class: "link" });
  const state = (_, row) => [
    stateBadge(stateOf(row)),
    row.draining && !reporting(row) && row.state !== "stopped" && stateBadge("draining"),
    !reporting(row) && row.silent_ms > 0 && duration(row.silent_ms),
    Boolean(row.slow) && `slow ${row.slow}`,
  ];
  const table = new Table(byId("nodes"), {
    label: "Nodes",
    key: (row) => row.name,
    words: (row) => [row.name, stateOf(row), row.machine, row.zone, row.release, ...row.roles].join(" "),
    search: byId("search-nodes"),
    pageSize: 10,
    sortBy: 1,
    empty: "No node has reported.",
    columns: [
      { title: "Node", value: (row) => row.name },
      { title: "State", value: (row) => `${urgency(stateOf(row))} ${row.name}`, show: state },
      { title: "Machine", value: (row) => [row.zone, row.machine].filter(Boolean).join(" / ") },
      { title: "Roles", value: (row) => row.roles.join(", ") },
      { title: "Release", value: (row) => row.release || NONE },
      held("Leads", "leads"),
      held("Follows", "follows"),
      reported("CPU", "cpu", (cpu) => shortPercent(Math.round(cpu * 100) / 100)),
      reported("Memory", "memory_bytes", bytes),
      reported("Disk free", "disk_free_bytes", bytes),
      { title: "Action", value: (row) => row.draining, show: actions },
    ],
  });
  return (nodes) => {
    table.show(nodes);
    if (told) review(nodes.find(({ name }) => name === told.name));
  };
}
