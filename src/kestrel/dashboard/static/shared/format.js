// Numbers and times as people read them, in the browser's language.

export const NONE = "–";

const numbers = (options) => {
  const { format } = new Intl.NumberFormat(undefined, options);
  return (value) => (value == null ? NONE : format(value));
};

export const count = numbers({ maximumFractionDigits: 0 });
/** Takes decimal text, and keeps all its digits. */
export const exactly = numbers({ minimumFractionDigits: 2, maximumFractionDigits: 9 });
export const signed = numbers({ signDisplay: "exceptZero" });
export const compact = numbers({ notation: "compact", maximumSignificantDigits: 3 });
export const percent = numbers({ style: "percent", minimumFractionDigits: 2, maximumFractionDigits: 2 });
export const shortPercent = numbers({ style: "percent", maximumFractionDigits: 2 });

/** Takes decimal text as well as numbers, and keeps all its digits. */
export const moneyIn = (currency, options) => numbers({ style: "currency", currency, ...options });

export const digitsOf = (amount) => amount.split(".")[1]?.length ?? 0;

/** Keeps an amount's own digits, since the browser may know another minor unit for the currency. */
export function billed(amount, currency, options) {
  const digits = digitsOf(amount);
  return moneyIn(currency, { minimumFractionDigits: digits, maximumFractionDigits: digits, ...options })(amount);
}

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

/** Only a plain word gets a capital. A name such as `block_ips` or `n1` would no longer be that name. */
export const sentence = (text) =>
  text.replace(/^[a-z](?=[a-z']*[,;:.]?( |$))/, (first) => first.toUpperCase()) + (/[.?!]$/.test(text) ? "" : ".");

export function duration(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120e3) return `${Math.floor(ms / 1000)} s`;
  if (ms < 7200e3) return `${Math.floor(ms / 60e3)} min`;
  return ms < 172800e3 ? `${Math.floor(ms / 3600e3)} h` : `${Math.floor(ms / 86400e3)} days`;
}

export function bytes(number) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(number, 1)) / 10));
  const scaled = number / 1024 ** power;
  return `${scaled.toFixed(power && scaled < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

/**
 * Formats RFC 3339 text or epoch milliseconds in a time zone. Its `offsets` are `[from, milliseconds]`, oldest first.
 * They come from the cluster, because the browser's own rules may not be those by which invoices are cut.
 */
export function timesIn(zone, offsets = [[0, 0]]) {
  const wall = (time) => {
    const ms = new Date(time).getTime();
    return ms + (offsets.findLast(([from]) => from <= ms) ?? offsets[0])[1];
  };
  const style = (options) => {
    const { format } = new Intl.DateTimeFormat(undefined, { timeZone: "UTC", hourCycle: "h23", ...options });
    return (time) => format(wall(time));
  };
  const clock = { hour: "2-digit", minute: "2-digit" };
  const date = { month: "short", day: "numeric" };
  return {
    zone,
    second: style({ ...clock, second: "2-digit" }),
    minute: style(clock),
    day: style(date),
    weekday: style({ weekday: "short", ...date }),
    dayAndMinute: style({ ...date, ...clock }),
    full: style({ year: "numeric", ...date, ...clock }),
    /** What the zone's clocks show, as if it were UTC. */
    wall,
  };
}
