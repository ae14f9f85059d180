"""A consumer goes back when the cluster does (bug 1001), and commits nothing away that may still count (1002, 1003)."""

import asyncio
import random

import pytest

from kestrel import marks
from kestrel.client import sender, witness
from kestrel.client.witness import read_marks
from kestrel.errors import Invalid
from kestrel.loading import offsets
from kestrel.loading.offsets import Offsets
from tests.cluster import event, wait_until
from tests.loading.test_kafka import brokers, consume  # noqa: F401
from tests.loading.test_kafka_losses import overflow, relaying, until


async def produce(brokers, numbers):  # noqa: F811
    await asyncio.to_thread(brokers.produce, [event(f"e{number}") for number in numbers])


async def test_a_running_consumer_goes_back_only_to_before_the_loss(brokers, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(witness, "EVERY_S", 1.0)
    await produce(brokers, range(4))
    async with relaying(brokers, tmp_path, cluster="f" * 12) as run:
        for first, end in (4, 100), (100, 200):
            await produce(brokers, range(first, end))
            await until(lambda end=end: brokers.committed() == end)
        run.gateway.restore(100)
        await until(lambda: len({*run.gateway.written}) == 200 and brokers.committed() == 200)
        assert (run.relay.totals.rewound, len(run.gateway.written)) == (100, 200)


async def test_the_next_member_goes_back_and_reports_what_kafka_has_deleted_since(brokers, tmp_path):  # noqa: F811
    await asyncio.to_thread(brokers.produce, [event("early")], partition=0)
    async with relaying(brokers, tmp_path, cluster="f" * 12) as run:
        await until(lambda: brokers.committed() == 1)
    await overflow(brokers, "events")
    async with relaying(brokers, tmp_path, cluster="f" * 12) as run:
        run.gateway.written.append("early")
        await until(lambda: brokers.committed() == 201)
        readable = len(run.gateway.written) - 1
    async with relaying(brokers, tmp_path, cluster="0" * 12) as run:
        await until(lambda: run.relay.totals.skipped and brokers.committed() == 201)
        assert (len(run.gateway.written), run.relay.totals.skipped) == (readable, 201 - readable)


@pytest.mark.parametrize("logs", [1, 40, 2000])
@pytest.mark.parametrize("seed", range(3))
def test_the_metadata_fits_and_a_rewind_never_falls_short(seed, logs):
    dice, history = random.Random(seed), Offsets(1, 0)
    for second in range(1, 600 if logs < 2000 else 20):
        places = {(log, 1): second * 1000 + log for log in range(logs)}
        history.note(read_marks([marks.write("f" * 12, second * 10_000, places) + ".signature"]))
        history.durable = second
        metadata = history.metadata()
        assert len(metadata) <= offsets.METADATA_BYTES
    (later := Offsets(2, second)).take_earlier(metadata)
    for kept in dice.sample(range(second), 10):
        texts = [text for _, each in later.spans for text in each.texts()]
        lost = {text for text in texts if marks.read(text).time > kept * 10_000}
        assert later.without(lost).durable <= kept
        if logs == 1:
            assert second - later.without(lost).durable <= 2 * (second - kept) + 6


@pytest.mark.parametrize("metadata", ["", "another program's", '{"kestrel":2}', '{"kestrel":1,"spans":[[5,["x"]]]}'])
def test_other_metadata_causes_no_rewind(metadata):
    (history := Offsets(1, 9)).take_earlier(metadata)
    assert history.without({"x"}) is None and history.committable == 9


async def test_an_early_event_is_committed_and_the_next_consumer_tries_it_again(brokers, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(sender, "DEFERRED_REST_S", 0.05)
    await produce(brokers, range(8))
    async with relaying(brokers, tmp_path, "too early") as run:
        await until(lambda: brokers.committed() == 8 and run.gateway.seen["e0"] > 2)
    async with relaying(brokers, tmp_path) as run:
        await until(lambda: run.relay.totals.retried == 8)
    assert sorted(run.gateway.written) == [f"e{number}" for number in range(8)]
    assert len((tmp_path / "rejects").read_text().splitlines()) == 8


@pytest.mark.parametrize("flawed", [b"\n\x02e1\x12\x05click", b'{"key":"e1"}'], ids=["Protobuf", "other keys"])
def test_many_invalid_messages_in_a_row_stop_it_and_none_is_committed(shared_cluster, brokers, consume, flawed):  # noqa: F811
    valid = [event(f"e{number}", "unreadable") for number in range(3)]
    brokers.produce([valid[0], *[flawed] * 999, valid[1], *[flawed] * 5], partition=0)
    member = consume(shared_cluster)
    wait_until(lambda: brokers.committed() == 1006, timeout=120)
    brokers.produce([*[flawed] * 995, valid[2]], partition=0)
    assert member.process.wait(60) == 1 and brokers.committed() == 1001


async def test_the_error_names_the_offset(brokers, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(offsets, "UNREADABLE_MESSAGES", 20)
    await asyncio.to_thread(brokers.produce, [event(f"e{number}") for number in range(20)], partition=1)
    with pytest.raises(Invalid, match="from offset 0 of events/1"):
        async with relaying(brokers, tmp_path, "rejected") as run:
            await run.task
    assert brokers.committed() == 0


@pytest.mark.parametrize("logs", [40, 200])
def test_a_quiet_consumer_of_many_logs_keeps_a_mark_of_each(logs):
    """Bug 2015, with 200. Each answer names one log, and they come an hour apart."""
    history, dice, last = Offsets(1, 0), random.Random(1), {}
    names = [dice.randrange(2**31, 2**32) for _ in range(logs)]
    for hour in range(1, 700):
        last[log := dice.randrange(logs)] = hour
        places = {(log, names[log]): (log << 32) + hour}
        history.note(read_marks([marks.write("f" * 12, hour * 3_600_000, places) + "." + "s" * 24]))
        history.durable = hour
        metadata = history.metadata()
    (later := Offsets(2, hour)).take_earlier(metadata)
    places = {text: marks.read(text).places for _, each in later.spans for text in each.texts()}
    for log, kept in ((log, (log << 32) + dice.randrange(hour)) for log, hour in last.items()):
        lost = {text for text in places if any(each.log == log and each.position > kept for each in places[text])}
        assert later.without(lost).durable < last[log]


def test_a_running_consumer_keeps_the_marks_that_its_metadata_has_no_room_for():
    history = Offsets(1, 0)
    texts = [marks.write("f" * 12, log, {(log, 2**31): 1 + (log << 32)}) + ".s" for log in range(1000)]
    history.note(read_marks(texts))
    assert 0 < len(history.metadata()) <= offsets.METADATA_BYTES and history.without({texts[0]})
