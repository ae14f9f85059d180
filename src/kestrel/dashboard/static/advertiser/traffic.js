// The traffic view: holds what the reader has chosen, and draws the ledger accordingly.

import { button, byId, element, fill, foreign } from "../shared/dom.js";
import { NONE, plural } from "../shared/format.js";
import { amendFragment, fragment } from "../shared/session.js";
import { Table } from "../shared/table.js";
import { Chart } from "./chart.js";
import { saveCounts } from "./csv.js";
import { showDetail } from "./detail.js";
import { measuresFor } from "./measures.js";
import { Ranking } from "./ranking.js";
import { Reasons } from "./reasons.js";
import { Spelling } from "./spelling.js";
import { Types, typeMeasure } from "./types.js";
import { Views } from "./views.js";

const CHECK = "Check its spelling; case matters.";

/** What the top bar says in place of "Live", for each doubt about a name. */
const VACANT = {
  asking: ["loading", "Loading", ""],
  advertiser: ["vacant", "Unknown advertiser", `This name has had no traffic. ${CHECK}`],
  ownAdvertiser: ["live", "No traffic yet", ""],
  campaign: ["vacant", "Unknown campaign", `This advertiser has had no traffic under that name. ${CHECK}`],
};

export class Traffic {
  #account;
  #measures;
  #measure;
  #tiles;
  #chart;
  #table;
  #types;
  #views;
  #reasons;
  #ranking;
  #spelling;
  #freshness;
  #refollow;
  #onCampaign;
  #doubt = null;
  #range = null;
  #ledger = null;
  #campaign = fragment().get("campaign") || null;
  #pinned = null;
  #hovered = null;

  /** A campaign that the ledger didn't list, and that the feed must follow by itself. */
  followed = null;

  /** `refollow()` is called when `followed` has changed, and `onCampaign(name)` when the reader has chosen one. */
  constructor(account, freshness, { refollow, onCampaign }) {
    this.#account = account;
    this.#freshness = freshness;
    this.#refollow = refollow;
    this.#onCampaign = onCampaign;
    this.#spelling = new Spelling(account, () => this.#draw());
    this.#ranking = new Ranking(account, () => this.#drawTable());
    this.#measures = measuresFor(account);
    const type = /^type-([a-z][a-z0-9_]{0,31})$/.exec(fragment().get("show"))?.[1];
    this.#measure =
      this.#measures.find(({ id }) => id === fragment().get("show")) ?? (type ? typeMeasure(type) : this.#measures[0]);
    this.#types = new Types(this.#measures.at(-1), (measure) => {
      this.#choose(this.#measures.find(({ id }) => id === measure.id) ?? measure);
      byId("chart-card").scrollIntoView({ block: "nearest" });
    });
    this.#views = new Views(account, this.#measures.slice(0, -1));
    this.#reasons = new Reasons(account, () => this.#drawWindows());
    this.#tiles = this.#measures.map((measure) =>
      button("", () => this.#choose(measure), { id: `tile-${measure.id}` }),
    );
    fill(byId("tiles"), this.#tiles);
    this.#chart = new Chart(byId("chart"), account.times, (window, pin) => this.#point(window?.start ?? null, pin));
    this.#makeTable();
    byId("all-campaigns").onclick = () => (this.#narrow(null), byId("chart").focus());
    byId("search").addEventListener("input", ({ target }) => amendFragment({ search: target.value || null }));
    byId("search").value = fragment().get("search") ?? "";
    byId("search").dispatchEvent(new Event("input"));
    byId("save-windows").onclick = () => {
      this.#draw(); // The ledger can be a moment ahead of the screen.
      this.#save([this.#campaign, `by-${this.#range.step}`], this.#windowLines(), this.#ledger);
    };
    byId("save-campaigns").onclick = () => this.#saveCampaigns();
  }

  /** `ledger` is null until the range's first answer. */
  show(range, ledger) {
    if (range !== this.#range) {
      this.#pinned = this.#hovered = null;
      this.#ranking.follow(null);
    }
    if (ledger) this.#ranking.follow(ledger.partial || this.followed != null ? ledger.windows : null);
    this.#range = range;
    this.#ledger = ledger;
    // The top can change under a chosen campaign.
    if (ledger?.partial && this.#campaign !== this.followed) return this.#narrow(this.#campaign);
    this.#draw();
  }

  /** The ledger whose campaigns the table shows. */
  get #listed() {
    return this.#ranking.active ? this.#ranking.ledger : this.#ledger;
  }

  /** An added type that is chosen gets a column. A table's columns are fixed, so that takes a new one. */
  #makeTable() {
    const measures = [...new Set([...this.#measures, this.#measure])];
    this.#table?.detach();
    this.#table = new Table(byId("campaigns"), {
      label: "Campaigns",
      key: (row) => row.campaign,
      search: byId("search"),
      searched: () => this.#ranking.active,
      sortBy: measures.length > this.#measures.length ? measures.length : 1,
      empty: "No campaign has had traffic in this range.",
      columns: [
        { title: "Campaign", kind: "name", value: (row) => row.campaign, show: (name) => this.#campaignLink(name) },
        ...measures.map(({ title, value, show }) => ({ title, kind: "number", value, show })),
      ],
    });
  }

  #choose(measure) {
    const hasOtherColumns = [this.#measure, measure].some((each) => !this.#measures.includes(each));
    this.#measure = measure;
    if (hasOtherColumns) this.#makeTable();
    amendFragment({ show: measure.id });
    this.#draw();
  }

  #narrow(campaign) {
    this.#campaign = campaign;
    amendFragment({ campaign });
    this.#onCampaign(campaign);
    if (this.#ranking.active || this.followed != null) {
      this.followed = campaign;
      this.#refollow();
    }
    this.#draw();
    byId("chart-card").scrollIntoView({ block: "nearest" });
  }

  #point(start, pin) {
    if (!pin && start === this.#hovered) return;
    this.#hovered = pin ? null : start;
    if (pin) this.#pinned = start;
    this.#drawWindows();
  }

  #campaignLink(name) {
    return button(foreign(name), () => this.#narrow(name === this.#campaign ? null : name), { class: "link" });
  }

  /** The ledger for the tiles and the chart. Zeros under a name that nobody uses would pass for real ones. */
  get #charted() {
    return this.#doubt ? null : this.#ledger;
  }

  #draw() {
    const doubt = this.#ledger && this.#spelling.doubt(this.#ledger, this.#campaign);
    // An advertiser with a token of its own is most likely waiting for its first events.
    const isNew = doubt === "advertiser" && !this.#account.typed;
    this.#doubt = isNew ? null : doubt;
    this.#freshness.vacant = VACANT[isNew ? "ownAdvertiser" : doubt] ?? null;
    byId("no-traffic").hidden = !isNew;
    const ledger = this.#charted;
    const totals = ledger?.totals(this.#campaign);
    const only = this.#campaign != null;
    this.#measures.forEach((measure, index) => {
      this.#tiles[index].ariaPressed = measure === this.#measure;
      fill(
        this.#tiles[index],
        element("span", {}, measure.title),
        element("strong", {}, totals ? (measure.headline ?? measure.show)(measure.value(totals), totals) : NONE),
        element("small", {}, measure.note(totals)),
        only && element("small", { class: "campaign" }, foreign(this.#campaign)),
      );
    });
    this.#drawTable();
    this.#types.show(totals ?? null);
    this.#views.show(
      ledger && { range: this.#range, windows: ledger.windows, campaign: this.#campaign, measure: this.#measure },
    );
    fill(byId("coverage"), ledger && this.#coverage());
    fill(byId("chart-title"), `${this.#measure.title} by ${this.#range.step}`, only && [": ", foreign(this.#campaign)]);
    byId("all-campaigns").hidden = !only;
    byId("save-windows").disabled = !ledger;
    this.#drawWindows();
  }

  #drawTable() {
    const campaigns = this.#listed?.campaigns ?? null;
    const counted = campaigns && plural(campaigns.length, "campaign");
    this.#table.show(campaigns);
    fill(byId("campaign-count"), this.#ranking.active ? this.#ranking.caption : counted);
    byId("save-campaigns").disabled = !campaigns;
  }

  #coverage() {
    const { times } = this.#account;
    const { windows, snapshot, clipped } = this.#ledger;
    const [{ start }, { end, kind }] = [windows[0], windows.at(-1)];
    const span = this.#range.days ? `${times.full(start)} – ${times.full(end)}` : `Since ${times.dayAndMinute(start)}`;
    const since = `${span} (${times.zone})`;
    const cutover = `Exact before ${times.dayAndMinute(snapshot.exact_until)}, and provisional from then on.`;
    const exact = kind === "exact" ? "All exact." : cutover;
    const lost = windows.some(({ incomplete }) => incomplete) ? " Records were lost, so counts may be too low." : "";
    return `${since}${clipped ? "; earlier counts have expired" : ""}. ${exact}${lost}`;
  }

  #drawWindows() {
    const { step } = this.#range;
    const context = {
      measures: [...new Set([...this.#measures, this.#measure])],
      reasons: this.#reasons,
      times: this.#account.times,
      step,
    };
    if (!this.#charted) {
      this.#chart.show(null);
      return showDetail(null, null, context);
    }
    const { windows } = this.#ledger;
    const totals = windows.map((window) => this.#ledger.totals(this.#campaign, window));
    const pointed = windows.findIndex(({ start }) => start === (this.#hovered ?? this.#pinned));
    const selected = pointed < 0 ? windows.length - 1 : pointed;
    const values = totals.map(this.#measure.value);
    this.#chart.show({ windows, values, measure: this.#measure, step, selected });
    this.#reasons.follow(this.#ledger.snapshot, windows[selected]);
    showDetail(windows[selected], totals[selected], context);
    const spoken = `${byId("detail-title").innerText}, ${this.#measure.show(values[selected], totals[selected])}`;
    Object.assign(byId("chart"), { ariaValueMax: windows.length, ariaValueNow: selected + 1, ariaValueText: spoken });
  }

  #windowLines() {
    return this.#ledger.windows.map((window) => [this.#ledger.totals(this.#campaign, window), window]);
  }

  /** All that match the search, also those on the server's other pages. */
  async #saveCampaigns() {
    this.#draw();
    const ledger = this.#ranking.active ? await this.#ranking.readAll() : this.#ledger;
    if (!ledger) return;
    const { windows } = ledger;
    const highest = (field) => Math.max(...windows.map((window) => window[field]));
    const { end, kind } = windows.at(-1);
    const span = { start: windows[0].start, end, kind, version: highest("version"), epoch: highest("epoch") };
    span.incomplete = windows.some(({ incomplete }) => incomplete);
    const lines = this.#table.select(ledger.campaigns).map((row) => [row, span]);
    this.#save(["campaigns"], lines, ledger);
  }

  #save(what, lines, ledger) {
    const stale = this.#freshness.stale || this.#freshness.pricesOverdue || ledger.snapshot.stale;
    saveCounts(what, lines, this.#account, ledger, stale);
  }
}
