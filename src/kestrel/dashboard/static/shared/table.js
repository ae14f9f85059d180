// A sortable, searchable table. Only one page of rows is in the document, however many there are.

import { button, element, fill } from "./dom.js";
import { count } from "./format.js";

const { compare } = new Intl.Collator(undefined, { numeric: true });

/** Like the server's search, this takes ß and ẞ for ss, and ς for σ. */
const caseless = (text) => text.toLowerCase().toUpperCase();

/**
 * A column has a `title`, a `value(row)` to sort by, and optionally `show(value, row)` and a `kind`: "number" or
 * "name". `key(row)` identifies a row from one update to the next. `words(row)` is what a search looks through.
 * While `searched()` is true, the server has already applied the search to the rows. `unmatched()` is said when
 * it finds nothing.
 */
export class Table {
  #options;
  #rows = null;
  #rest = null;
  #lines = new Map();
  #page = 0;
  #sort;
  #heads;
  #body = element("tbody");
  #note = element("p", { class: "empty" });
  #position = element("span");
  #previous = button("Previous", () => this.#turn(-1));
  #next = button("Next", () => this.#turn(1));
  #pager = element("div", { class: "pager" }, this.#position, this.#previous, this.#next);

  /** The rows that match the search, in the order shown. */
  matching = [];

  constructor(parent, options) {
    this.#options = { pageSize: 15, words: options.key, ...options };
    const { label, columns, search, sortBy } = options;
    this.#sort = sortBy == null ? null : firstSort(columns[sortBy]);
    this.#heads = columns.map((column) =>
      element(
        "th",
        { scope: "col", class: column.kind },
        button(column.title, () => this.#sortBy(column)),
      ),
    );
    const head = element("thead", {}, element("tr", {}, this.#heads));
    const table = element("table", { "aria-label": label }, head, this.#body);
    parent.replaceChildren(element("div", { class: "scroller" }, table), this.#note, this.#pager);
    search?.addEventListener("input", this.#searchAgain);
    this.show(null);
  }

  #searchAgain = () => {
    this.#page = 0;
    this.show(this.#rows);
  };

  /** For a table that another replaces. */
  detach() {
    this.#options.search?.removeEventListener("input", this.#searchAgain);
  }

  /** Null means that the rows are not known, which is not the same as none. A row for the `rest` ends every page. */
  show(rows, rest = this.#rest) {
    this.#rows = rows;
    this.#rest = rest;
    this.matching = this.select(rows ?? []);
    this.#render();
  }

  /** Those that match the search, in the order chosen. */
  select(rows) {
    const { words, searched } = this.#options;
    const query = searched?.() ? "" : caseless(this.#query);
    const matching = rows.filter((row) => !query || caseless(words(row)).includes(query));
    return this.#sort ? this.#sorted(matching) : matching;
  }

  /** Goes back to the first page, and to the order in which the rows are given. */
  rewind() {
    this.#sort = null;
    this.#page = 0;
    this.show(this.#rows);
  }

  /** Read each time, because going back to a page fills its fields in without an event. */
  get #query() {
    return this.#options.search?.value.trim() ?? "";
  }

  #sorted(rows) {
    const { column, direction } = this.#sort;
    const order = column.kind === "number" ? (a, b) => (a ?? -1) - (b ?? -1) : compare;
    const entries = rows.map((row) => ({ row, value: column.value(row), key: this.#options.key(row) }));
    entries.sort((a, b) => direction * order(a.value, b.value) || (a.key < b.key ? -1 : 1));
    return entries.map(({ row }) => row);
  }

  #sortBy(column) {
    this.#sort = this.#sort?.column === column ? { column, direction: -this.#sort.direction } : firstSort(column);
    this.#page = 0;
    this.show(this.#rows);
  }

  #turn(pages) {
    this.#page += pages;
    this.#render();
  }

  #render() {
    const { columns, pageSize, empty, unmatched = () => "Nothing matches the search." } = this.#options;
    const total = this.matching.length;
    this.#page = Math.max(0, Math.min(this.#page, Math.ceil(total / pageSize) - 1));
    const [first, end] = [this.#page * pageSize, Math.min(total, (this.#page + 1) * pageSize)];
    this.#place([...this.matching.slice(first, end), ...(this.#rest ? [this.#rest] : [])]);
    this.#heads.forEach((head, index) => {
      const direction = this.#sort?.column === columns[index] && this.#sort.direction;
      head.ariaSort = direction ? (direction > 0 ? "ascending" : "descending") : null;
    });
    this.#note.hidden = total > 0;
    const none = typeof empty === "function" ? empty() : empty;
    fill(this.#note, !this.#rows ? "Waiting for figures…" : this.#query ? unmatched() : none);
    this.#pager.hidden = total <= pageSize;
    fill(this.#position, `${count(first + 1)}–${count(end)} of ${count(total)}`);
    this.#previous.ariaDisabled = first === 0;
    this.#next.ariaDisabled = end === total;
  }

  /** A row keeps its element when the order changes, and so the keyboard's focus stays with it. */
  #place(rows) {
    const { columns, key } = this.#options;
    const focused = document.activeElement;
    const newLine = () =>
      element(
        "tr",
        {},
        columns.map(({ kind, title }) => element("td", { class: kind, "data-title": title })),
      );
    const lines = new Map(rows.map((row) => [key(row), this.#lines.get(key(row)) ?? newLine()]));
    for (const [name, line] of this.#lines) if (!lines.has(name)) line.remove();
    rows.forEach((row, place) => {
      const line = lines.get(key(row));
      columns.forEach(({ value, show = String }, index) => fill(line.cells[index], show(value(row), row)));
      if (this.#body.rows[place] !== line) this.#body.insertBefore(line, this.#body.rows[place] ?? null);
    });
    this.#lines = lines;
    if (focused !== document.activeElement && this.#body.contains(focused)) focused.focus({ preventScroll: true });
  }
}

const firstSort = (column) => ({ column, direction: column.kind === "number" ? -1 : 1 });

/** The usual column of a number in `row[field]`. */
export const numeric = (title, field, show = count) => ({ title, kind: "number", value: (row) => row[field], show });
