// Each budget, what is left of it, and when it ran out.

import { byId, fill, foreign } from "../shared/dom.js";
import { billed, sentence } from "../shared/format.js";
import { repeat } from "../shared/pace.js";
import { Table, numeric } from "../shared/table.js";
import { plainly } from "./errors.js";

const POLL_MS = 10_000;
/** Looking for a first budget takes no request. */
const LOOK_MS = 500;
const KINDS = { day: "Daily", total: "Total" };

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
  const stateOf = ({ left, spent_at, state }) => {
    if (!Number(left)) return spent_at ? `Ran out ${times.full(spent_at)}` : "Ran out";
    return { open: "Open", spent: "Stopped by its other budget", unknown: "Unknown: less may be left" }[state];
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
    const { currency, budgets } = await api.get(path);
    const rowsOf = (own) => Object.entries(own.budgets).map(([kind, each]) => ({ ...own, ...each, kind, currency }));
    table.show(budgets.flatMap(rowsOf));
    fill(byId("budgets-error"));
    byId("budgets-card").hidden = !budgets.length;
  };
  const fail = (error) => {
    fill(byId("budgets-error"), sentence(`budgets can't be read: ${plainly(error)}`), " Less may be left than is shown.");
    byId("budgets-card").hidden = false;
  };
  repeat(() => (isDue() ? POLL_MS : LOOK_MS), read, fail);
}
