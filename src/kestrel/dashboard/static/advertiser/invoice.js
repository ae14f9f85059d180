// One invoice: on screen, on paper and as CSV.

import { byId, element, fact, fill, foreign } from "../shared/dom.js";
import { billed, count, digitsOf, moneyIn, signed } from "../shared/format.js";
import { Table, numeric } from "../shared/table.js";
import { pricesOf, typeChanges, typeCsvColumns, typeTableColumns, typesOfLine } from "./billed.js";
import { KINDS, ownerColumn } from "./budgets.js";
import { daysOf, decimal, localTime, saveCsv } from "./csv.js";

const CAUSES = { amendment: "late events", epoch: "new rules", rates: "new prices" };
const COLUMNS = [
  ...["invoice", "advertiser", "row", "campaign", "local_start", "local_end", "time_zone", "impressions", "clicks"],
  ...["cpm", "cpc", "amount", "currency", "corrects_invoice", "because_of", "notice"],
];

const causesOf = ({ causes = [] }) => causes.map((cause) => CAUSES[cause]).join(", ");
const whyOver = ({ invoice, causes }) => {
  if (!invoice) return "a budget was spent";
  return causes.map((cause) => (cause === "rates" ? "new prices or budgets" : CAUSES[cause])).join(", ") || "rounding";
};
/** With the sign that they have in the total. */
const creditsOf = ({ credits = [] }) =>
  credits.map(({ amount, ...each }) => ({ ...each, amount: amount.startsWith("-") ? amount.slice(1) : `-${amount}` }));
const noticesOf = ({ notices }, line) => notices?.get(line) ?? [];
const unread = ({ notices }, line) => !notices && line.causes?.includes("epoch") && "The notices could not be read.";

/** The lines of an invoice from before rates had dates carry no prices. Traffic before the first rates is free. */
const priceOf = ({ rates }, line, name) =>
  line.unpriced ? "0" : (line[name] ?? rates.campaigns[line.campaign]?.[name] ?? rates[name]);

const inWords = (title, rows, value) => (rows.some(value) ? [{ title, kind: "words", value }] : []);

export const isCredit = ({ total }) => Number(total) < 0;

export const period = (times, { from, to }) =>
  from === to ? "Adjustments only" : `${times.full(from)} – ${times.full(to)}`;

/** When a price or a limit held, if that was only a part of the period. */
const datesIn = (times) => (each) => (each.dates ?? []).map((range) => period(times, range)).join(", ");

/** The budgets that an entry of overdelivery was under. */
const budgetsIn = (times, money) => (entry) => {
  const named = (budget) => `${KINDS[budget.kind]} budget of ${money(budget.limit)}`;
  const dated = (budget) => named(budget) + (budget.dates ? ` (${datesIn(times)(budget)})` : "");
  return (entry.budgets ?? []).map(dated).join("; ");
};

/** Exact, in minor units. All amounts of an invoice have the digits of its total. */
function subtotal({ total }, rows) {
  const digits = digitsOf(total);
  const sum = rows.reduce((sum, { amount }) => sum + BigInt(amount.replace(".", "")), 0n);
  const text = String(sum < 0n ? -sum : sum).padStart(digits + 1, "0");
  return (sum < 0n ? "-" : "") + (digits ? `${text.slice(0, -digits)}.${text.slice(-digits)}` : text);
}

/** `invoice.notices` is what `noticesFor` gave, or null. With `whole`, the tables have every row on one page. */
export function showInvoice(invoice, times, whole) {
  const { lines, adjustments, currency } = invoice;
  const money = (amount) => billed(amount, currency);
  const [datesOf, budgetsOf] = [datesIn(times), budgetsIn(times, money)];
  const price = moneyIn(currency, { maximumFractionDigits: 12 });
  const priced = (title, name) => ({ title, kind: "number", value: (row) => priceOf(invoice, row, name), show: price });
  const others = (invoice.other_currencies ?? []).map(({ id, currency, total }) =>
    fact(`Adjustments in ${currency}`, `${billed(total, currency)}, on invoice ${id}`),
  );
  const total = element("strong", { id: "invoice-total" }, money(invoice.total));
  fill(byId("invoice-title"), `Invoice ${invoice.id}`);
  fill(
    byId("invoice-facts"),
    isCredit(invoice) ? fact("Total: a credit to you", total) : fact("Total", total),
    fact("Advertiser", foreign(invoice.advertiser)),
    fact(`Period (${times.zone})`, period(times, invoice)),
    fact("Issued", times.full(invoice.issued_at)),
    ...others,
    ...(invoice.incomplete ?? []).map((range) => fact("Records lost", `May be too low: ${period(times, range)}`)),
    ...(invoice.recountable === false ? [fact("Raw records", "Expired before issue, so it can't be recounted")] : []),
  );
  fill(byId("lines-subtotal"), `Subtotal of lines: ${money(subtotal(invoice, lines))}`);
  fill(byId("adjustments-subtotal"), `Subtotal of adjustments: ${money(subtotal(invoice, adjustments))}`);

  const campaign = { title: "Campaign", kind: "name", value: (line) => line.campaign, show: foreign };
  const figures = (show) => [
    numeric("Impressions", "impressions", show),
    numeric("Clicks", "clicks", show),
    numeric("Amount", "amount", money),
  ];
  const corrected = (_, line) => [element("div", {}, line.invoice), element("small", {}, period(times, line))];
  const quoted = (notice) => element("div", { class: "muted" }, "“", foreign(notice), "”");
  const explained = (causes, line) => [
    causes,
    noticesOf(invoice, line).map(quoted),
    unread(invoice, line) && element("div", { class: "muted" }, unread(invoice, line)),
  ];
  const paging = whole ? { pageSize: Number.MAX_SAFE_INTEGER } : {};
  new Table(byId("invoice-lines"), {
    ...paging,
    label: "Lines",
    key: (line) => `${line.cpm} ${line.cpc} ${JSON.stringify(line.prices)} ${line.campaign}`,
    sortBy: 3,
    empty: "There was no billable traffic in this period.",
    columns: [
      campaign,
      ...figures(count),
      priced("Per 1,000 impressions", "cpm"),
      priced("Per click", "cpc"),
      ...inWords("At these prices", lines, datesOf),
    ],
  }).show(lines);
  const types = lines.flatMap(typesOfLine).map((row, place) => ({ ...row, place }));
  byId("invoice-by-type").hidden = !types.length;
  new Table(byId("invoice-types"), {
    ...paging,
    label: "By type",
    key: (row) => String(row.place),
    columns: typeTableColumns(price),
  }).show(types);
  new Table(byId("invoice-adjustments"), {
    ...paging,
    label: "Adjustments",
    key: (line) => `${line.invoice} ${line.campaign}`,
    empty: others.length ? "They are on the other invoices that are named above." : "No earlier period had changed.",
    columns: [
      campaign,
      { title: "Corrects invoice", kind: "words", value: (line) => line.from, show: corrected },
      ...figures(signed),
      ...inWords("By type", adjustments, typeChanges),
      { title: "Because of", kind: "words", value: causesOf, show: explained },
      ...inWords("Prices now", adjustments, (each) => pricesOf(each, datesOf)),
    ],
  }).show(adjustments);

  const [overdelivery, credits] = [invoice.overdelivery ?? [], creditsOf(invoice)];
  [byId("invoice-over").hidden, byId("invoice-credited").hidden] = [!overdelivery.length, !credits.length];
  fill(byId("overdelivery-subtotal"), `Subtotal of overdelivery: ${money(subtotal(invoice, overdelivery))}`);
  fill(byId("credits-subtotal"), `Subtotal of credits and charges: ${money(subtotal(invoice, credits))}`);
  const whichPeriod = (from, each) => (each.invoice ? corrected(from, each) : "This one");
  new Table(byId("invoice-overdelivery"), {
    ...paging,
    label: "Overdelivery",
    key: (each) => `${each.invoice} ${each.campaign ?? ""}`,
    columns: [
      ownerColumn,
      { title: "Period", kind: "words", value: (each) => each.from ?? invoice.from, show: whichPeriod },
      numeric("Amount", "amount", money),
      { title: "Because", kind: "words", value: whyOver },
      ...inWords("Budget", overdelivery, budgetsOf),
    ],
  }).show(overdelivery);
  new Table(byId("invoice-credits"), {
    ...paging,
    label: "Credits and charges",
    key: (each) => each.id,
    columns: [
      { title: "Reference", kind: "name", value: (each) => each.id, show: foreign },
      numeric("Amount", "amount", money),
      { title: "Notice", kind: "words", value: (each) => each.notice, show: foreign },
    ],
  }).show(credits);
}

export function saveInvoice(invoice, times) {
  const { id, advertiser, currency, lines, adjustments } = invoice;
  const types = typeCsvColumns(lines, adjustments);
  const [overdelivery, credits] = [invoice.overdelivery ?? [], creditsOf(invoice)];
  const datesOf = datesIn({ full: (time) => localTime(times, time) });
  const budgetsOf = budgetsIn({ full: (time) => localTime(times, time) }, String);
  const more = [
    adjustments.some((each) => pricesOf(each, datesOf)) && "prices_now",
    credits.length && "credit_id",
    lines.some(datesOf) && "at_these_prices",
    overdelivery.some(budgetsOf) && "budget",
  ];
  const columns = [...COLUMNS, ...more.filter(Boolean)];
  const row = (kind, { from = invoice.from, to = invoice.to, amount, ...given }, elsewhere = {}) => {
    const when = { local_start: localTime(times, from), local_end: localTime(times, to), time_zone: times.zone };
    const cells = { ...given, ...when, invoice: id, advertiser, row: kind, amount: decimal(amount), currency };
    return [...columns.map((name) => elsewhere[name] ?? cells[name]), ...types.map(([, read]) => read(given.source))];
  };
  const prices = (line) => ({ cpm: priceOf(invoice, line, "cpm"), cpc: priceOf(invoice, line, "cpc") });
  const reasons = (line) => ({
    corrects_invoice: line.invoice,
    because_of: causesOf(line),
    prices_now: pricesOf(line, datesOf),
    notice: unread(invoice, line) || noticesOf(invoice, line).join(" "),
  });
  const withSubtotal = (kind, entries, toRow) =>
    entries.length ? [...entries.map(toRow), row(`subtotal of ${kind}`, { amount: subtotal(invoice, entries) })] : [];
  const over = (each) =>
    row("overdelivery", { ...each, corrects_invoice: each.invoice, because_of: whyOver(each), budget: budgetsOf(each) });
  const credited = (each) => row(each.amount.startsWith("-") ? "credit" : "charge", { ...each, credit_id: each.id });
  saveCsv(
    [advertiser, daysOf(times, Date.parse(invoice.from), Date.parse(invoice.to)), id],
    [
      [...columns, ...types.map(([name]) => name)],
      ...lines.map((line) => row("line", { ...line, ...prices(line), at_these_prices: datesOf(line), source: line })),
      row("subtotal of lines", { amount: subtotal(invoice, lines) }),
      ...adjustments.map((line) => row("adjustment", { ...line, ...reasons(line), source: line })),
      row("subtotal of adjustments", { amount: subtotal(invoice, adjustments) }),
      ...withSubtotal("overdelivery", overdelivery, over),
      ...withSubtotal("credits and charges", credits, credited),
      row(isCredit(invoice) ? "total (credit)" : "total", { amount: invoice.total }),
      ...(invoice.incomplete ?? []).map((range) => row("incomplete: records were lost", { ...range, amount: "" })),
      ...(invoice.other_currencies ?? []).map(({ total, ...other }) =>
        row("adjustments on another invoice", { amount: total }, { invoice: other.id, currency: other.currency }),
      ),
    ],
  );
}
