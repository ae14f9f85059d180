"""A channel's readers, against a leader that a test can replace, set back or silence."""

import asyncio
import json
import pickle
import random
import time
import tracemalloc
from collections.abc import AsyncIterator, Coroutine
from copy import deepcopy
from itertools import count, pairwise
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from kestrel.errors import Overloaded
from kestrel.load.overload import Level
from kestrel.names import partition_of
from kestrel.serving import calendar, direct, exact, publish, stream, tops
from kestrel.serving.counts import ReadCounts
from kestrel.serving.poll import Poll
from kestrel.serving.reads import FEW_STREAMS
from kestrel.serving.windows import Query
from kestrel.settings import MINUTE_MS
from kestrel.timeline import records
from kestrel.times import parse_minute
from tests.serving.site import Reader, Site, clicks, request, running_site
from tests.serving.world import START, World
from tests.simulator.loop import VirtualLoop


@pytest.fixture
async def site(tmp_path: Path) -> AsyncIterator[Site]:
    with running_site(tmp_path) as site:
        yield site


async def test_one_confirmed_fetch_serves_every_poll_that_came_before_it(site: Site) -> None:
    assert clicks(await site.poll()) == 1
    site.send("second")
    before = site.confirmations
    answers = await asyncio.gather(*(site.poll() for _ in range(500)))
    assert ({*map(clicks, answers)}, site.confirmations - before) == ({2}, 1)


async def test_a_stream_before_the_first_cutover_costs_only_its_own_minutes(site: Site) -> None:
    site.timeline.exact_until = 0
    tracemalloc.start()
    try:
        await site.open_stream()
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert clicks(site.messages()[-1]) == 1
    assert peak < 20 << 20


async def test_an_open_stream_ends_with_an_error_when_its_records_are_lost(site: Site) -> None:
    feed = await site.open_stream()
    cursor = site.messages()[-1]["cursor"]
    site.timeline.lost.append((cursor - 1, cursor + 1000))
    site.timeline.position = cursor + 1000
    await site.until(lambda: feed.closed)
    assert site.received.split(b"\n\n")[-2].startswith(b"event: error\n")
    assert site.messages()[-1]["type"] == "/problems/cursor-ahead-of-the-log"
    assert (await site.poll(after=cursor))["type"] == "/problems/cursor-ahead-of-the-log"
    assert (await site.poll())["cursor"] == cursor + 1000


async def test_a_stream_never_sends_an_overtaken_state(site: Site) -> None:
    older = SimpleNamespace(timeline=deepcopy(site.timeline), feed=deepcopy(site.state.feed))
    site.send("second")
    feed = await site.open_stream()
    cursor, site.state, asked = site.messages()[-1]["cursor"], older, site.fetches
    await site.until(lambda: site.fetches > asked + 3 and len(site.messages()) > 1)
    assert {message["cursor"] for message in site.messages()} == {cursor}
    site.state = site.world.state
    site.send("third")
    await site.until(lambda: clicks(site.messages()[-1]) == 3)
    assert not feed.closed


async def test_a_stream_resumes_from_a_replica_that_is_behind_the_other_streams(site: Site) -> None:
    older = SimpleNamespace(timeline=deepcopy(site.timeline), feed=deepcopy(site.state.feed))
    site.send("second")
    await site.open_stream()
    site.state, site.received = older, b""
    await site.until(lambda: site.reads._streams[0, False].is_stalled)
    feed = await site.reads.stream(request(advertiser="a1", from_=START * MINUTE_MS, after=older.timeline.position))
    site.received = b""
    feed.attach(site)
    assert site.messages()[0]["cursor"] == older.timeline.position


async def test_one_advertiser_cannot_take_every_stream(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("kestrel.limits.STREAMS", FEW_STREAMS + 4)
    feeds = await asyncio.gather(*(site.open_stream() for _ in range(FEW_STREAMS)))
    with pytest.raises(Overloaded):
        await site.open_stream()
    assert not (await site.open_stream("a10")).closed
    feeds[0].close()
    assert not (await site.open_stream()).closed


READS = [("stream", {}), ("stream", {"top": 5}), ("stream", {"top": 0, "delta": "true", "after": 0})] + [
    ("counts", {"to": (START + 9) * MINUTE_MS} | more) for more in ({}, {"after": 0}, {"step": "hour"}, {"top": 5})
]


@pytest.mark.parametrize(("kind", "query"), READS)
async def test_a_reader_may_hang_up_at_every_await(
    site: Site, monkeypatch: pytest.MonkeyPatch, kind: str, query: dict[str, Any]
) -> None:
    monkeypatch.setattr(tops, "REVIEW_S", 0)
    site.world.settle()
    for turns in count():
        site.send("event", advertiser := f"new{turns}", campaigns=9)
        asked = request(advertiser=advertiser, from_=(START - 5) * MINUTE_MS, **query)
        read = asyncio.create_task(getattr(site.reads, kind)(asked))
        for _ in range(turns):
            await asyncio.sleep(0)
        if not read.cancel():
            break
        await asyncio.sleep(0.03)
        assert read.cancelled()
        assert not any(channel.streams for channel in site.reads._streams.values())
    assert read.result() and turns > 2
    assert clicks(await site.poll()) == 1


@pytest.mark.parametrize("delta", ["false", "true"])
async def test_a_stream_with_large_windows_keeps_up_while_two_minutes_take_turns_to_change(
    site: Site, delta: str
) -> None:
    for minutes_ago in 0, 1:
        site.send(f"wide{minutes_ago}", campaigns=4000, minutes_ago=minutes_ago)
    fetch, fetches = site.call, count()

    async def fetch_after_a_change(*arguments: Any, **options: Any) -> Any:
        site.send(f"change{(number := next(fetches))}", minutes_ago=number % 2)
        return await fetch(*arguments, **options)

    site.call = fetch_after_a_change
    await asyncio.wait_for(site.open_stream(from_=(START - 1) * MINUTE_MS, delta=delta), 20)
    await site.until(lambda: sum(bool(message["windows"]) for message in site.messages()) > 3)


async def test_many_delta_streams_of_one_advertiser_share_one_difference(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    site.send("wide", campaigns=4000)
    readers, cuts, end_of_cells = [Reader() for _ in range(30)], [], stream._end_of_cells
    await asyncio.gather(*(site.open_stream(reader=reader, delta="true") for reader in readers))
    await site.until(lambda: all(reader.received for reader in readers))
    monkeypatch.setattr(stream, "_end_of_cells", lambda text: cuts.append(text) or end_of_cells(text))
    for reader in readers:
        reader.received = b""
    site.send("one more")
    await site.until(lambda: all(any(map(clicks, reader.messages())) for reader in readers))
    assert len(cuts) == 2


async def test_a_top_stream_never_sends_an_expired_minute(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tops, "REVIEW_S", 0.01)
    with running_site(tmp_path, world := World(tmp_path, 1, retention_minutes=20)) as site:
        world.now += 25 * MINUTE_MS
        world.tick()
        site.send("archived")
        world.settle()
        await site.open_stream(top=5)
        assert world.propose(records.Expire(START + 1))
        await site.until(lambda: parse_minute(site.messages()[-1]["floor"]) > START)
        site.received = b""
        site.send("joins the top", campaigns=2)
        await site.until(lambda: b'"c2"' in site.received)
        assert min(parse_minute(each["start"]) for message in site.messages() for each in message["windows"]) > START


async def test_messages_that_follow_a_pause_state_their_own_age(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    readers, clock, pauses = [Reader() for _ in range(3)], time.clock_gettime, []
    for reader, advertiser in zip(readers, ("a1", "a1", "a2"), strict=True):
        await site.open_stream(advertiser, reader)
    monkeypatch.setattr(time, "clock_gettime", lambda kind: clock(kind) + 5 * any(pauses))
    readers[0].push = lambda pieces, _: pauses.append(b'"c1"' in b"".join(pieces))
    for advertiser in "a1", "a2":
        site.send("second", advertiser)
    for reader in readers[1:]:
        reader.received = b""
    await site.until(lambda: all(any(map(clicks, reader.messages())) for reader in readers[1:]))
    assert [next(filter(clicks, reader.messages()))["stale"] for reader in readers[1:]] == [True, True]


async def test_a_round_is_one_message_to_each_leading_node(site: Site) -> None:
    site.view.settings = replace(site.view.settings, partitions=8)
    site.leader_of = lambda partition: f"n{partition % 2}"
    call, batches = site.call, []
    site.call = lambda node, sent, *more: batches.append((node, len(sent.fetches))) or call(node, sent, *more)
    await asyncio.gather(*(site.poll(f"a{number}") for number in range(100)))
    assert sorted(batches[:2]) == [("n0", 4), ("n1", 4)]


async def test_a_frozen_leader_holds_no_fetch_once_another_leads(site: Site) -> None:
    await site.open_stream()
    site.frozen, asked = {site.name}, site.fetches
    await site.until(lambda: site.fetches > asked)
    site.send("second")
    site.name = "successor"
    await site.until(lambda: clicks(site.messages()[-1]) == 2)


@pytest.mark.parametrize("seed", range(4))
async def test_a_roll_up_that_the_leader_has_kept_follows_every_change(tmp_path: Path, seed: int) -> None:
    with running_site(tmp_path, world := World(tmp_path, seed, retention_minutes=45)) as site:
        read, jobs = site.read, []
        site.read = lambda lane, job, *more: jobs.append(job) or read(lane, job, *pickle.loads(pickle.dumps(more)))
        for _ in range(120):
            world.act()
            start = max(world.timeline.floor, START - 20)
            end, step = start + world.random.choice((25, 150)), world.random.choice(("hour", "total"))
            query = Query("a1", None, calendar.edges(start, end, step, calendar.zone_named("UTC")), rollup=True)
            for _ in range(2):
                asked = len(jobs)
                answer = await site.reads.counts(
                    request(advertiser="a1", from_=start * MINUTE_MS, to=end * MINUTE_MS, step=step)
                )
                assert json.loads(answer.body)["windows"] == world.read(query)
            assert len(jobs) == asked
        assert jobs


async def test_no_reply_holds_more_than_a_few_large_windows_and_an_oversized_stream_is_refused(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    for module in publish, exact:
        monkeypatch.setattr(module, "STREAMED_ROWS", 9000)
    monkeypatch.setattr(publish, "LARGE_REPLY_BYTES", 400_000)
    for minutes_ago in range(12):
        site.send(f"wide{minutes_ago}", campaigns=4000, minutes_ago=minutes_ago)
    while site.state.next_step():
        site.world.step()
    call, sizes = site.call, []

    async def measured(*arguments: Any, **options: Any) -> Any:
        sizes.append(len(msgpack.encode(reply := await call(*arguments, **options))))
        return reply

    site.call = measured
    feed = await site.open_stream(from_=(START - 15) * MINUTE_MS)
    await site.until(site.messages)
    assert sum(len(window["campaigns"]) for window in site.messages()[0]["windows"]) == 12 * 4000
    assert max(sizes) < 9000 * 85
    site.send("wider", campaigns=9001)
    await site.until(lambda: feed.closed)
    assert "use top" in site.messages()[-1]["detail"]


async def test_a_large_answer_is_one_snapshot_although_its_minutes_are_copied_in_turn(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(direct, "SMALL_ROWS", 4)
    for minutes_ago in 0, 1:
        site.send(f"wide{minutes_ago}", campaigns=9, minutes_ago=minutes_ago)
    query = request(advertiser="a1", from_=(START - 1) * MINUTE_MS, to=(START + 1) * MINUTE_MS, top=1)
    read, clicks_at = asyncio.create_task(site.reads.counts(query)), {site.timeline.position: 3}
    while not read.done():
        site.send(f"more{len(clicks_at)}", minutes_ago=1)
        clicks_at[site.timeline.position] = 3 + len(clicks_at)
        await asyncio.sleep(0)
    answer = json.loads(read.result().body)
    assert clicks(answer) == clicks_at[answer["cursor"]] > 3


def on_virtual_clock(story: Coroutine[Any, Any, Any], monkeypatch: pytest.MonkeyPatch) -> Any:
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        for clock in "time.monotonic", "time.time":
            monkeypatch.setattr(clock, runner.get_loop().time)
        monkeypatch.setattr("time.clock_gettime", lambda _: time.monotonic())
        return runner.run(story)


def test_streams_slow_gradually_while_reads_are_shed_and_are_back_to_normal_within_seconds(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> list[int]:
        with running_site(tmp_path) as site:
            await site.open_stream()
            updates = []
            for level, seconds in (Level.NONE, 3), (Level.READS, 3), (Level.READS, 9), (Level.READS, 3), (0, 5), (0, 3):
                site.reads.rounds.machine, before = level, site.fetches
                await asyncio.sleep(seconds)
                updates.append(site.fetches - before)
            assert len(site.messages()) > 26
            return updates

    monkeypatch.setattr("kestrel.serving.rounds.CHEAP_MESSAGES_PER_S", 1)
    normal, slowing, _, slowest, _, recovered = on_virtual_clock(story(), monkeypatch)
    assert (19 <= normal <= 21, 11 < slowing < 18, slowest, recovered) == (True, True, 5, 20)


@pytest.mark.parametrize(("level", "in_3_s"), [(Level.NONE, 30), (Level.READS, 30), (Level.EVENTS, 20)])
def test_a_few_streams_hardly_slow_on_a_busy_machine(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, level: Level, in_3_s: int
) -> None:
    async def story() -> int:
        with running_site(tmp_path) as site:
            await site.open_stream()
            site.reads.rounds.machine = level
            await asyncio.sleep(12.01)
            before = site.fetches
            await asyncio.sleep(3)
            return site.fetches - before

    assert on_virtual_clock(story(), monkeypatch) == in_3_s


@pytest.mark.parametrize(
    ("streams", "strain", "in_6_s"),
    [(12, 0.0, 40), (12, 0.36, 20), (12, 1.0, 15), (6, 1.0, 20), (3, 1.0, 40), (2, 1.0, 60)],
)
def test_a_strained_node_slows_its_streams_only_if_they_are_many(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, streams: int, strain: float, in_6_s: int
) -> None:
    async def story() -> int:
        with running_site(tmp_path) as site:
            for _ in range(streams):
                await site.open_stream()
            site.reads.rounds.strain = strain
            await asyncio.sleep(1)
            before = site.fetches
            await asyncio.sleep(6)
            return site.fetches - before

    monkeypatch.setattr("kestrel.serving.rounds.CHEAP_MESSAGES_PER_S", 20)
    assert on_virtual_clock(story(), monkeypatch) == in_6_s


@pytest.mark.parametrize(("streams", "in_6_s"), [(3, 40), (6, 20), (12, 10)])
def test_an_overloaded_node_slows_its_streams_only_until_they_are_cheap(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, streams: int, in_6_s: int
) -> None:
    """A node that loses half its time stays overloaded with no work at all. See `journal/lost-time.md`."""

    async def story() -> int:
        with running_site(tmp_path) as site:
            for _ in range(streams):
                await site.open_stream()
            site.reads.rounds.machine = Level.EVENTS
            await asyncio.sleep(12.01)
            before = site.fetches
            await asyncio.sleep(6)
            return site.fetches - before

    monkeypatch.setattr("kestrel.serving.rounds.CHEAP_MESSAGES_PER_S", 20)
    assert on_virtual_clock(story(), monkeypatch) == in_6_s


@pytest.mark.parametrize(("round_s", "most_s"), [(0.13, 0.131), (9, 0.26)])
def test_an_update_waits_a_moment_for_the_round_that_is_under_way(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, round_s: float, most_s: float
) -> None:
    async def story() -> None:
        with running_site(tmp_path) as site:
            await site.open_stream()
            await asyncio.sleep(1.01)
            before, loop = len(site.messages()), asyncio.get_running_loop()
            site.rounds.begin()
            site.send("new")
            loop.call_later(round_s, site.rounds.complete)
            await asyncio.sleep(0.129)
            assert not any(message["windows"] for message in site.messages()[before:])
            await asyncio.sleep(most_s - 0.129)
            assert any(message["windows"] for message in site.messages()[before:])

    on_virtual_clock(story(), monkeypatch)


def test_an_update_that_lacks_the_last_round_waits_for_no_slow_one(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> list[float]:
        with running_site(tmp_path) as site:
            await site.open_stream()
            loop, draws, unseen, delays = asyncio.get_running_loop(), random.Random(0), dict[int, float](), []
            for number in range(30):
                site.send(f"new{number}", campaigns=number + 10)
                site.rounds.complete(position=site.timeline.position)
                site.rounds.begin()
                unseen[number + 10], ends = loop.time(), loop.time() + draws.uniform(0.1, 0.35)
                while loop.time() < ends:
                    await asyncio.sleep(0.005)
                    latest = [message for message in site.messages()[-3:] if message["windows"]]
                    shown = max((len(message["windows"][-1]["campaigns"]) for message in latest), default=0)
                    delays += [loop.time() - unseen.pop(each) for each in list(unseen) if each <= shown]
            return delays[5:]

    delays = on_virtual_clock(story(), monkeypatch)
    assert len(delays) > 20 and max(delays) < 0.16


def test_one_frozen_leader_slows_no_other_partitions_streams_or_polls(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> None:
        with running_site(tmp_path) as site:
            site.view.settings, site.leader_of = replace(site.view.settings, partitions=2), "n{}".format
            names = {partition_of(name, 2): name for name in map("a{}".format, range(2, 12))}
            await site.open_stream(names[0], Reader())
            await site.open_stream(names[1])
            await asyncio.sleep(1)  # The first interval stretches to meet a tick.
            site.frozen, began = {"n0"}, time.monotonic()
            stuck = asyncio.gather(*(site.poll(names[0]) for _ in range(20)))
            for sent in count(1):
                before, site.received = time.monotonic(), b""
                site.send(f"e{sent}", names[1])
                assert clicks(await site.poll(names[1])) >= sent and time.monotonic() - before < 0.06
                await site.until(lambda: any(map(clicks, site.messages())))
                assert time.monotonic() - before < 0.17
                if before > began + 12:
                    break
            assert {problem["status"] for problem in await stuck} == {503}

    on_virtual_clock(story(), monkeypatch)


def test_a_replicas_refusal_is_passed_on_only_in_time_and_slow_reads_share_their_checks(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> None:
        with running_site(tmp_path) as site:
            answer, delays = site.handlers[ReadCounts], [0.1] + [2.0] * 50

            async def refuse_at_first(read: ReadCounts) -> Any:
                if not delays:
                    return await answer(read)
                await asyncio.sleep(delays.pop(0))
                raise Overloaded("the queue is full")

            site.handlers[ReadCounts] = refuse_at_first
            with pytest.raises(Overloaded):
                await site.poll(step="hour")
            answers = await asyncio.gather(*(site.poll(step="hour") for _ in range(50)))
            assert ({*map(clicks, answers)}, site.confirmations < 50 + 10) == ({1}, True)

    on_virtual_clock(story(), monkeypatch)


def test_a_read_whose_refusals_all_come_late_is_not_tried_for_ever(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def refuse_late(_: ReadCounts) -> None:
        await asyncio.sleep(1)
        raise Overloaded("the queue is full")

    async def story() -> None:
        with running_site(tmp_path) as site, pytest.raises(Overloaded):
            site.handlers[ReadCounts] = refuse_late
            await asyncio.wait_for(site.poll(step="hour"), 5)

    on_virtual_clock(story(), monkeypatch)


def test_overdue_polls_do_not_become_a_flood_of_long_reads(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    async def story() -> None:
        with running_site(tmp_path) as site:
            answer, reads = site.handlers[ReadCounts], []
            site.handlers[ReadCounts], site.frozen = lambda read: reads.append(read) or answer(read), {site.name}
            answers = await asyncio.gather(*(site.poll(f"a{number}", after=0) for number in range(500)))
            assert (len(reads), sum(each.get("status") == 503 for each in answers)) == (2, 498)

    on_virtual_clock(story(), monkeypatch)


def test_a_stream_that_takes_advice_waits_with_comments_where_another_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> None:
        with running_site(tmp_path) as site:
            site.reads.rounds.machine, admission = Level.READS, site.reads._admission
            admission._room, admission._shedding_per_s, admission._filled_at = 0, 0, time.monotonic()
            refusals = await asyncio.wait(
                [asyncio.create_task(site.open_stream(reader=Reader())) for _ in range(4)], timeout=0.6
            )
            assert [type(each.exception()) for each in refusals[0]] == [Overloaded]
            feed = await site.open_stream(advice="true")
            await asyncio.sleep(3)
            assert (site.received, feed.closed) == (b": wait\n\n" * 5, False)
            site.reads.rounds.machine, site.received = Level.NONE, b""
            await asyncio.sleep(0.3)
            assert clicks(site.messages()[0]) == 1
            await asyncio.sleep(3)
            assert b": wait" not in site.received

    on_virtual_clock(story(), monkeypatch)


def test_a_new_stream_waits_for_an_update_only_beside_many_busy_ones(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> None:
        with running_site(tmp_path) as site:
            names, began = [f"a{number}" for number in range(200)], time.monotonic()
            for name in names:
                await site.open_stream(name, Reader())
            assert time.monotonic() - began < 0.5
            for name in names:
                site.send("busy", name)
            fetches = site.fetches
            await site.until(lambda: site.fetches > fetches)
            began = time.monotonic()
            await site.open_stream()
            assert 0.1 < time.monotonic() - began < 0.16

    on_virtual_clock(story(), monkeypatch)


def test_a_stream_that_gets_its_head_while_the_leader_is_slow_begins_afterwards(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def story() -> None:
        with running_site(tmp_path) as site:
            await site.open_stream(reader=Reader())
            site.confirm = lambda: asyncio.sleep(0.8)
            await site.open_stream(advice="true")
            await site.until(lambda: b'"c1"' in site.received)
            assert site.received.startswith(b": wait\n\nid: ")

    on_virtual_clock(story(), monkeypatch)


async def test_the_loop_has_turns_for_other_work_while_a_crowd_of_streams_opens(site: Site) -> None:
    site.world.settle()
    readers = [Reader() for _ in range(600)]
    opening = asyncio.gather(*(site.open_stream(f"a{number}", reader) for number, reader in enumerate(readers)))
    seen = [0]
    while not opening.done():
        await asyncio.sleep(0)
        seen.append(sum(bool(reader.received) for reader in readers))
    assert seen[-1] == 600
    # An update, a load and those that were put off may each take a slice in one turn.
    assert max(after - before for before, after in pairwise(seen)) <= 3 * 32


async def test_the_loop_has_turns_for_other_work_while_a_flood_is_answered(site: Site) -> None:
    await site.poll()
    question, answered = (
        site.reads.question(request(advertiser="a1", from_=START * MINUTE_MS, to=(START + 1) * MINUTE_MS), print),
        [],
    )
    for _ in range(2000):
        site.reads.offer(Poll(question, None, SimpleNamespace(respond=answered.append), time.monotonic()))
    seen = [0]
    while seen[-1] < 2000:
        await asyncio.sleep(0)
        seen.append(len(answered))
    assert {response.status for response in answered} == {200}
    assert max(after - before for before, after in pairwise(seen)) <= 64
