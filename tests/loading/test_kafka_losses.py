"""`kestrel consume` commits past no message that it has neither sent nor named."""

import asyncio
import contextlib
import json
import re
from types import SimpleNamespace

import confluent_kafka
import pytest
from confluent_kafka import KafkaError

from kestrel.client import AsyncClient
from kestrel.counting.decode import Router
from kestrel.errors import Invalid
from kestrel.loading import kafka, messages, relay
from kestrel.loading.cleaning import Spelling
from kestrel.loading.kafka import Topic
from kestrel.loading.mapping import Mapping
from kestrel.loading.rejects import Rejects
from kestrel.loading.rows import Reject
from tests.client.fake_gateway import FakeGateway
from tests.cluster import event
from tests.loading.test_kafka import brokers  # noqa: F401

AVRO = b"\0\0\0\0\7\4e1\2"


@contextlib.asynccontextmanager
async def relaying(brokers, folder, verdict="saved", topic="events", mapping=None, cluster=None, formats=None):  # noqa: F811
    async with FakeGateway(lambda *_: verdict) as gateway, AsyncClient(gateway.url, "token") as client:
        gateway.cluster = cluster
        member = Topic(topic, {"bootstrap.servers": brokers.address, "group.id": "g", "session.timeout.ms": "6000"})
        rejects, stop = Rejects(folder / "rejects"), asyncio.Event()
        running = relay.Relay(member, client.transport, mapping or Mapping(), rejects, 8, print, formats)
        task = asyncio.create_task(running.run(stop))
        try:
            async with asyncio.timeout(120):
                yield SimpleNamespace(gateway=gateway, relay=running, task=task, member=member)
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)
            await member.close()
            rejects.close()


async def until(condition):
    while not await asyncio.to_thread(condition):
        await asyncio.sleep(0.1)


async def overflow(brokers, topic):  # noqa: F811
    """The mock keeps 5 MB of a partition."""
    for start in range(0, 200, 10):
        padded = [event(f"e{n}", pad="x" * 50_000) for n in range(start, start + 10)]
        await asyncio.to_thread(brokers.produce, padded, topic, partition=0)


@pytest.mark.parametrize(
    "flaw", [b"\\ud83d", b"\xff", b"raw\ttab", b"raw\nline", b'","deep":' + b"[" * 5000 + b"]" * 5000 + b',"x":"']
)
@pytest.mark.parametrize("indent", [None, 2])
@pytest.mark.parametrize("field", ["title", "campaign"])
def test_a_flaw_in_one_event_of_a_message_costs_what_it_would_in_the_api(flaw, indent, field):
    flawed = event("e1", **{field: "a?b"})
    for document in [event("e0", note='}]",\\'), flawed, event("e2")], flawed:
        value, router = json.dumps(document, indent=indent).encode().replace(b"?", flaw), Router(1)
        rejected = len(router.add(value if isinstance(document, list) else b"[%b]" % value, array=True)[1])
        events = messages.to_events([value], Mapping())
        assert len(events.decoded().indexes) == (3 if isinstance(document, list) else 1) - rejected


@pytest.mark.parametrize("avro", [AVRO, b"\0\0\0\0\7{\4e1\2"])
async def test_avro_among_json_stops_it_with_only_the_messages_before_committed(brokers, tmp_path, avro):  # noqa: F811
    brokers.produce([event("0"), event("1"), avro, event("3")], partition=0)
    async with relaying(brokers, tmp_path) as run:
        with pytest.raises(Invalid, match=r"offset 2 of events/0 .*Avro"):
            await run.task
    assert (run.gateway.written, brokers.committed()) == (["0", "1"], 2)


async def test_the_error_at_avro_names_the_key_for_which_earlier_messages_are_held(brokers, tmp_path):  # noqa: F811
    brokers.produce([event("0"), AVRO, event("2", uid="u")], partition=0)
    async with relaying(brokers, tmp_path, mapping=Mapping({"user": ("uid",)})) as run:
        with pytest.raises(Invalid, match=r"Earlier messages are not committed either.* has uid"):
            await run.task
    assert (run.gateway.written, brokers.committed()) == ([], 0)


async def test_deletions_are_reported_in_a_partition_that_has_no_committed_offset(brokers, tmp_path):  # noqa: F811
    brokers.produce([event("first")], partition=0)
    async with relaying(brokers, tmp_path, topic="^event.*"):
        await until(lambda: brokers.committed() == 1)
    await overflow(brokers, "events-new")
    async with relaying(brokers, tmp_path, topic="^event.*") as run:
        await until(lambda: run.relay.totals.saved + run.relay.totals.skipped == 200)
        assert run.relay.totals.skipped


async def test_a_new_group_reports_only_what_was_deleted_after_it_began(brokers, tmp_path):  # noqa: F811
    await overflow(brokers, "events")
    async with relaying(brokers, tmp_path, "refused") as run:
        await until(brokers.committed)
        first = brokers.committed()
        assert (run.relay.totals.skipped, first < 200) == (0, True)
    await overflow(brokers, "events")
    async with relaying(brokers, tmp_path) as run:
        await until(lambda: brokers.committed() == 400)
        assert run.relay.totals.saved + run.relay.totals.skipped == 400 - first


async def test_a_new_groups_second_member_reports_nothing_that_was_deleted_before_the_first(brokers, tmp_path):  # noqa: F811
    await overflow(brokers, "events")
    brokers.produce([event("other")], partition=1)
    first = Topic("events", {"bootstrap.servers": brokers.address, "group.id": "g", "session.timeout.ms": "6000"})
    async with contextlib.aclosing(SimpleNamespace(aclose=first.close)), asyncio.timeout(120):
        assert await first.find_deleted() == []
        while not await first.poll(False):
            pass
        assert await first.commit(
            {kafka.Partition("events", 1): kafka.Commit(1, 1)}
        )  # As if partition 0's broker were slow.
    async with relaying(brokers, tmp_path) as run:
        await until(lambda: brokers.committed() == 201)
        assert run.relay.totals.skipped == 0


async def test_a_partition_that_was_paused_at_its_end_resumes_with_its_next_message(brokers):  # noqa: F811
    async def offsets(wanted):
        seen = []
        while wanted not in seen:
            seen += [message.offset() for each in (await topic.poll(False)).values() for message in each.messages]
        for _ in range(15):  # The end of the partition is reported after the next empty fetch.
            await topic.poll(False)
        return seen

    brokers.produce([b"{}"] * 2, partition=0)
    topic = Topic("events", {"bootstrap.servers": brokers.address, "group.id": "g"})
    async with contextlib.aclosing(SimpleNamespace(aclose=topic.close)), asyncio.timeout(120):
        assert await offsets(1) == [0, 1]
        for _ in range(10):
            await topic.poll(True)
        brokers.produce([b"{}"] * 3, partition=0)
        assert await offsets(4) == [2, 3, 4]


def test_a_library_that_skips_messages_after_a_pause_is_refused(monkeypatch):
    monkeypatch.setattr(kafka, "libversion", lambda: ("2.13.0", 0x020D00FF), raising=False)
    with pytest.raises(Invalid, match=r"2\.13\.0 skips messages.*pip install"):
        Topic("events", {"bootstrap.servers": "127.0.0.1:1", "group.id": "g"})
    assert confluent_kafka.libversion()[1] >= kafka.OLDEST_LIBRARY


def message_at(partition, offset, error=None):
    place = {"topic": lambda: "events", "partition": lambda: partition, "offset": lambda: offset, "value": bytes}
    return SimpleNamespace(error=lambda: error, **place)


@pytest.mark.parametrize("code", [KafkaError._BAD_MSG, KafkaError._BAD_COMPRESSION, KafkaError._NOT_IMPLEMENTED])
async def test_a_batch_that_the_library_could_not_read_stops_it(brokers, code):  # noqa: F811
    topic = Topic("events", {"bootstrap.servers": brokers.address, "group.id": "g"})
    async with contextlib.aclosing(SimpleNamespace(aclose=topic.close)):
        flaw = KafkaError(code, "it failed its check")
        polled = [message_at(0, 6), message_at(0, 7, flaw), message_at(0, 8), message_at(1, 3)]
        consumer, topic._paused = topic._consumer, False
        topic._consumer = SimpleNamespace(consume=lambda *_: polled, close=consumer.close)
        assert {key.number: each.following for key, each in (await topic.poll(False)).items()} == {0: 7, 1: 4}
        assert re.search(r"offset 7 of events/0.*failed its check", str(topic.unreadable))


async def test_what_precedes_an_unreadable_batch_is_sent_and_committed(brokers, tmp_path, monkeypatch):  # noqa: F811
    def poll(topic, paused, real=Topic._poll):
        stretches, gaps = real(topic, paused)
        if any(each.following == 2 for each in stretches.values()):
            topic.unreadable = Invalid("offset 2 is damaged")
        return stretches, gaps

    monkeypatch.setattr(Topic, "_poll", poll)
    brokers.produce([event("0"), event("1")], partition=0)
    async with relaying(brokers, tmp_path) as run:
        with pytest.raises(Invalid, match=r"offset 2 is damaged$"):
            await run.task
    assert (run.gateway.written, brokers.committed()) == (["0", "1"], 2)


@pytest.mark.parametrize("text", [b'{"id": "e1", "ty', b'[ {"id": "e1"}, {', b"null"])
def test_framed_json_that_is_cut_short_is_rejected_and_stops_nothing(text):
    assert not messages.is_binary(value := b"\0\0\0\0\7" + text)
    assert messages.to_events([value], Mapping()).decoded().reasons


async def test_a_message_is_kept_once_however_many_of_its_events_are_rejected(brokers, tmp_path):  # noqa: F811
    brokers.produce([value := [event(str(n)) for n in range(300)]], partition=0)
    async with relaying(brokers, tmp_path, "rejected") as run:
        await until(lambda: run.relay.totals.rejected == 300)
    contents = [json.loads(line)["content"] for line in (tmp_path / "rejects").read_text().splitlines()]
    assert (len(contents), [*filter(None, contents)]) == (300, [json.dumps(value)])


def test_names_are_cleaned_however_many_events_one_poll_brings(monkeypatch):
    monkeypatch.setattr("kestrel.limits.EVENTS_IN_BODY", 10)
    value = json.dumps([event("e", " acme\xa0inc"), {"id": "lacks all else"}] * 4).encode()
    events = messages.to_events([value] * 5, Mapping(spelling=Spelling.CLEAN))
    assert {json.loads(line).get("advertiser") for line in events.json.to_pylist()} == {"acme inc", None}
    assert [*events.decoded().reasons] == [*range(1, 40, 2)]


async def test_it_starts_with_the_group_protocol_of_kafka_4():
    topic = Topic("events", {"bootstrap.servers": "127.0.0.1:1", "group.id": "g", "group.protocol": "consumer"})
    assert await topic.poll(False) == {}
    await topic.close()


@pytest.mark.parametrize("lead", ["\ufeff\ufeff", "\n\ufeff"])
def test_a_second_byte_order_mark_crashes_nothing(lead):
    events = messages.to_events(
        [(lead + json.dumps(event("e", " padded "))).encode()], Mapping(spelling=Spelling.CLEAN)
    )
    assert [json.loads(line)["advertiser"] for line in events.json.to_pylist()] == ["padded"]


async def test_a_topic_that_was_deleted_holds_up_no_commit(brokers):  # noqa: F811
    brokers.produce([b"{}"])
    topic = Topic("events", {"bootstrap.servers": brokers.address, "group.id": "g"})
    async with contextlib.aclosing(SimpleNamespace(aclose=topic.close)):
        edges, gone = topic._edges, kafka.Partition("deleted", 0)

        def edges_of_living(partitions, edge):
            if gone in (partitions := [*partitions]):
                raise confluent_kafka.KafkaException(KafkaError(KafkaError._UNKNOWN_PARTITION))
            return edges(partitions, edge)

        topic._edges, topic._gaps = edges_of_living, [kafka.Gap(gone, 3, 4)]
        assert [await topic.find_deleted() for _ in range(2)][-1] == []


@pytest.mark.parametrize("is_moved", [False, True])
def test_rejects_go_to_a_new_file_once_theirs_is_gone(tmp_path, is_moved):
    path = tmp_path / "rejects"
    with contextlib.closing(Rejects(path)) as rejects:
        for line in range(3):
            rejects.add("events/0", [Reject(line, "no good", "")])
            rejects.sync()
            assert json.loads(path.read_text())["line"] == line
            path.rename(tmp_path / str(line)) if is_moved else path.unlink()
            path.touch() if line else rejects.sync()


@pytest.mark.parametrize("mapping", [Mapping(), Mapping(make_ids=True)])
async def test_it_waits_out_a_proxys_passing_error(brokers, tmp_path, mapping):  # noqa: F811
    """The fake also stands for a proxy that passes on only events."""
    async with relaying(brokers, tmp_path, mapping=mapping) as run:
        run.gateway.problems = [404, 404, 405]
        brokers.produce([event("0")])
        await until(lambda: run.task.done() or brokers.committed() == 1)
        assert len(run.gateway.written) == 1 and not run.gateway.problems
