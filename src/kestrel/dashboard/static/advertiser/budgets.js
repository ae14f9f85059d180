// Each budget, what is left of it, and when it ran out.

import { byId, fill, foreign } from "../shared/dom.js";
import { billed, sentence } from "../shared/format.js";
import { repeat } from "../shared/pace.js";
import { Table, numeric } from "../shared/table.js";
import { plainly } from "./errors.js";

/** A reading goes through all the counts of a total budget, so it is no more frequent than a live page needs. */
const POLL_MS = 3000;
const OVERDUE_MS = 5000;
/** Looking for a first budget takes no request. */
const LOOK_MS = 500;
export const KINDS = { day: "Daily", total: "Total" };

/** Null stands for the advertiser's own budgets. */
export const ownerColumn = {
  title: "Campaign",
  kind: "name",
  value: (row) => row.campaign ?? "",
  show: (name) => (name ? foreign(name) : "All campaigns together"),
};

export function followBudgets(account) {
  const { api, advertiser, times } = account;
  const money = (amount, { currency }) => billed(amount, currency);
  /** `shared` is the state of the advertiser's own budgets, which stop every campaign. */
  const stateOf = ({ left, spent_at, state, shared }) => {
    if (!Number(left)) return spent_at ? `Ran out ${times.full(spent_at)}` : "Ran out";
    if (state === "spent") return "Stopped by its other budget";
    if (shared === "spent") return "Stopped by the budget of all campaigns";
    return state === "unknown" || shared === "unknown" ? "Unknown: less may be left" : "Open";
  };
  const table = new Table(byId("budgets"), {
    label: "Budgets",
    key: (row) => `${row.kind} ${row.campaign ?? ""}`,
    columns: [
      ownerColumn,
      { title: "Budget", kind: "words", value: (row) => KINDS[row.kind] },
      numeric("Limit", "limit", money),
      numeric("Left", "left", money),
      numeric("Billed today", "billed", money),
      { title: "State", kind: "words", value: stateOf },
    ],
  });
  const isDue = () => account.hasBudgets && !byId("traffic").hidden;
  const read = async () => {
    if (!isDue()) return;
    const path = `/v1/advertisers/${encodeURIComponent(advertiser)}/budgets`;
    const overdue = setTimeout(() => warn("budgets are slow to read"), OVERDUE_MS - POLL_MS);
    const { currency, budgets } = await api.get(path).finally(() => clearTimeout(overdue));
    const shared = budgets.find(({ campaign }) => campaign === null)?.state;
    const rowsOf = (own) =>
      Object.entries(own.budgets).map(([kind, each]) => ({ ...own, ...each, kind, currency, shared }));
    table.show(budgets.flatMap(rowsOf));
    fill(byId("budgets-error"));
    byId("budgets-card").hidden = !budgets.length;
  };
  const warn = (why) => {
    fill(byId("budgets-error"), sentence(why), " Less may be left than is shown.");
    byId("budgets-card").hidden = false;
  };
  const fail = (error) => warn(`budgets can't be read: ${plainly(error)}`);
  repeat(() => (isDue() ? POLL_MS : LOOK_MS), read, fail);
}
