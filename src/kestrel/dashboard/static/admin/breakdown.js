// Counts by publisher, address, user and more. It reads the archive, so it runs only when asked.

import { saveCsv, typeColumns } from "../advertiser/csv.js";
import { COUNTS } from "../advertiser/ledger.js";
import { byTypeOf } from "../advertiser/types.js";
import { byId, element, fill, foreign } from "../shared/dom.js";
import { count, plural, sentence } from "../shared/format.js";
import { Table } from "../shared/table.js";
import { plainly } from "./errors.js";
import { COUNT_COLUMNS, events, lastMinutes } from "./tallies.js";

const TOP = 100;
const FIELDS = {
  publisher: "Publisher",
  ip: "Address",
  user: "User",
  user_agent: "User agent",
  server: "Ad server",
  campaign: "Campaign",
  advertiser: "Advertiser",
  rule: "Rule",
};

export class Breakdown {
  #api;
  #times;
  #clock;
  #form = byId("breakdown-form");
  #wanted = null;
  /** The advertiser that was last chosen from the traffic. Any spaces around its name belong to it. */
  #listed = null;

  constructor(api, times, clock) {
    this.#api = api;
    this.#times = times;
    this.#clock = clock;
    const options = () => Object.entries(FIELDS).map(([value, title]) => element("option", { value }, title));
    this.#form.elements.by.append(...options());
    this.#form.elements.and.append(...options());
    this.#form.onsubmit = (event) => (event.preventDefault(), this.#run());
    byId("stop-breakdown").onclick = () => this.#end("Stopped.");
  }

  of(advertiser, minutes) {
    this.#form.elements.advertiser.value = this.#listed = advertiser;
    this.#form.elements.minutes.value = minutes;
    this.#form.querySelector(".primary").focus();
    this.#run();
  }

  /** Closing the connection stops the cluster's work too. */
  #end(...note) {
    this.#wanted?.abort();
    byId("breakdown-running").hidden = true;
    fill(byId("breakdown-note"), note);
  }

  async #run() {
    this.#end("Reading the archive…");
    const { signal } = (this.#wanted = new AbortController());
    const chosen = Object.fromEntries(new FormData(this.#form));
    const by = [...new Set([chosen.by, chosen.and].filter(Boolean))];
    const bar = byId("breakdown-progress");
    bar.removeAttribute("value");
    byId("breakdown-running").hidden = false;
    byId("breakdown-result").hidden = true;
    try {
      const range = lastMinutes(Number(chosen.minutes), await this.#clock());
      const advertiser = chosen.advertiser === this.#listed ? this.#listed : chosen.advertiser.trim();
      const query = { ...range, by: by.join(), advertiser: advertiser || null, top: TOP, progress: true };
      for await (const { progress, ...answer } of this.#api.lines("/v1/breakdown", query, signal)) {
        if (!progress) return this.#show(by, query, answer);
        if (progress.total) bar.value = progress.done / progress.total;
        if (progress.pass > 1) fill(byId("breakdown-note"), `Reading the archive, pass ${progress.pass}…`);
      }
    } catch (error) {
      if (!signal.aborted) this.#end(sentence(`not counted: ${plainly(error)}`));
    }
  }

  #show(by, { from, advertiser }, answer) {
    const { rows, other, kind, as_of, epochs } = answer;
    const [since, asOf] = [this.#times.dayAndMinute(from), this.#times.second(as_of)];
    this.#end(
      advertiser ? foreign(advertiser) : "All advertisers",
      ` since ${since} UTC, as of ${asOf}. `,
      sentence(kind),
    );
    const named = (value) => (value ? foreign(value) : element("span", { class: "muted" }, "(none)"));
    const fields = by.map((name) => ({
      title: FIELDS[name],
      kind: "name",
      value: (row) => row[name] ?? "",
      show: named,
    }));
    new Table(byId("breakdown"), {
      label: "Breakdown",
      key: (row) => JSON.stringify(by.map((name) => row[name])),
      pageSize: 10,
      sortBy: by.length,
      empty: "No events have been archived in this range. The newest take up to a minute.",
      columns: [...fields, ...COUNT_COLUMNS],
    }).show(rows);
    const rest = `The ${count(rows.length)} with most events. All others have ${plural(events(other), "event")}.`;
    fill(byId("breakdown-other"), events(other) > 0 && rest);
    byId("save-breakdown").onclick = () => {
      const names = [...by, ...COUNTS];
      const typed = (row) => ({ byType: byTypeOf(row) });
      const types = typeColumns([...rows, other].map(typed));
      const cells = (row) => [...names.map((name) => row[name]), ...types.map(([, read]) => read(typed(row)))];
      const line = (row, rank) => [...cells(row), rank, kind, as_of, epochs.join(" ")];
      const lines = [...rows.map((row, at) => line(row, at + 1)), line(other, "other")];
      const header = [...names, ...types.map(([name]) => name), "rank", "kind", "as_of", "epochs"];
      saveCsv([advertiser, "by", ...by, as_of], [header, ...lines]);
    };
    byId("breakdown-result").hidden = false;
  }
}
