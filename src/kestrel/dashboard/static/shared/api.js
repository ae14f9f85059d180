// Requests to the cluster, through whichever gateway answers. The token goes only into the Authorization header.

import { sleep } from "./pace.js";

const FIRST_PATIENCE_MS = 5000;
const MOST_PATIENCE_MS = 80_000;
const ORDER_PATIENCE_MS = 30_000;
const ORDER_TRIES = 10;
const SILENCE_MS = 4000;
const DOUBT_MS = 1100;
const SIGN_OF_LIFE_MS = 400;
const BETWEEN_MOVES_MS = 5000;
/** After so long without an answer, the page states its clock. A cluster that was stopped meanwhile waits for that. */
const IDLE_MS = 60_000;

/** Where the pages are served from, without the last slash. Behind a proxy it may have a path. */
export const ROOT = new URL(".", location.href).href.slice(0, -1);

/** A page under a path is behind a proxy, even if that has told the gateway its own name. */
const others = () => (ROOT === location.origin ? document.querySelector("meta[name=gateways]").content : "");

/** The cluster's answer to a request that failed. */
export class Problem extends Error {
  constructor({ status, type, detail, version }) {
    super(detail);
    this.status = status;
    this.version = version;
    this.cursorRefused = type === "/problems/cursor-ahead-of-the-log";
    this.passing = !this.cursorRefused && (status === 429 || status >= 500);
  }
}

export class NoAnswer extends Error {
  passing = true;

  constructor() {
    super("no gateway answers");
  }
}

/** No gateway answered the question that comes before an order, so the order itself never left. */
export class NotSent extends Error {
  constructor() {
    super("no gateway answers, so the order was not sent");
  }
}

export class Api {
  #token;
  #gateways = [...new Set([ROOT, ...others().split(" ").filter(Boolean)])];
  #patience = new Map();
  #signOfLifeMs = SIGN_OF_LIFE_MS;
  #movedAt = -Infinity;
  #lastToAnswer = ROOT;
  #answeredAt = -Infinity;
  /** The gateways that have left a request unanswered, and have not been heard from since. */
  #silent = new Set();
  #probing = new Set();

  /** Called with the problem when the cluster stops accepting the token. */
  onUnauthorized = () => {};

  constructor(token) {
    this.#token = token;
  }

  get gateway() {
    return this.#gateways[0];
  }

  get gateways() {
    return [...this.#gateways];
  }

  /** Where to open another page: where this one came from, unless that has stopped answering. */
  async rootOfPages() {
    return this.#lastToAnswer === ROOT || (await answers(ROOT, AbortSignal.timeout(DOUBT_MS)))
      ? ROOT
      : this.#lastToAnswer;
  }

  /** Resolves once some gateway is seen to answer, so that a page can be loaded from it. `ROOT` is asked first. */
  async liveRoot() {
    for (let ms = DOUBT_MS; ; ms = Math.min(2 * ms, SILENCE_MS)) {
      for (const gateway of new Set([ROOT, this.#lastToAnswer, ...this.#gateways])) {
        if (await answers(gateway, AbortSignal.timeout(ms))) return gateway;
      }
      await sleep(SIGN_OF_LIFE_MS);
    }
  }

  /** From now on every request fails without being sent. */
  forgetToken() {
    [this.#token, this.onUnauthorized] = [null, () => {}];
  }

  /**
   * Moves on to the next gateway, unless another request has already done so. Silent ones come last, until a probe
   * finds them alive: in an outage, a gateway that answers some requests with 503 may be the only one left.
   */
  leave(gateway) {
    if (gateway !== this.gateway) return;
    this.#gateways.push(this.#gateways.shift());
    this.#gateways.sort((a, b) => this.#silent.has(a) - this.#silent.has(b));
    for (const other of this.#silent) if (other !== gateway) this.#probe(other);
  }

  async #probe(gateway) {
    if (this.#probing.has(gateway)) return;
    this.#probing.add(gateway);
    if (await answers(gateway, AbortSignal.timeout(SILENCE_MS))) this.#silent.delete(gateway);
    this.#probing.delete(gateway);
  }

  /** Follows a gateway's advice that others are better. All may say so, when most of the cluster is down. */
  #avoid(gateway) {
    if (this.#gateways.length < 2 || performance.now() < this.#movedAt + BETWEEN_MOVES_MS) return;
    this.#movedAt = performance.now();
    this.leave(gateway);
  }

  /** Tells a silent gateway from a slow query. The browser's own link may be slow, so each silence earns more time. */
  async #isSilent(gateway) {
    const signal = AbortSignal.timeout(this.#signOfLifeMs);
    const silent = !(await answers(gateway, signal)) && signal.aborted;
    this.#signOfLifeMs = silent ? Math.min(2 * this.#signOfLifeMs, SILENCE_MS) : SIGN_OF_LIFE_MS;
    return silent;
  }

  get(path, query = {}, options = {}) {
    return this.#anywhere((gateway) => this.#whole("GET", `${path}?${parameters(query)}`, { ...options, gateway }));
  }

  /** Tries up to three gateways. */
  async #anywhere(request) {
    for (const tried = []; ;) {
      tried.push(this.#gateways.find((gateway) => !tried.includes(gateway)));
      try {
        return await request(tried.at(-1));
      } catch (error) {
        if (!(error instanceof NoAnswer) || tried.length === Math.min(3, this.#gateways.length)) throw error;
      }
    }
  }

  /**
   * Sends an order. `body` may be JSON text already.
   *
   * It first asks for the version of what the order changes. That has no effect, so it also finds a live gateway. The
   * order names the version, so that it can't undo a later order if it arrives late.
   *
   * If the version has passed, the cause is another order, or a copy of this one that the browser sent by itself.
   * With a `key` the cluster knows such a copy, so the order is sent again. Without one it only asks whether it holds.
   */
  async post(path, body, key = null) {
    const options = { body: typeof body === "string" ? body : JSON.stringify(body), patience: ORDER_PATIENCE_MS, key };
    const send = (version) => this.#whole("POST", path, { ...options, version });
    const ask = (gateway) => ((options.gateway = gateway), send("?"));
    for (let version = "?", tries = 0; ; tries++) {
      try {
        return await (version === "?" ? this.#anywhere(ask) : send(version));
      } catch (error) {
        if (version === "?" && error instanceof NoAnswer) throw new NotSent();
        if (error.status !== 412 || version === "=") throw error;
        version = version === "?" || (key && tries < ORDER_TRIES) ? error.version : "=";
      }
    }
  }

  /** Yields the data of server-sent events. It ends when the gateway advises leaving, or by throwing. */
  async *stream(path, query, signal) {
    const gateway = this.gateway;
    let failed = false;
    for await (const line of this.#lines(path, query, signal)) {
      if (line === ": avoid") {
        this.#avoid(gateway);
        if (gateway !== this.gateway) return;
      }
      failed ||= line === "event: error";
      if (!line.startsWith("data: ")) continue;
      const data = JSON.parse(line.slice("data: ".length));
      if (failed) throw this.#problem(gateway, data);
      yield data;
    }
  }

  /** Yields lines of JSON, until the caller has the one that it waits for. It ends only by throwing. */
  async *lines(path, query, signal) {
    const gateway = this.gateway;
    for await (const line of this.#lines(path, query, signal)) {
      const message = JSON.parse(line);
      if (message.problem) throw this.#problem(gateway, message.problem);
      yield message;
    }
  }

  async *#lines(path, query, signal) {
    const gateway = this.gateway;
    const pieces = [];
    for await (const text of this.#exchange("GET", `${path}?${parameters(query)}`, { signal })) {
      const ends = text.split("\n");
      const unfinished = ends.pop();
      for (const end of ends) yield pieces.splice(0).join("") + end;
      pieces.push(unfinished);
    }
    this.leave(gateway);
    throw new NoAnswer();
  }

  async #whole(method, target, options) {
    const pieces = [];
    for await (const text of this.#exchange(method, target, options)) pieces.push(text);
    return JSON.parse(pieces.join(""));
  }

  /** Yields the body as it arrives. A gateway that hangs counts as dead, but a slow query gets longer each time. */
  async *#exchange(method, target, { body, signal, patience, version, key, gateway = this.gateway }) {
    const path = target.split("?")[0];
    const allowed = patience ?? this.#patience.get(path) ?? FIRST_PATIENCE_MS;
    const began = performance.now();
    const connection = new AbortController();
    const cut = () => connection.abort();
    const within = (ms, promise) => {
      const timers = [setTimeout(cut, ms)];
      const doubt = async () => (await this.#isSilent(gateway)) && timers.length && cut();
      if ((method === "GET" || version === "?") && this.#gateways.length > 1) timers.push(setTimeout(doubt, DOUBT_MS));
      return promise.finally(() => timers.splice(0).forEach(clearTimeout));
    };
    signal?.throwIfAborted();
    if (this.#token == null) throw new NoAnswer();
    signal?.addEventListener("abort", cut);
    try {
      const headers = { Authorization: `Bearer ${this.#token}`, ...(body && { "Content-Type": "application/json" }) };
      if (version !== undefined) headers["If-Version"] = version;
      // A page may not set `Date`.
      if (gateway === ROOT && Date.now() - this.#answeredAt > IDLE_MS) headers["Kestrel-Date"] = new Date().toUTCString();
      if (key) headers["Idempotency-Key"] = key;
      const request = { method, headers, body, signal: connection.signal, redirect: "error" };
      const response = await within(allowed, fetch(gateway + target, request));
      this.#lastToAnswer = gateway;
      this.#silent.delete(gateway);
      this.#patience.set(path, Math.max(FIRST_PATIENCE_MS, 2 * (performance.now() - began)));
      if (response.headers.has("Kestrel-Avoid")) this.#avoid(gateway);
      if (!response.ok) throw this.#problem(gateway, await within(SILENCE_MS, problemOf(response)));
      this.#answeredAt = Date.now();
      const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
      for (let read; !(read = await within(SILENCE_MS, reader.read())).done;) yield read.value;
    } catch (error) {
      signal?.throwIfAborted();
      if (error instanceof Problem) throw error;
      if (connection.signal.aborted) this.#patience.set(path, Math.min(2 * allowed, MOST_PATIENCE_MS));
      this.#silent.add(gateway);
      this.leave(gateway);
      throw new NoAnswer();
    } finally {
      signal?.removeEventListener("abort", cut);
      cut();
    }
  }

  #problem(gateway, document) {
    const problem = new Problem(document);
    if (problem.passing) this.leave(gateway);
    if (problem.status === 401) this.onUnauthorized(problem);
    return problem;
  }
}

const answers = (gateway, signal) => fetch(`${gateway}/readyz`, { mode: "no-cors", signal }).then(Boolean, () => false);

/** Unlike `crypto.randomUUID`, this also works on a page that came without TLS. */
export const randomName = () =>
  [...crypto.getRandomValues(new BigUint64Array(2))].map((part) => part.toString(36)).join("");

const parameters = (query) => new URLSearchParams(Object.entries(query).filter(([, value]) => value != null));

/** A proxy's error page is not a problem document. */
async function problemOf(response) {
  const document = await response.json().catch(() => null);
  return { detail: `the gateway answered with status ${response.status}`, ...document, status: response.status };
}
