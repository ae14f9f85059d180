// The invoices view: keeps the list up to date, and the chosen invoice open.

import { button, byId, fill } from "../shared/dom.js";
import { billed, sentence } from "../shared/format.js";
import { repeat } from "../shared/pace.js";
import { amendFragment, fragment } from "../shared/session.js";
import { Table, numeric } from "../shared/table.js";
import { plainly } from "./errors.js";
import { isCredit, period, saveInvoice, showInvoice } from "./invoice.js";
import { noticesFor } from "./notices.js";

const POLL_MS = 5000;

export class Invoices {
  #account;
  #list;
  /** Null until the reader chooses one. The newest is shown meanwhile. */
  #wanted = fragment().get("invoice");
  #shown = null;
  #zone = null;
  #focus = false;

  /** Reads the list now, rather than when it is next due. */
  refresh;

  constructor(account) {
    const { times } = (this.#account = account);
    const link = (_, invoice) => button(period(times, invoice), () => this.#choose(invoice.id), { class: "link" });
    const total = (amount, invoice) => billed(amount, invoice.currency) + (isCredit(invoice) ? " (credit)" : "");
    this.#list = new Table(byId("invoice-list"), {
      label: "Invoices",
      key: ({ id }) => id,
      pageSize: 6,
      empty: "No invoice has been issued yet.",
      columns: [
        { title: "Period", kind: "words", value: (invoice) => invoice.from, show: link },
        { title: "Issued", kind: "words", value: (invoice) => invoice.issued_at, show: (time) => times.full(time) },
        numeric("Total", "total", total),
      ],
    });
    this.refresh = repeat(
      () => POLL_MS,
      () => this.#read(),
      (error) => fill(byId("invoice-error"), sentence(`invoices can't be read: ${plainly(error)}`), " Trying again…"),
    );
    byId("save-invoice").onclick = () => saveInvoice(this.#shown, times);
    byId("print-invoice").onclick = () => print();
    addEventListener("beforeprint", () => this.#shown && showInvoice(this.#shown, times, true));
    addEventListener("afterprint", () => this.#shown && showInvoice(this.#shown, times, false));
  }

  #choose(id) {
    this.#wanted = id;
    this.#focus = true;
    byId("invoice").hidden = id !== this.#shown?.id;
    amendFragment({ invoice: id });
    this.refresh();
  }

  /** The invoice is shown even if its notices can't be read. The next reading of the list then tries again. */
  async #load(id, newestFirst) {
    const read = (id, query) => this.#account.api.get(`/v1/invoices/${encodeURIComponent(id)}`, query);
    // During an upgrade, a gateway of the earlier release refuses `details`.
    const without = (error) => (error.status === 422 ? read(id, { type_amounts: true }) : Promise.reject(error));
    const invoice =
      id === this.#shown?.id ? this.#shown : await read(id, { type_amounts: true, details: true }).catch(without);
    const ids = newestFirst.map((each) => each.id);
    const notices = await noticesFor(this.#account, invoice, ids.slice(ids.indexOf(id) + 1), read).catch(() => null);
    return notices ? { ...invoice, notices } : invoice;
  }

  async #read() {
    if (byId("invoices").hidden) return;
    const { api, advertiser, times } = this.#account;
    const newestFirst = (await api.get("/v1/invoices", { advertiser })).invoices.reverse();
    this.#list.show(newestFirst);
    const id = this.#wanted ?? newestFirst[0]?.id;
    const missing = id != null && !newestFirst.some((each) => each.id === id);
    if (id != null && !missing) {
      const invoice = id === this.#shown?.id && this.#shown.notices ? this.#shown : await this.#load(id, newestFirst);
      if (id !== (this.#wanted ?? id)) return;
      if (invoice !== this.#shown || times.zone !== this.#zone) showInvoice(invoice, times, false);
      [this.#shown, this.#zone] = [invoice, times.zone];
    }
    byId("invoice").hidden = id == null || missing;
    fill(byId("invoice-error"), missing && "The invoice that the address names is not one of these.");
    if (this.#focus) byId("invoice-title").focus();
    this.#focus = false;
  }
}
