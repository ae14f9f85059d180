"""The ledger against a naive recount of the rendered JSON, and against every small way of being wrong."""

import json
from collections import Counter, defaultdict
from functools import cache
from ipaddress import ip_address, ip_network

import numpy as np
import pytest

from kestrel.bench.events import EventSource, Shape, campaign_number, tag_of
from kestrel.bench.ledger import UNKNOWN_RULES, Ledger, LedgerWriter, PackedLedger, Span
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Load, Plan
from kestrel.bench.report import figures_of, lines_of
from kestrel.bench.results import Result, merge, pack_small, read_file, write_file
from kestrel.bench.rules import RULE_SETS, identify
from kestrel.errors import Damaged, Invalid

SHAPE = Shape(advertisers=3, campaigns=6, clicks=0.9)
MIDNIGHT = 20_454 * 1440
MINUTES = Span(tag_of(1), MIDNIGHT - 1, MIDNIGHT + 2)
DAYS = Span(tag_of(1), MIDNIGHT - 1, MIDNIGHT + 2, "day")
PLAN = Plan(Load(SHAPE, 1000, 100, 10, 2, 1), seed=1, start=MIDNIGHT * 60)


def send(span: Span, lane: int) -> tuple[Ledger, list[dict]]:
    """Sends some events, and takes back a tenth of them."""
    source, tally = EventSource(SHAPE, 1, lane, 2), LedgerWriter(span, SHAPE.advertisers)
    kept = []
    for minute in range(span.start, span.end):
        tally.settle(minute)
        for _ in range(2):
            events = source.draw(minute * 60_000 + source.rng.integers(0, 60_000, 2000))
            tally.add(events)
            tally.add(events.take(np.arange(200)), sign=-1)
            kept += bytes(source.render(events).body(200)).splitlines()
    return tally.finish(), [json.loads(line) for line in kept]


@cache
def recount(span: Span, rule_set: int) -> dict[tuple[int, int], tuple[int, ...]]:
    rules = RULE_SETS[rule_set].document()
    networks = {ip_network(text) for text in rules.get("block_ips", [])}
    lengths = {network.prefixlen for network in networks}
    counts, clicks, capped = defaultdict(lambda: [0] * 4), Counter(), 0
    for event in send(span, 0)[1] + send(span, 1)[1]:
        click, minute = event["type"] == "click", event["time"] // 60_000
        invalid = (
            event["publisher"] in rules.get("block_publishers", [])
            or event["server"] in rules.get("block_servers", [])
            or any(word in event["user_agent"].lower() for word in rules.get("block_user_agents", []))
            or any(ip_network((int(ip_address(event["ip"])), length), strict=False) in networks for length in lengths)
        )
        if click and not invalid and rules:
            clicks[key := (event["user"], event["campaign"], minute)] += 1
            invalid = clicks[key] > rules["max_clicks_per_user"]
            capped += invalid
        counts[span.slot_of(minute), campaign_number(event["campaign"], span.tag)][click + 2 * invalid] += 1
    assert capped or not rules
    return {key: tuple(four) for key, four in counts.items()}


def serve(ledger: Ledger, counts: dict, rule_set: int) -> Ledger:
    for (slot, campaign), four in counts.items():
        ledger.add_served(campaign % SHAPE.advertisers, np.array([[slot, rule_set, campaign, *four]]))
    return ledger


def judged(span: Span, counts: dict, rule_set: int) -> tuple[int, list[str]]:
    ledger = send(span, 0)[0]
    ledger.merge(send(span, 1)[0])
    return serve(ledger, counts, rule_set).differences(SHAPE.advertisers)


@pytest.mark.parametrize("span", [MINUTES, DAYS])
@pytest.mark.parametrize("rule_set", range(len(RULE_SETS)))
def test_right_counts_pass(span, rule_set):
    assert identify(RULE_SETS[rule_set].document()) == rule_set
    assert judged(span, recount(span, rule_set), rule_set) == (0, [])


@pytest.mark.parametrize(
    "errors",
    [
        [((0, 0), 0, 1)],
        [((2, 5), 3, -1)],
        [((1, 1), 1, -1), ((1, 1), 3, 1)],
        [((1, 1), 0, -1), ((1, 4), 0, 1)],
        [((0, 1), 0, -1), ((1, 1), 0, 1)],
    ],
    ids=["doubled", "lost", "another column", "another campaign", "another minute"],
)
def test_one_wrong_event_fails(errors):
    counts = {key: list(four) for key, four in recount(MINUTES, 1).items()}
    for key, column, change in errors:
        counts[key][column] += change
    wrong, examples = judged(MINUTES, counts, 1)
    assert wrong and "differ from what was sent" in examples[0]


def test_counts_must_match_the_epoch_that_is_named():
    assert judged(MINUTES, recount(MINUTES, 1), 2)[0] == 9
    assert judged(MINUTES, recount(MINUTES, 1), UNKNOWN_RULES)[0] == 9
    assert judged(MINUTES, {}, 1)[0] == 9


def shard_files(folder, counts: dict) -> list:
    paths = [folder / f"{shard}.result" for shard in (0, 1)]
    for shard, path in enumerate(paths):
        mine = {key: four for key, four in counts.items() if key[1] % SHAPE.advertisers % 2 == shard}
        ledger = serve(send(MINUTES, shard)[0], mine, 2).condensed(2)
        measures = Measures(sums={"saved@0": 500, "cpu:node": 1, "cpu:replay": 7})
        measures.histogram("freshness@0").add(0.1 * (shard + 1))
        write_file(path, Result(PLAN, shard, 2, 1, measures, [PackedLedger.of(ledger)]))
    return paths


def test_shards_merge_into_one_score(tmp_path):
    results = [read_file(path, Result) for path in shard_files(tmp_path, recount(MINUTES, 2))]
    *_, p99, longest, efficiency = lines_of(figures_of(PLAN, *merge(results)))
    assert (p99, longest) == ("freshness_p99_ms: 200.0", "freshness_max_ms: 200.0")
    assert efficiency == "saved_events_per_cpu_second: 500"
    for incomplete in results[:1], [results[0]] * 2:
        with pytest.raises(Invalid, match="each of the shards"):
            merge(incomplete)


def test_a_wrong_count_in_any_shard_means_no_score(tmp_path):
    counts = recount(MINUTES, 2) | {(1, 1): (1, 1, 1, 1)}
    figures = figures_of(PLAN, *merge([read_file(path, Result) for path in shard_files(tmp_path, counts)]))
    assert not figures["ok"] and figures["freshness_ms"] is None and figures["saved_events_per_cpu_second"] is None
    assert lines_of(figures)[-1] == "NO SCORE"


def test_a_result_file_is_small_and_checksummed(tmp_path):
    ledger, path = Ledger.blank(Span("t", 0, 200), 12_000), tmp_path / "result"
    for cells in ledger.expected, ledger.served:
        cells[:] = np.random.default_rng(1).integers(0, 2**64, cells.shape, np.uint64)
    write_file(path, Result(PLAN, 0, 1, 1, Measures(), pack_small([ledger])))
    data = bytearray(path.read_bytes())
    assert len(data) < 250_000
    data[5000] ^= 1
    path.write_bytes(data)
    with pytest.raises(Damaged):
        read_file(path, Result)


@pytest.mark.parametrize(("change", "said"), [(-1, "(1 too few)"), (3, "(3 too many)")])
def test_a_wrong_group_says_which_way_it_is_wrong(tmp_path, change, said):
    counts = {key: list(four) for key, four in recount(MINUTES, 2).items()}
    counts[0, 0][0] += change
    results = [read_file(path, Result) for path in shard_files(tmp_path, counts)]
    (failure,) = figures_of(PLAN, *merge(results))["failures"]
    assert failure.endswith(said)
    results[0].ledgers[0].surplus = b""
    assert figures_of(PLAN, *merge(results))["failures"] == [failure.removesuffix(f" {said}")]


def test_a_frequent_failure_hides_no_other():
    measures = Measures()
    for reason in ["often"] * 2000 + ["once"]:
        measures.fail(reason)
    assert figures_of(PLAN, measures, [])["failures"] == ["often", "once"]


@pytest.mark.parametrize(("lag", "ok"), [(0.1, False), (2, True)])
def test_a_silently_old_answer_fails_the_run_unless_the_generator_was_late(lag, ok):
    measures = Measures(peaks={"silently_old": 5})
    measures.histogram("generator_lag").add(lag)
    assert figures_of(PLAN, measures, [])["ok"] == ok
