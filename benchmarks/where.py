"""Tables of where the time went in a profiled run on separate machines: phases, the long tail, and its causes."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from statistics import fmean
from typing import NamedTuple

import numpy as np

from benchmarks.observed import Observed, cpu_share
from benchmarks.profiles import Clocks
from kestrel.timeline.stripes import is_stripe

STAGES = ("kernel", "gateway", "network", "leader", "commit", "fold", "fetch", "write")
"""See `kestrel.metrics.Stages`. The last two are a stream's."""
SLOW, FULL = 0.2, 0.7
"""A loop is slow in a second in which it loses the first share, and full if it runs for the second."""
KINDS_OF_TIME = {
    "computing": ("user", "nice"),
    "in the kernel": ("system", "irq", "softirq"),
    "waiting for the disk": ("iowait",),
    "withheld by the host": ("steal",),
    "idle": ("idle",),
}


class Turn(NamedTuple):
    """The seconds until half, nine tenths and all of its logs had answered, and the answer that came last."""

    second: int
    gateway: str
    half: float
    most: float
    last: float
    log: int
    leader: str
    held: float


class Traces:
    def __init__(self, machines: list[Observed], start: float) -> None:
        self.stores = [each for each in machines if each.loops]
        self.machine_of = {node: each for each in self.stores for node in each.loops}
        self.loops = {node: _by_second(clocks) for each in self.stores for node, clocks in each.loops.items()}
        self.waits = defaultdict[tuple[str, str, int], list[float]](list)
        """By stage, node and second."""
        self.turns: list[Turn] = []
        self.led = defaultdict[str, set[int]](set)
        seconds = min(map(len, self.loops.values()))
        for used in (used for each in self.stores for used in each.processes):
            for at, stage, waited in used.waits:
                self.waits[stage, used.node, int(at - start)].append(waited)
            for at, answers in used.turns:
                if answers and 0 <= at - start < seconds:
                    times, (log, leader, last, held) = [answer[2] for answer in answers], answers[-1]
                    half, most = np.quantile(times, (0.5, 0.9), method="lower")
                    self.turns.append(Turn(int(at - start), used.node, half, most, last, log, leader, held))
                for log, leader, *_ in answers:
                    self.led[leader].add(log)

    def lost(self, node: str, second: int) -> tuple[float, float]:
        """The share that the host withheld from its machine, and the share that its loop waited for a core."""
        return cpu_share(self.machine_of[node].seconds[second], "steal"), self.loops[node][second].queued

    def cause(self, turn: Turn) -> str:
        (withheld, queued), loop = self.lost(turn.leader, turn.second), self.loops[turn.leader][turn.second]
        commit_s = max(self.waits.get(("commit", turn.leader, turn.second), [0]))
        if max(withheld, queued) > SLOW:
            return "a slower machine" if withheld > queued else "no free core on the leader's machine"
        if loop.user + loop.system > FULL:
            return f"more work: a {'stripe' if is_stripe(turn.log) else 'home'}'s loop was full"
        if min(commit_s, turn.held) > turn.last / 2:
            return "waiting for followers"
        if turn.held > turn.last / 2:
            return "waiting in a leader that had room"
        return "a slow gateway" if sum(self.lost(turn.gateway, turn.second)) > SLOW else "the way there and back"


def _by_second(clocks: list[Clocks]) -> list[Clocks]:
    return [Clocks(b.user - a.user, b.system - a.system, b.queued - a.queued) for a, b in pairwise(clocks)]


def _row(*cells: object) -> str:
    return "| " + " | ".join(map(str, cells)) + " |"


def _head(*cells: str) -> str:
    return "\n" + _row(*cells) + "\n" + "|---" * len(cells) + "|"


def _ms(values: Sequence[float], *shares: float) -> list[str]:
    return [f"{1000 * each:,.0f}" for each in np.quantile(values, shares)]


def _percents(values: Sequence[float]) -> str:
    return "; ".join(f"{100 * each:.0f}" for each in (fmean(values), *np.quantile(values, (0.9, 1))))


def _phases(traces: Traces) -> Iterator[str]:
    yield _head("Phase, ms", "Typical", "Slowest 1%", "Mean on half of the machines", "On 90%", "On the last")
    for stage in STAGES:
        by_host = defaultdict[str, list[float]](list)
        for (name, node, _), waits in traces.waits.items():
            by_host[traces.machine_of[node].host] += waits if name == stage else []
        if means := [fmean(waits) for waits in by_host.values() if waits]:
            everywhere = [each for waits in by_host.values() for each in waits]
            yield _row(stage, *_ms(everywhere, 0.5, 0.99), *_ms(means, 0.5, 0.9, 1))
    yield _head("A turn's logs had answered, ms", "Typical", "Mean", "Slowest 1%")
    for name, field in ("Half", "half"), ("90%", "most"), ("All", "last"):
        times = [getattr(turn, field) for turn in traces.turns]
        yield _row(name, *_ms(times, 0.5), f"{1000 * fmean(times):.0f}", *_ms(times, 0.99))


def _uses(traces: Traces) -> Iterator[str]:
    yield _head("Machines' cores", "% in the mean; on 90% of them; at most")
    for kind, names in KINDS_OF_TIME.items():
        yield _row(kind, _percents([cpu_share(each.counters, *names) for each in traces.stores]))
    yield _head("Nodes' loops, % likewise", "Nodes", "Computing", "In the kernel", "Waiting for a core")
    roles = defaultdict[str, list[list[Clocks]]](list)
    for node, clocks in traces.loops.items():
        logs = traces.led[node]
        roles["No log" if not logs else "Stripes" if all(map(is_stripe, logs)) else "A home"].append(clocks)
    for role, loops in sorted(roles.items()):
        means = ([fmean(getattr(each, field) for each in loop) for loop in loops] for field in Clocks.__struct_fields__)
        yield _row(role, len(loops), *map(_percents, means))


def _causes(traces: Traces) -> Iterator[str]:
    tails = Counter[str]()
    for turn in traces.turns:
        tails[traces.cause(turn)] += turn.last - turn.most
    yield _head("Why the last log was last", "% of the long tail")
    yield from (_row(cause, f"{100 * tail / tails.total():.0f}") for cause, tail in tails.most_common())


def tables(traces: Traces) -> Iterator[str]:
    for table in _phases, _uses, _causes:
        yield from table(traces)


def seconds(traces: Traces, figures: dict) -> Iterator[str]:
    """For each second, the leader that made most of its tail."""
    turns = defaultdict[int, list[Turn]](list)
    for turn in traces.turns:
        turns[turn.second].append(turn)
    for second, own in sorted(turns.items()):
        worst = max(own, key=lambda turn: sum(each.last - each.half for each in own if each.leader == turn.leader))
        loop, fresh = traces.loops[worst.leader][second], figures["by_second"][second]
        half, most, last = (1000 * fmean(getattr(turn, field) for turn in own) for field in ("half", "most", "last"))
        yield (
            f"{second}: fresh {fresh['freshness_p99_ms']}/{fresh['largest_p99_ms']} ms, logs {half:.0f}/{most:.0f}/"
            f"{last:.0f} ms; {worst.leader} log {worst.log}, ran {loop.user + loop.system:.0%}, "
            f"queued {loop.queued:.0%}, withheld {traces.lost(worst.leader, second)[0]:.0%}: {traces.cause(worst)}"
        )
