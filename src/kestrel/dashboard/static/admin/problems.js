// What is wrong, in the order of status: causes first. Partitions with the same kind of problem share a line.

import { byId, element, fill } from "../shared/dom.js";
import { count, plural, sentence } from "../shared/format.js";
import { stateBadge } from "./overview.js";

const unfolded = new Set();

export function showProblems({ summary, problems }) {
  const unlisted = summary.problems - problems.length;
  const groups = Map.groupBy(problems, ({ severity, symptom, kind }, index) =>
    kind ? `${severity} ${symptom} ${kind}` : index,
  );
  const lines = [...groups].map(([key, group]) => element("li", {}, stateBadge(group[0].severity), line(key, group)));
  byId("problems-card").hidden = !problems.length;
  fill(byId("problems"), lines, unlisted > 0 && element("li", {}, `And ${count(unlisted)} more.`));
}

/** A cause's advice is never folded away. */
function line(key, group) {
  const [first, ...others] = group;
  if (!others.length) return told(first);
  if (!first.symptom) return element("div", {}, told(first), folded(key, others, `Likewise ${partitions(others)}`));
  return folded(key, group, [element("b", {}, partitions(group)), ", each: ", withCommands(first.kind)]);
}

function partitions(group) {
  const subjects = new Set(group.map(({ subject }) => subject));
  const kinds = Map.groupBy(subjects, (subject) => (subject.includes("stripe") ? "stripe" : "partition"));
  return [...kinds].map(([noun, { length }]) => plural(length, noun)).join(" and ");
}

function folded(key, group, title) {
  const ontoggle = ({ target }) => (target.open ? unfolded.add(key) : unfolded.delete(key));
  return element("details", { open: unfolded.has(key), ontoggle }, element("summary", {}, title), group.map(told));
}

const withCommands = (text) => text.split("`").map((part, index) => (index % 2 ? element("code", {}, part) : part));

function told({ subject, what, action }) {
  const advice = action && element("p", { class: "muted" }, withCommands(sentence(action)));
  return element("div", {}, element("b", {}, subject), ": ", withCommands(what), advice);
}
