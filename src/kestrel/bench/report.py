"""Turns measures into figures, and figures into lines. Scripts depend on the names and on the last lines."""

import math
from itertools import product
from typing import Any

import msgspec

from kestrel.bench.ledger import Ledger
from kestrel.bench.measures import Histogram, Measures
from kestrel.bench.plan import CLOCKS_APART_S, Plan
from kestrel.bench.readers import QUERIES
from kestrel.bench.usage import REPLAY
from kestrel.limits import STALE_AFTER_MS

_BEHIND_MS = 50.0
_WORST_OF_S = 10
_FRESH_S = 0.5
_ALL, _LARGEST = ("fresh_by_second",), ("fresh_largest",)
_OTHER_PARTITIONS = ("fresh_other_partitions",)
_OTHERS = ("fresh_neighbours", *_OTHER_PARTITIONS)
_TALLIES = (
    "given_up",
    "unconfirmed",
    "connections_broken",
    "stream_messages",
    "streams_moved",
    "streams_broken",
    "streams_silent",
    "stale_answers",
    "silently_old",
    "reads_failed",
    "closings_missing",
    "probes_missing",
    "rows_checked",
    "events_checked",
)
Figures = dict[str, Any]


def _latency(histogram: Histogram) -> Figures:
    shares = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1.0}
    if not histogram.count:
        return {"samples": 0, **dict.fromkeys(shares)}
    return {"samples": histogram.count, **{name: round(histogram.quantile(s) * 1000, 1) for name, s in shares.items()}}


def _under(prefix: str, measures: Measures) -> dict[str, float]:
    return {
        name.removeprefix(prefix): value for name, value in sorted(measures.sums.items()) if name.startswith(prefix)
    }


def _ratio(amount: float, divisor: float) -> int | None:
    return round(amount / divisor) if divisor else None


def _over_time(plan: Plan, measures: Measures) -> list[Figures]:
    rows = []
    for index in range(math.ceil(plan.load.duration / plan.interval)):
        seconds = min(plan.interval, plan.load.duration - index * plan.interval)
        rows.append(
            {
                "second": round(index * plan.interval),
                "saved_per_s": _ratio(measures.sums.get(f"saved@{index}", 0), seconds),
                "freshness_p99_ms": _latency(measures.histogram(f"freshness@{index}"))["p99"],
                "acknowledgement_p99_ms": _latency(measures.histogram(f"acknowledgement@{index}"))["p99"],
                "memory_mib": _ratio(measures.sums.get(f"memory@{index}", 0), 2**20) or None,
            }
        )
    return rows


def _replay(plan: Plan, measures: Measures) -> Figures | None:
    sums, cutover = measures.sums, measures.peaks.get("cutover_at")
    if "replays" not in sums:
        return None
    return {
        "started": int(sums["replays"]),
        "events_per_s": _ratio(sums.get("replayed", 0), plan.load.duration),
        "events_per_cpu_second": _ratio(sums.get("replayed", 0), sums.get(f"cpu:{REPLAY}", 0)),
        "progressing_percent": round(min(100, 100 * sums["replay_progressing_s"] / plan.load.duration)),
        "cutover_at_s": cutover and round(cutover, 1),
    }


def _dashboards(plan: Plan, measures: Measures, cpu: float) -> Figures:
    answered = measures.sums.get("polls_answered", 0)
    return {
        "answered_per_s": _ratio(answered, plan.load.duration),
        **{name: int(measures.sums.get(f"polls_{name}", 0)) for name in ("refused", "failed")},
        "windows_checked": int(measures.sums.get("polled_windows_checked", 0)),
        **{f"{name}_ms": ms for name, ms in _latency(measures.overall("poll")).items() if name != "samples"},
        "polls_per_cpu_second": _ratio(answered, cpu),
    }


def _by_second(plan: Plan, measures: Measures) -> list[Figures]:
    """Shows whether a closing, a cutover or a replay's switch makes a spike."""
    return [
        {
            "second": second,
            "freshness_p99_ms": _latency(measures.histogram(f"fresh_by_second@{second}"))["p99"],
            "largest_p99_ms": _latency(measures.histogram(f"fresh_largest@{second}"))["p99"],
            "poll_p99_ms": _latency(measures.histogram(f"poll@{second}"))["p99"],
        }
        for second in range(math.ceil(plan.load.duration))
    ]


def _large(measures: Measures) -> Figures:
    top, freshness = _latency(measures.overall("large_top")), _latency(measures.overall("large_freshness"))
    return {
        "first_top_ms": round(1000 * measures.peaks.get("large_first_top", 0), 1),
        **{f"top_{name}_ms": top[name] for name in ("p50", "p99")},
        **{f"freshness_{name}_ms": freshness[name] for name in ("p50", "p99")},
    }


def _flood(plan: Plan, measures: Measures, index: int) -> Figures:
    turn, sums = plan.load.turn, measures.sums
    intervals = range(round(index * turn / plan.interval), math.ceil((index + 1) * turn / plan.interval))

    def p99(name: str) -> Any:
        total = Histogram()
        for interval in intervals:
            total.merge(measures.histogram(f"{name}@{interval}"))
        return _latency(total)["p99"]

    return {
        "flood": plan.load.floods[index],
        **{f"{name}_per_s": _ratio(sums.get(f"flood_{name}:{index}", 0), turn) for name in ("answered", "refused")},
        "left": int(sums.get(f"flood_left:{index}", 0)),
        **{f"{name}_p99_ms": p99(name) for name in ("freshness", "others_read", "log", "large_top", "large_freshness")},
        "leader_changes": int(sums.get(f"leader_changes:{index}", 0)),
        "memory_mib": _ratio(max(sums.get(f"memory@{interval}", 0) for interval in intervals), 2**20) or None,
    }


def _ten_seconds(measures: Measures, begin: float, end: float, names: tuple[str, ...]) -> dict[int, float]:
    """The p99 of freshness among events due in each ten whole seconds in a row, by the first of those."""
    first, last, found = int(begin), math.ceil(end), {}
    for start in range(first, max(first, last - _WORST_OF_S) + 1):
        total = Histogram()
        for name, second in product(names, range(start, min(start + _WORST_OF_S, last))):
            total.merge(measures.histogram(f"{name}@{second}"))
        found[start] = total.quantile(0.99)
    return found


def _worst(measures: Measures, begin: float, end: float, names: tuple[str, ...] = _ALL) -> Figures:
    start, p99 = max(_ten_seconds(measures, begin, end, names).items(), key=lambda each: each[1])
    return {"freshness_p99_ms": round(1000 * p99, 1) if p99 else None, "from_second": start if p99 else None}


def _step(plan: Plan, measures: Measures) -> Figures:
    """The largest advertiser is fresh from the second after which no ten are stale. None if the last ten are."""
    begin, end = plan.load.step_at, plan.load.duration
    p99s = _ten_seconds(measures, begin, end, _LARGEST)
    fresh_from = max((start + 1 for start, p99 in p99s.items() if not 0 < p99 <= _FRESH_S), default=int(begin))
    return {
        "second": round(begin),
        "fresh_after_s": fresh_from - int(begin) if fresh_from in p99s else None,
        "other_partitions_worst_10s_p99_ms": _worst(measures, begin, end, _OTHER_PARTITIONS)["freshness_p99_ms"],
    }


def _fault(plan: Plan, measures: Measures, index: int) -> Figures:
    load = plan.load
    begin, end = load.fault_span(index)
    share = load.duration / len(load.faults)
    return {
        "fault": load.faults[index],
        "second": round(begin),
        "seconds": round(end - begin),
        "worst_10s_p99_ms": _worst(measures, index * share, (index + 1) * share)["freshness_p99_ms"],
        "after_10s_p99_ms": _worst(measures, begin + _WORST_OF_S, (index + 1) * share)["freshness_p99_ms"],
    }


def _silently_old(plan: Plan, measures: Measures) -> list[str]:
    """An answer's age is taken on arrival. So the generator's own delay is allowed for, and a fault's can't be."""
    age = measures.peaks.get("silently_old", 0)
    allowed = STALE_AFTER_MS / 1000 + CLOCKS_APART_S + measures.overall("generator_lag").longest
    return [f"an answer of {age:.1f} s ago was not marked stale"] if age > allowed and not plan.load.faults else []


def figures_of(plan: Plan, measures: Measures, ledgers: list[Ledger]) -> Figures:
    """A run with a failure has no score: its freshness and its events per CPU-second are null."""
    sums, duration = measures.sums, plan.load.duration
    differences = [ledger.differences(plan.load.shape.advertisers) for ledger in ledgers]
    wrong = sum(count for count, _ in differences)
    failures = [*measures.failures, *_silently_old(plan, measures)]
    ok = not wrong and not failures
    saved, cpu = sum(_under("saved@", measures).values()), _under("cpu:", measures)
    live_cpu = sum(cpu.values()) - cpu.get(REPLAY, 0)
    lag = _latency(measures.overall("generator_lag"))
    latencies = ("acknowledgement", "closed_to_exact", "pending_to_saved", *(f"read_{kind}" for kind in QUERIES))
    return {
        "ok": ok,
        "wrong_groups": wrong,
        "failures": [*failures, *(example for _, examples in differences for example in examples)],
        "seed": plan.seed,
        "load": msgspec.to_builtins(plan.load),
        "over_time": _over_time(plan, measures),
        "by_second": _by_second(plan, measures),
        "generator": {
            "fell_behind": (lag["p99"] or 0) > _BEHIND_MS,
            "lag_p99_ms": lag["p99"],
            "lag_max_ms": lag["max"],
            "cores": round(sums.get("generator_cpu", 0) / duration, 2),
            "busiest_percent": round(100 * measures.peaks.get("generator_busiest", 0)),
        },
        "offered_per_s": _ratio(sums.get("offered", 0), duration),
        "saved_per_s": _ratio(saved, duration),
        "refused_percent": round(100 * sums.get("refused", 0) / max(1, sums.get("attempted", 0)), 4),
        "requests_for_each_batch": round(sums.get("requests", 0) / max(1, sums.get("batches", 0)), 3),
        "longest_pause_ms": round(1000 * measures.peaks.get("pause", duration), 1),
        **{name: int(sums.get(name, 0)) for name in _TALLIES},
        **{f"{name}_ms": _latency(measures.overall(name)) for name in latencies},
        "replay": _replay(plan, measures),
        **({"rule_change_ms": _latency(changes)} if (changes := measures.overall("rule_change")).count else {}),
        "disk_bytes": {kind: int(size) for kind, size in _under("disk:", measures).items()},
        "cores": {kind: round(seconds / duration, 3) for kind, seconds in cpu.items()},
        **({"dashboards": _dashboards(plan, measures, live_cpu)} if plan.load.polls else {}),
        **({"large": _large(measures)} if plan.load.large_campaigns else {}),
        "floods": [_flood(plan, measures, index) for index in range(len(plan.load.floods))],
        "faults": [_fault(plan, measures, index) for index in range(len(plan.load.faults))],
        **({"step": _step(plan, measures)} if plan.load.step else {}),
        "worst_10s_largest": _worst(measures, 0, duration, _LARGEST) if ok else None,
        "worst_10s_others": _worst(measures, 0, duration, _OTHERS) if ok else None,
        "worst_10s": _worst(measures, 0, duration) if ok else None,
        "freshness_ms": _latency(measures.overall("freshness")) if ok else None,
        "saved_events_per_cpu_second": _ratio(saved, live_cpu) if ok else None,
    }


def _text(value: Any) -> str:
    if isinstance(value, dict):
        return " ".join(f"{name}={_text(each)}" for name, each in value.items()) or "none"
    return "none" if value is None else str(value).lower()


def _table(rows: list[Figures]) -> list[str]:
    cells = [*map(list, rows[:1]), *([_text(value) for value in row.values()] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return ["  ".join(map(str.rjust, line, widths)) for line in cells]


def lines_of(figures: Figures) -> list[str]:
    rest = dict(figures)
    ok, failures, load, rows = (rest.pop(name) for name in ("ok", "failures", "load", "over_time"))
    del rest["by_second"]
    freshness, efficiency = rest.pop("freshness_ms"), rest.pop("saved_events_per_cpu_second")
    lines = ["load: " + _text({name: load[name] for name in ("rate", "requests", "senders", "streams", "queries")})]
    floods, faults = rest.pop("floods"), rest.pop("faults")
    lines += [*_table(rows), *(f"{name}: {_text(value)}" for name, value in rest.items()), *_table(floods)]
    lines += _table(faults)
    if figures["generator"]["fell_behind"]:
        lines.append("WARNING: the generator fell behind, and its delay is in every latency; give it more --processes")
    if not ok:
        return [*lines, *(f"FAILED: {failure}" for failure in failures), "NO SCORE"]
    return [
        *lines,
        "every count is right",
        f"freshness_samples: {freshness['samples']}",
        *(f"freshness_{name}_ms: {_text(freshness[name])}" for name in ("p50", "p99", "max")),
        f"saved_events_per_cpu_second: {_text(efficiency)}",
    ]
