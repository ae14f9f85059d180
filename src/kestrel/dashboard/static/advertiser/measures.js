// The five figures that the page shows, each worked out from four counts and a price.

import { compact, count, percent, plural, shortPercent } from "../shared/format.js";

export const clickRate = ({ impressions, clicks }) => (impressions ? clicks / impressions : null);

export function measuresFor(account) {
  const noRates = () => (account.rates === null ? "no rates are set" : "waiting for the rates");
  const estimate = (row) =>
    row && account.omittedCurrencies(row.since, row.until).length
      ? `an estimate, of the traffic priced in ${account.currency} only`
      : "an estimate; invoices are final";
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
      value: (row) => row.invalid_impressions + row.invalid_clicks,
      note: (row) => (row?.invalid_clicks ? `not billed; ${plural(row.invalid_clicks, "click")}` : "not billed"),
    },
    {
      id: "spend",
      title: "Est. spend",
      show: (amount) => account.money(amount),
      tick: (amount) => account.shortMoney(amount),
      value: (row) => row.spend,
      note: (row) => (account.rates ? estimate(row) : noRates()),
    },
  ];
}
