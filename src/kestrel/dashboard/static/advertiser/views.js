// The card of an advertiser's views: a chart of the busiest keys, and a table that the server ranks and searches.

import { badge, button, byId, element, fill, foreign } from "../shared/dom.js";
import { count, exactly, plural } from "../shared/format.js";
import { repeat } from "../shared/pace.js";
import { amendFragment, fragment } from "../shared/session.js";
import { Table } from "../shared/table.js";
import { Chart } from "./chart.js";
import { saveView } from "./csv.js";
import { plainly } from "./errors.js";
import { TOP } from "./feed.js";
import { byTypeOf, isAdded, ofType, sumOf, typeMeasure, typesIn } from "./types.js";

const POLL_MS = 2000;
const LIST_MS = 15_000;
const COLOURS = ["key-1", "key-2", "key-3", "key-4", "key-5", "key-other"];
/** The most keys that a file holds. One minute has at most this many. */
const SAVED = 10_000;
const NOT_GIVEN = "not given";
const NO_COUNTS = { impressions: 0, clicks: 0, invalid_impressions: 0, invalid_clicks: 0 };

const rowOf = (counts) => ({ ...counts, id: JSON.stringify(counts.key), byType: byTypeOf(counts) });
const partOf = (value) => (value == null ? element("span", { class: "muted" }, NOT_GIVEN) : foreign(value));
const nameOf = (key) => key.flatMap((value, index) => [index > 0 && " · ", partOf(value)]);

export class Views {
  #account;
  #measures;
  #chart;
  #hurry;
  #table = null;
  #columns = null;
  /** `{name, fields, from, to}` for each stretch of minutes that has a view, oldest first. */
  #declared = [];
  #chosen = fragment().get("by");
  #shown = null;
  #subject = null;
  #answers = null;
  #error = null;
  #pointed = null;

  /** `measures` are those that a key has. Prices belong to campaigns, so spend is not among them. */
  constructor(account, measures) {
    this.#account = account;
    this.#measures = measures;
    const point = (window) => ((this.#pointed = window?.start), this.#drawChart());
    this.#chart = new Chart(byId("view-chart"), account.times, point, COLOURS);
    const list = async () => {
      this.#declared = (await account.api.get("/v1/views", { advertiser: account.advertiser })).views;
      this.#follow();
    };
    const listNow = repeat(
      () => LIST_MS,
      list,
      () => {}, // The banner already tells of an outage.
    );
    const failed = (error) => {
      if (error.status === 409) listNow();
      this.#error = `Not up to date: ${plainly(error)}.`;
      this.#draw();
    };
    this.#hurry = repeat(
      () => POLL_MS,
      () => this.#read(),
      failed,
    );
    byId("view-search").addEventListener("input", () => this.#follow());
    byId("save-view").onclick = () => this.#save().catch(failed);
  }

  /** Follows the traffic on screen: its `range`, `windows`, `campaign` and `measure`. Null rests. */
  show(shown) {
    this.#shown = shown;
    this.#follow();
  }

  /** The chosen view's last stretch among the windows on screen, or else its last one, which has none of them. */
  get #stretch() {
    const all = this.#declared.filter(({ name }) => name === this.#chosen);
    const [start, end] = [this.#shown.windows[0].start, this.#shown.windows.at(-1).end];
    const clipped = all.map((each) => ({
      ...each,
      start: Math.max(start, Date.parse(each.from)),
      end: Math.min(end, each.to ? Date.parse(each.to) : Infinity),
    }));
    return clipped.findLast((each) => each.start < each.end) ?? clipped.at(-1);
  }

  get #isShown() {
    return Boolean(this.#shown) && this.#declared.length > 0;
  }

  /** Figures of another view, range, campaign or search leave the screen at once. */
  #follow() {
    const names = [...new Set(this.#declared.map(({ name }) => name))];
    if (names.length && !names.includes(this.#chosen)) this.#chosen = names[0];
    const choose = (name) => {
      amendFragment({ by: (this.#chosen = name) });
      byId("view-search").value = "";
      this.#follow();
    };
    const choice = (name) => button(name, () => choose(name), { "aria-pressed": String(name === this.#chosen) });
    fill(byId("view-names"), names.map(choice));
    byId("views-card").hidden = !this.#isShown;
    const { range, campaign } = this.#shown ?? {};
    const subject =
      this.#isShown && JSON.stringify([this.#chosen, this.#stretch.fields, range, campaign, this.#search]);
    if (subject !== this.#subject) {
      [this.#subject, this.#answers, this.#error] = [subject, null, null];
      this.#hurry();
    }
    this.#draw();
  }

  get #search() {
    return byId("view-search").value.trim() || null;
  }

  #get(query) {
    const { api, advertiser, cursor, times } = this.#account;
    const { name: view, fields, start: from, end: to } = this.#stretch;
    const campaign = fields.includes("campaign") ? this.#shown.campaign : null;
    const search = this.#search?.toLowerCase() === NOT_GIVEN ? "null" : this.#search;
    const scope = { advertiser, view, campaign, from, to, search, tz: times.zone };
    return api.get("/v1/counts", { ...scope, after: this.#answers?.total.cursor ?? cursor.after, ...query });
  }

  async #read() {
    const subject = this.#subject;
    if (!subject || this.#stretch.start >= this.#stretch.end) return;
    const steps = this.#get({ step: this.#shown.range.step, top: COLOURS.length - 1 });
    const [total, stepped] = await Promise.all([this.#get({ step: "total", top: TOP }), steps]);
    if (subject !== this.#subject) return;
    [this.#answers, this.#error] = [{ total, stepped }, null];
    this.#draw();
  }

  #draw() {
    if (!this.#isShown) return;
    const rows = this.#answers?.total.windows[0].rows.map(rowOf) ?? null;
    const { fields, start, end } = this.#stretch;
    const other = rows && start < end && !this.#search ? rowOf(this.#answers.total.windows[0].other) : null;
    const rest = other?.byType.size ? other : null;
    this.#tableFor(fields, typesIn([...(rows ?? []), ...(rest ? [rest] : [])])).show(start < end ? rows : [], rest);
    byId("views-card").classList.toggle("outdated", Boolean(this.#error || this.#answers?.total.stale));
    byId("save-view").disabled = !rows;
    fill(byId("view-coverage"), this.#coverage());
    this.#drawChart();
  }

  #coverage() {
    const [{ times }, { windows, campaign }] = [this.#account, this.#shown];
    const { fields, from, to, start, end } = this.#stretch;
    if (start >= end) return `This view has counts only from ${times.full(from)}${to ? ` to ${times.full(to)}` : ""}.`;
    if (!this.#answers) return this.#error;
    const { ranked, as_of, stale, windows: whole } = this.#answers.total;
    const isClipped = start > windows[0].start || end < windows.at(-1).end;
    return [
      badge(whole[0].kind, whole[0].kind),
      ` ${ranked > TOP ? `The busiest ${count(TOP)} of ` : ""}${plural(ranked, "key")}, as of ${times.second(as_of)}. `,
      this.#error ? `${this.#error} ` : stale && "Not live. ",
      isClipped && `This view covers only ${times.dayAndMinute(start)} – ${times.dayAndMinute(end)} of the range. `,
      campaign != null && !fields.includes("campaign") && "It counts all campaigns together. ",
      whole[0].overflow && "Some minutes had too many keys, so their events are only under “other”. ",
      whole[0].incomplete && "Records were lost, so counts may be too low.",
    ];
  }

  /** A table's columns are fixed, so other fields or types get a new one. */
  #tableFor(fields, types) {
    if (this.#columns === (this.#columns = JSON.stringify([fields, types]))) return this.#table;
    const figure = ({ title, value, show }) => ({ title, kind: "number", value, show });
    const ofTypes = types.flatMap(([type, isSummed]) => [
      ...(isAdded(type) ? [typeMeasure(type)] : []),
      ...(isSummed ? [{ title: `${type} sum`, value: (row) => sumOf(ofType(row, type)), show: exactly }] : []),
    ]);
    const part = (title, at) => ({
      title,
      kind: "name",
      value: ({ key }) => key?.[at] ?? "",
      show: (_, { key }) => (key ? partOf(key[at]) : at === 0 && element("em", {}, "All other keys")),
    });
    return (this.#table = new Table(byId("view-keys"), {
      label: "Keys of the view",
      key: (row) => row.id,
      pageSize: 10,
      sortBy: fields.length,
      empty: () => (this.#search ? "Nothing matches the search." : "This view lists no keys in this range."),
      columns: [...fields.map(part), ...[...this.#measures, ...ofTypes].map(figure)],
    }));
  }

  #drawChart() {
    if (!this.#isShown) return;
    const { range, measure: chosen } = this.#shown;
    const measure = chosen.whole ? chosen : this.#measures[0]; // Only counts can be stacked.
    fill(byId("view-title"), `${measure.title} by ${this.#stretch.fields.join(" and ")}`);
    if (!this.#answers) return (this.#chart.show(null), fill(byId("view-legend")));
    const windows = this.#answers.stepped.windows.map((each) => ({
      ...each,
      start: Date.parse(each.start),
      rows: new Map([...each.rows, each.other].map(rowOf).map((row) => [row.id, row])),
    }));
    const keys = new Map(windows.flatMap(({ rows }) => [...rows].map(([id, { key }]) => [id, key])));
    const named = [...keys.keys()].filter(Boolean).sort();
    const valuesOf = (id) => windows.map(({ rows }) => measure.value(rows.get(id) ?? rowOf(NO_COUNTS)));
    const ids = COLOURS.map((_, at) => (at === COLOURS.length - 1 ? undefined : (named[at] ?? null)));
    const layers = ids.map(valuesOf);
    const pointed = windows.findIndex(({ start }) => start === this.#pointed);
    const selected = pointed < 0 ? windows.length - 1 : pointed;
    this.#chart.show({ windows, layers, measure, step: range.step, selected });

    const { start, kind } = windows[selected];
    const when = this.#account.times[range.step === "day" ? "weekday" : "dayAndMinute"](start);
    const entry = (id, at) =>
      id !== null &&
      element(
        "span",
        { class: `key ${COLOURS[at]}` },
        id ? nameOf(keys.get(id)) : "other",
        " ",
        element("strong", {}, count(layers[at][selected])),
      );
    fill(byId("view-legend"), element("span", {}, `${when}, ${kind}:`), ids.map(entry));
    const spoken = byId("view-legend").innerText;
    Object.assign(byId("view-chart"), {
      ariaValueMax: windows.length,
      ariaValueNow: selected + 1,
      ariaValueText: spoken,
    });
  }

  async #save() {
    const view = this.#chosen;
    const answer = await this.#get({ step: "total", top: SAVED });
    const [{ rows, other }] = answer.windows;
    saveView(this.#account, { ...answer, view }, [...rows, other].map(rowOf));
  }
}
