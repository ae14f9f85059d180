// The network's counts, and its largest advertisers.

import { ROOT } from "../shared/api.js";
import { button, byId, element, fact, fill, foreign } from "../shared/dom.js";
import { count, sentence } from "../shared/format.js";
import { repeat } from "../shared/pace.js";
import { amendFragment, dashboardLinks, fragment } from "../shared/session.js";
import { Table } from "../shared/table.js";
import { plainly } from "./errors.js";
import { COUNT_COLUMNS, events, lastMinutes, totalOf } from "./tallies.js";

const POLL_MS = 15_000;
const LINKS_MS = 1000;
const TOP = 1000;

export class Traffic {
  #api;
  #times;
  #clock;
  #table;
  #minutes;
  #rows = null;
  #hasMore = false;
  /** What the note says of the figures on screen. Null if there are none. */
  #dated = null;

  /** `clock()` gives the cluster's time, since the browser's may be wrong. */
  constructor(api, times, clock, breakDown) {
    this.#api = api;
    this.#times = times;
    this.#clock = clock;
    const action = (name) => button("Break down", () => breakDown(name, this.#minutes), { class: "link" });
    const choices = [...byId("traffic-ranges").children];
    const choose = (choice) => {
      this.#minutes = Number(choice.dataset.minutes);
      choices.forEach((each) => (each.ariaPressed = each === choice));
    };
    // The address holds the range and the search, so that they outlast a visit to an advertiser.
    choose(choices.find(({ dataset }) => dataset.minutes === fragment().get("minutes")) ?? choices[0]);
    const search = byId("search-traffic");
    search.value = fragment().get("search") ?? "";
    search.addEventListener("input", () => amendFragment({ search: search.value || null }));

    let root = ROOT;
    const linkTo = dashboardLinks(api);
    const dashboardLink = (advertiser) => element("a", linkTo(root, advertiser), foreign(advertiser));
    this.#table = new Table(byId("traffic"), {
      label: "Advertisers",
      key: (row) => row.advertiser,
      search,
      pageSize: 5,
      sortBy: 1,
      empty: "No advertiser had traffic.",
      unmatched: () =>
        this.#hasMore
          ? `Nothing matches among the ${count(TOP)} largest. To find a smaller advertiser, type its whole name.`
          : "Nothing matches the search.",
      columns: [
        { title: "Advertiser", kind: "name", value: (row) => row.advertiser, show: dashboardLink },
        ...COUNT_COLUMNS,
        { title: "Sources", value: (row) => row.advertiser, show: action },
      ],
    });
    const hurry = repeat(
      () => POLL_MS,
      () => this.#read(),
      (error) => this.#fail(error),
    );
    search.addEventListener("input", () => this.#hasMore && hurry());
    const redirectLinks = async () => {
      const before = root;
      root = await api.rootOfPages();
      if (root !== before) this.#table.show(this.#rows);
    };
    repeat(() => LINKS_MS, redirectLinks, reportError);
    for (const choice of choices) {
      choice.onclick = () => {
        choose(choice);
        amendFragment({ minutes: this.#minutes });
        this.#blank("Counting…");
        hurry();
      };
    }
  }

  /** One dead log stops the whole count, so the last figures stay, and turn grey. */
  #fail(error) {
    const message = plainly(error);
    if (!this.#dated) return this.#blank(sentence(`not counted: ${message}`));
    byId("traffic-figures").classList.add("outdated");
    fill(byId("traffic-note"), `${this.#dated} ${sentence(`not up to date: ${message}`)}`);
  }

  #blank(note) {
    this.#dated = null;
    byId("traffic-figures").hidden = true;
    fill(byId("traffic-note"), note);
  }

  async #read() {
    const minutes = this.#minutes;
    const range = lastMinutes(minutes, await this.#clock());
    const answer = await this.#api.get("/v1/breakdown", { ...range, by: "advertiser", top: TOP });
    const advertiser = byId("search-traffic").value.trim();
    const isUnlisted = advertiser && events(answer.other) && !answer.rows.some((row) => row.advertiser === advertiser);
    const smaller = isUnlisted
      ? await this.#api.get("/v1/breakdown", { ...range, by: "advertiser", advertiser })
      : null;
    if (minutes === this.#minutes) this.#show(range, answer, smaller?.rows ?? []);
  }

  #show({ from }, answer, searched) {
    const [total, more] = [totalOf(answer), events(answer.other) > 0];
    const [since, asOf] = [this.#times.dayAndMinute(from), this.#times.second(answer.as_of)];
    [this.#dated, this.#hasMore] = [`Since ${since} UTC, as of ${asOf}.`, more];
    fill(byId("traffic-note"), `${this.#dated} Provisional.`);
    byId("traffic-figures").classList.remove("outdated");
    fill(
      byId("traffic-total"),
      fact("Impressions", count(total.impressions)),
      fact("Clicks", count(total.clicks)),
      fact("Filtered", count(total.filtered)),
      fact("Advertisers", more ? `Over ${count(TOP)}` : count(answer.rows.length)),
    );
    this.#rows = [...answer.rows, ...searched];
    this.#table.show(this.#rows);
    byId("traffic-figures").hidden = false;
  }
}
