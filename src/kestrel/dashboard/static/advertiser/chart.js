// One bar for each window: solid if exact, hatched if provisional, with a line at the cutover.
// A bar that is a stack of several keys is pale where it is provisional.

import { STEP_MS } from "./ranges.js";

const STRIDES = { minute: [5, 10, 15, 30], hour: [1, 2, 3, 6, 12, 24, 48], day: [1, 2, 7, 14, 28] };
const LABEL_PX = 64;
const WHOLE_TICKS = Array.from({ length: 16 }, (_, power) => [1, 2, 5].map((digit) => digit * 10 ** power)).flat();
const FINE_TICKS = [...WHOLE_TICKS.slice(0, 15).map((tick) => Number(`${tick}e-5`)), ...WHOLE_TICKS];
const KEYS = { ArrowLeft: -1, ArrowRight: 1, PageUp: -10, PageDown: 10, Home: -Infinity, End: Infinity };

export class Chart {
  #parent;
  #times;
  #plot;
  #stacked;
  #view = null;
  #ordinals = new Map();

  /** `onPoint(window, pin)` reports the window under the pointer or the keyboard, or null. `stacked` names colours. */
  constructor(parent, times, onPoint, stacked = null) {
    this.#stacked = stacked;
    this.#parent = parent;
    this.#times = times;
    this.#plot = new uPlot(this.#options(), this.#data(), parent);
    new ResizeObserver(() => parent.clientWidth && this.#plot.setSize(this.#size())).observe(parent);
    matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => this.#plot.redraw(true, true));

    const { over } = this.#plot;
    const under = (event) => this.#at(Math.round(this.#plot.posToVal(event.offsetX, "x")));
    over.addEventListener("pointermove", (event) => onPoint(under(event), false));
    over.addEventListener("pointerleave", () => onPoint(null, false));
    over.addEventListener("pointerup", (event) => onPoint(under(event), true));
    parent.addEventListener("keydown", (event) => {
      if (!this.#view || !(event.key in KEYS || event.key === "Escape")) return;
      event.preventDefault();
      onPoint(event.key === "Escape" ? null : this.#at(this.#view.selected + KEYS[event.key]), true);
    });
  }

  /** `view` has `windows`, their `values`, the `measure`, the `step` and the `selected` index, or is null.
   * A stacked chart has `layers` in place of `values`: those of each colour, from the bottom up. */
  show(view) {
    if (view?.step !== this.#view?.step || this.#ordinals.size > 1000) this.#ordinals.clear();
    this.#view = view;
    this.#plot.setData(this.#data());
    // The bars are placed by index, so time moves on without a change of scale, and uPlot would keep its labels.
    this.#plot.redraw(false, true);
  }

  /** A stack is drawn from its top down, each layer over the one before. */
  #data() {
    const { windows = [], values, layers } = this.#view ?? {};
    const indexes = windows.map((_, index) => index);
    const of = (kind) => indexes.map((index) => (windows[index].kind === kind ? values[index] : null));
    const upTo = (top) => indexes.map((index) => layers.slice(0, top + 1).reduce((sum, each) => sum + each[index], 0));
    return [indexes, ...(this.#stacked?.map((_, top) => upTo(top)).reverse() ?? [of("exact"), of("provisional")])];
  }

  #series() {
    const bars = { paths: uPlot.paths.bars({ size: [0.74, 56] }), points: { show: false } };
    const solid = (name) => ({ ...bars, width: 0, fill: () => this.#colour(name) });
    const hatched = { ...bars, width: 1, stroke: () => this.#colour("provisional"), fill: () => this.#hatching() };
    return this.#stacked?.map(solid).reverse() ?? [solid("exact"), hatched];
  }

  #at(index) {
    const windows = this.#view?.windows ?? [];
    return windows[Math.max(0, Math.min(index, windows.length - 1))] ?? null;
  }

  #size() {
    return { width: this.#parent.clientWidth || 600, height: this.#parent.clientHeight || 280 };
  }

  #colour(name) {
    return getComputedStyle(this.#parent).getPropertyValue(`--${name}`);
  }

  #font(weight, scale = 1) {
    return `${weight} ${12 * scale}px ${getComputedStyle(this.#parent).fontFamily}`;
  }

  #options() {
    const axis = { stroke: () => this.#colour("muted"), font: this.#font(400), ticks: { show: false } };
    return {
      ...this.#size(),
      // A label is centred on its bar, so half of the last one lies past the plot.
      padding: [26, LABEL_PX / 2 - 8, 0, 0],
      legend: { show: false },
      cursor: { show: false },
      scales: {
        x: { time: false, range: () => [-0.6, (this.#view?.windows.length ?? 1) - 0.4] },
        y: { range: (_, low, high) => [0, Math.max(1.05 * high || 0, this.#view?.measure.whole ? 4 : 0) || 0.01] },
      },
      series: [{}, ...this.#series()],
      axes: [
        {
          ...axis,
          size: 30,
          gap: 9,
          grid: { show: false },
          splits: () => this.#ticks(),
          values: (_, indexes) => indexes.map((index) => this.#label(index)),
        },
        {
          ...axis,
          size: 46,
          space: 44,
          grid: { stroke: () => this.#colour("line"), width: 1 },
          incrs: () => (this.#view?.measure.whole ? WHOLE_TICKS : FINE_TICKS),
          values: (_, ticks) => ticks.map((tick) => this.#view?.measure.tick(tick) ?? ""),
        },
      ],
      hooks: { drawClear: [() => this.#drawSelection()], draw: [() => this.#drawCutover()] },
    };
  }

  /** The number of steps since 1970 by the zone's clocks, so that ticks fall on round local times. */
  #ordinal({ start }) {
    if (!this.#ordinals.has(start)) this.#ordinals.set(start, this.#times.wall(start) / STEP_MS[this.#view.step]);
    return Math.floor(this.#ordinals.get(start));
  }

  #ticks() {
    if (!this.#view) return [];
    const { windows, step } = this.#view;
    const least = (LABEL_PX * windows.length) / (this.#size().width - 76);
    const stride = STRIDES[step].find((each) => each >= least) ?? STRIDES[step].at(-1);
    return windows.flatMap((window, index) => (this.#ordinal(window) % stride ? [] : [index]));
  }

  #label(index) {
    const window = this.#at(index);
    const dated = this.#view.step === "day" || (this.#view.step === "hour" && this.#ordinal(window) % 24 === 0);
    return this.#times[dated ? "day" : "minute"](window.start);
  }

  #hatching() {
    const side = Math.round(6 * uPlot.pxRatio);
    const tile = Object.assign(document.createElement("canvas"), { width: side, height: side });
    const pen = Object.assign(tile.getContext("2d"), { strokeStyle: this.#colour("provisional"), lineWidth: side / 4 });
    for (const shift of [-side, 0, side]) {
      pen.moveTo(shift - side, 2 * side);
      pen.lineTo(shift + 2 * side, -side);
    }
    pen.stroke();
    return pen.createPattern(tile, "repeat");
  }

  /** In canvas pixels, where the window at `index` begins. */
  #edge(index) {
    return Math.round(this.#plot.valToPos(index - 0.5, "x", true));
  }

  #drawSelection() {
    if (!this.#view) return;
    const { ctx, bbox } = this.#plot;
    const [left, right] = [this.#edge(this.#view.selected), this.#edge(this.#view.selected + 1)];
    ctx.save();
    ctx.fillStyle = this.#colour("selection");
    ctx.fillRect(left, bbox.top, right - left, bbox.height);
    ctx.restore();
  }

  #makePale(first) {
    const [{ ctx, bbox }, left] = [this.#plot, this.#edge(first)];
    ctx.save();
    Object.assign(ctx, { globalCompositeOperation: "destination-out", globalAlpha: 0.45, fillStyle: "black" });
    ctx.fillRect(left, bbox.top, bbox.left + bbox.width - left, bbox.height);
    ctx.restore();
  }

  #drawCutover() {
    const first = this.#view?.windows.findIndex(({ kind }) => kind === "provisional") ?? -1;
    if (first >= 0 && this.#stacked) this.#makePale(first);
    if (first < 1) return;
    const { ctx, bbox } = this.#plot;
    const [x, unit] = [this.#edge(first), uPlot.pxRatio];
    ctx.save();
    Object.assign(ctx, { strokeStyle: this.#colour("text"), fillStyle: this.#colour("text"), lineWidth: unit });
    Object.assign(ctx, { font: this.#font(600, unit), textBaseline: "top" });
    ctx.setLineDash([4 * unit, 3 * unit]);
    ctx.beginPath();
    ctx.moveTo(x, 2 * unit);
    ctx.lineTo(x, bbox.top + bbox.height);
    ctx.stroke();
    const { start } = this.#at(first);
    const label = `Exact before ${this.#times[this.#view.step === "day" ? "day" : "minute"](start)}`;
    const fits = ctx.measureText(label).width + 8 * unit < x;
    ctx.textAlign = fits ? "right" : "left";
    ctx.fillText(label, x + (fits ? -6 : 6) * unit, 4 * unit);
    ctx.restore();
  }
}
