import json

import pytest

from kestrel.bench.api import decode_answer
from kestrel.bench.events import Shape
from kestrel.bench.measures import Histogram, Measures
from kestrel.bench.plan import Load, Plan
from kestrel.bench.probes import Probe, ProbeBoard
from kestrel.bench.readers import Stream
from kestrel.times import format_minute, format_time

START = 1_767_225_600
PLAN = Plan(Load(Shape(advertisers=2, campaigns=5), 1000, 100, 10, streams=4, queries=0), seed=1, start=START)


def message(counts: dict[str, int], version: int = 1, kind: str = "provisional") -> bytes:
    zeros = {"clicks": 0, "invalid_impressions": 0, "invalid_clicks": 0}
    window = {
        "start": format_minute(START // 60),
        "end": format_minute(START // 60 + 1),
        "kind": kind,
        "version": version,
        "epoch": 1,
        "campaigns": {name: {"impressions": count, **zeros} for name, count in counts.items()},
    }
    return json.dumps({"as_of": format_time(START * 1000), "stale": False, "cursor": 1, "windows": [window]}).encode()


def show(board: ProbeBoard, probes: list[Probe], now: float) -> None:
    board.see(decode_answer(message({probe.name: probe.count for probe in probes})).windows, now, now)


def test_a_later_event_does_not_stand_for_an_earlier_one():
    measures = Measures()
    board = ProbeBoard(PLAN, 0, measures)
    delayed, prompt = board.launch(START + 1), board.launch(START + 2)
    show(board, [prompt], START + 2.1)
    again = board.launch(START + 3)
    assert (again.name, again.count) == (prompt.name, 2)
    show(board, [prompt], START + 3.1)
    show(board, [delayed, again], START + 6)
    freshness = measures.overall("freshness")
    assert [freshness.quantile(share) for share in (0.3, 0.6, 1)] == pytest.approx([0.1, 3, 5], rel=0.011)


def test_probes_that_never_appear_stay_in_the_figures():
    measures = Measures()
    board = ProbeBoard(PLAN, 0, measures)
    board.abandon(board.launch(START))
    assert board.launch(START + 1).count == 1
    board.finish()
    assert measures.sums["probes_missing"] == measures.overall("freshness").count == 2
    assert measures.overall("freshness").longest == PLAN.deadline - START


def test_streams_of_one_advertiser_have_their_own_probe_campaigns():
    boards = [ProbeBoard(PLAN, stream, Measures()) for stream in range(4)]
    probes = [board.launch(START) for board in boards for _ in range(3)]
    assert len({probe.campaign for probe in probes}) == 12
    assert all(probe.campaign >= 5 and probe.campaign % 2 == probe.board.advertiser for probe in probes)


def test_a_doubled_probe_fails_the_run_and_a_hidden_one_does_too():
    measures = Measures()
    board = ProbeBoard(PLAN, 0, measures)
    probe = board.launch(START)
    probe.saved_at = START + 0.1
    show(board, [], START + 3.2)
    assert "saved before its as_of" in measures.failures[0]
    board.see(decode_answer(message({probe.name: 2})).windows, START + 4, START + 4)
    assert "showed 2 events" in measures.failures[1]


@pytest.mark.parametrize(
    ("version", "kind", "fails"), [(5, "exact", False), (4, "exact", True), (6, "provisional", True)]
)
def test_a_window_may_not_go_back(version, kind, fails):
    measures = Measures()
    stream = Stream(PLAN, 0, measures)
    stream.take(message({}, 5, "exact"))
    stream.take(message({}, version, kind))
    assert bool(measures.failures) == fails


def test_quantiles_never_flatter():
    halves = Histogram(), Histogram()
    for milliseconds in range(1, 1001):
        halves[milliseconds % 2].add(milliseconds / 1000)
    halves[0].merge(halves[1])
    for share in 0.5, 0.99, 1:
        assert share <= halves[0].quantile(share) <= share * 1.011
