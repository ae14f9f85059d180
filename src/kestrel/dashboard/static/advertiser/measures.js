// The five figures that the page shows, each worked out from a row's counts and prices.

import { NONE, compact, count, moneyIn, percent, plural, shortPercent } from "../shared/format.js";
import { roughly, textOf } from "./amounts.js";

export const clickRate = ({ impressions, clicks }) => (impressions ? clicks / impressions : null);

export function measuresFor(account) {
  const noRates = () => {
    if (!account.mayReadRates) return "this token can't read prices";
    if (account.rates !== null) return "waiting for the rates";
    return account.pricedFrom ? `rates begin on ${account.times.full(account.pricedFrom)}` : "no rates are set";
  };
  const formats = {};
  /** Rounds as invoices do. */
  const money = ([currency, amount]) => {
    const digits = account.digitsIn(currency);
    const style = { roundingMode: "halfEven", minimumFractionDigits: digits, maximumFractionDigits: digits };
    return (formats[`${currency} ${digits}`] ??= moneyIn(currency, style))(textOf(amount));
  };
  /** One for each currency in which something was spent. They are never added. */
  const amounts = ({ spend, otherSpend = {} }) => {
    if (spend == null) return [NONE];
    const spent = Object.entries({ [account.currency]: spend, ...otherSpend }).filter(([, amount]) => amount);
    return (spent.length ? spent : [[account.currency, 0n]]).map(money);
  };
  const unvalued = ({ missing }) => `${plural(missing, "event")} without a value`;
  const estimate = (row) => {
    const further = row ? amounts(row).slice(1) : [];
    const note = further.length ? `and ${further.join(" and ")}; estimates` : "an estimate; invoices are final";
    return [account.hasBudgets && "before budgets", note, row?.missing && unvalued(row)].filter(Boolean).join("; ");
  };
  const counted = { show: count, tick: compact, whole: true };
  return [
    { id: "impressions", title: "Impressions", ...counted, value: (row) => row.impressions, note: () => "billable" },
    { id: "clicks", title: "Clicks", ...counted, value: (row) => row.clicks, note: () => "billable" },
    {
      id: "rate",
      title: "Click rate",
      show: percent,
      tick: shortPercent,
      value: clickRate,
      note: () => "clicks per impression",
    },
    {
      id: "filtered",
      title: "Filtered",
      ...counted,
      value: (row) => [...row.byType.values()].reduce((sum, { invalid }) => sum + invalid, 0),
      note: (row) => (row?.invalid_clicks ? `not billed; ${plural(row.invalid_clicks, "click")}` : "not billed"),
    },
    {
      id: "spend",
      title: "Est. spend",
      show: (_, row) => amounts(row).join(" + ") + (row.missing ? ` (${unvalued(row)})` : ""),
      headline: (_, row) => amounts(row)[0],
      tick: (amount) => account.shortMoney(amount),
      value: (row) => roughly(row.spend),
      note: (row) => (account.rates ? estimate(row) : noRates()),
    },
  ];
}
