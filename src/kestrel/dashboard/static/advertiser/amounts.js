// Exact amounts of money, as BigInts. A float would round a large amount's half cent otherwise than an invoice does.

/** As the cluster's `EXACT_DIGITS`: a price has 12 places, and a sum 9. */
const PLACES = 21;
const SUM_PLACES = 9;
const BILLION = 10n ** BigInt(SUM_PLACES);

function scaled(text, places) {
  const [whole, fraction = ""] = text.split(".");
  return BigInt(whole + fraction.padEnd(places, "0"));
}

/** A sum has six to nine places. */
export const billionthsOf = (sum) => scaled(sum, SUM_PLACES);

/** Takes decimal text. */
export const amountOf = (text) => scaled(text, PLACES);

/** What so many events cost, at a price in decimal text. */
export const costOfCount = (count, price) => (count && price ? BigInt(count) * scaled(price, PLACES) : 0n);

/** What impressions cost by the thousand, and what clicks cost, apart from any prices of their types. */
export const builtInCosts = ({ impressions, clicks }, { cpm, cpc }) =>
  new Map([
    ["impression", costOfCount(impressions, cpm) / 1000n],
    ["click", costOfCount(clicks, cpc)],
  ]);

/** What a sum in decimal text costs. */
export const costOfSum = (sum, price) => (sum && price ? (billionthsOf(sum) * scaled(price, PLACES)) / BILLION : 0n);

/** For charts and for sorting. */
export const roughly = (amount) => (amount == null ? null : Number(amount) / 10 ** PLACES);

/** As decimal text, with all its digits. */
export function textOf(amount) {
  const digits = String(amount < 0n ? -amount : amount).padStart(PLACES + 1, "0");
  const text = `${digits.slice(0, -PLACES)}.${digits.slice(-PLACES)}`.replace(/\.?0*$/, "");
  return amount < 0n ? `-${text}` : text;
}
