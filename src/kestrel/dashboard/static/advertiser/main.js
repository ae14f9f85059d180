// Starts the advertisers' page, and connects the feed to the views.

import { button, byId, fill, foreign } from "../shared/dom.js";
import { Freshness, now } from "../shared/freshness.js";
import { repeat, sleep, throttled } from "../shared/pace.js";
import { amendFragment, fragment, signIn } from "../shared/session.js";
import { Account } from "./account.js";
import { followBudgets } from "./budgets.js";
import { offerClients } from "./clients.js";
import { plainly } from "./errors.js";
import { follow } from "./feed.js";
import { Invoices } from "./invoices.js";
import { Ledger } from "./ledger.js";
import { RANGES, between } from "./ranges.js";
import { Replays } from "./replays.js";
import { Traffic } from "./traffic.js";

const DRAW_MS = 200;
const RATES_MS = 1500;
const RATES_WAIT_MS = 500;

const account = await signIn(Account.admit);
const freshness = new Freshness(account.times);
const invoices = account.mayReadInvoices ? new Invoices(account) : null;
const replays = new Replays(account, fragment().get("campaign") || null);
const traffic = new Traffic(account, freshness, { refollow: startAfresh, onCampaign: (name) => replays.narrow(name) });
const rangeButtons = RANGES.map((each) => button(each.title, () => chooseRange(each)));
const drawSoon = throttled(DRAW_MS, draw);

const dates = byId("dates").elements;
const linked = fragment();

let range = between(linked.get("from"), linked.get("to")) ?? RANGES.find(({ id }) => id === linked.get("range"));
range ??= RANGES[0];
let ledger = null;
let feed = null;
let undrawn = null;

function chooseRange(chosen) {
  range = chosen;
  amendFragment({ range: range.from ? null : range.id, from: range.from, to: range.to });
  startAfresh();
}

function chooseDates(event) {
  event.preventDefault();
  const chosen = between(dates.from.value, dates.to.value);
  fill(byId("dates-error"), !chosen && "Choose a last day that is not before the first.");
  if (chosen) chooseRange(chosen);
}

function startAfresh() {
  RANGES.forEach((each, index) => (rangeButtons[index].ariaPressed = each === range));
  [dates.from.value, dates.to.value] = [range.from ?? "", range.to ?? ""];
  fill(byId("dates-error"));
  byId("restored").hidden = true;
  ledger = undrawn = null;
  freshness.reset();
  traffic.show(range, ledger);
  connect();
}

/** A hidden tab lets go of its stream, because a browser opens only six connections to a gateway. */
function connect() {
  feed?.abort();
  feed = new AbortController();
  if (!document.hidden) follow(account, range, traffic.followed, feed.signal, { onAnswer, onError });
}

function onAnswer(answer, { whole, dueMs }) {
  if (!ledger) account.takeCurrencyAt(lastMomentOf(answer, true));
  else if (account.currency !== account.currencyAt(lastMomentOf(answer, whole))) return startAfresh();
  ledger ??= new Ledger(range, account);
  const changed = ledger.apply(answer, whole) || undrawn?.changed;
  undrawn = { changed, asOf: answer.as_of, ageMs: answer.age_ms, stale: answer.stale, dueMs, at: now() };
  drawSoon();
}

/** A message of a stream that is not `whole` has only the windows that changed. */
function lastMomentOf({ as_of, windows }, whole) {
  return Math.min(Date.parse(as_of), whole && windows.length ? Date.parse(windows.at(-1).end) - 1 : Infinity);
}

/** The time on screen moves on together with the figures, never before them. */
function draw() {
  if (!undrawn) return;
  if (undrawn.changed) {
    replays.watch(ledger);
    traffic.show(range, ledger);
  }
  if (undrawn) freshness.heard(undrawn);
  undrawn = null;
}

function onError(error) {
  draw();
  freshness.failed(Object.assign(error, { message: plainly(error) }));
  byId("restored").hidden = !error.cursorRefused;
}

function chooseView(view) {
  for (const name of ["traffic", "invoices"]) {
    byId(name).hidden = name !== view;
    byId(`show-${name}`).ariaCurrent = name === view ? "page" : null;
  }
  amendFragment({ view: view === "traffic" ? null : view });
  if (view === "invoices") invoices.refresh();
}

/** Prices and the zone shape every figure, so new rates start the view afresh. Counts don't wait long for them. */
function followRates() {
  const read = async () => {
    try {
      const askedAt = now();
      if ((await account.readRates()) && feed) startAfresh();
      freshness.pricedAt = account.rates ? askedAt : null;
    } finally {
      account.zoneSettled = true;
      replays.draw();
    }
  };
  return new Promise((resolve) => {
    repeat(
      () => RATES_MS,
      () => read().then(resolve),
      resolve,
    );
    sleep(RATES_WAIT_MS).then(resolve);
  });
}

document.title = `${account.advertiser} · Kestrel`;
fill(byId("who"), foreign(account.advertiser));
offerClients(account);
fill(byId("ranges"), rangeButtons);
if (account.typed) amendFragment({ advertiser: account.advertiser });
byId("dates").onsubmit = chooseDates;
byId("show-traffic").onclick = () => chooseView("traffic");
byId("show-invoices").hidden = !invoices;
byId("show-invoices").onclick = () => chooseView("invoices");
byId("start-again").onclick = () => (account.cursor.discard(), startAfresh());
await followRates();
document.addEventListener("visibilitychange", connect);
chooseView(invoices && fragment().get("view") === "invoices" ? "invoices" : "traffic");
followBudgets(account);
startAfresh();
