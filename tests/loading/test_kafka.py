"""`kestrel consume`, between librdkafka's mock brokers and a real cluster."""

import asyncio
import contextlib
import itertools
import json
import os
import random
import socket
import subprocess
import sys
import time
from types import SimpleNamespace

import pytest
from confluent_kafka import Consumer, Producer, TopicPartition

from kestrel.client import AsyncClient
from kestrel.loading import messages, relay
from kestrel.loading.kafka import Partition, Stretch, Topic
from kestrel.loading.mapping import Mapping
from kestrel.loading.rejects import Rejects
from kestrel.loading.wanted import Gate
from tests.client.fake_gateway import FakeGateway
from tests.cluster import event, wait_until

PARTITIONS = 4
"""What the mock gives a new topic."""


class Brokers:
    def __init__(self):
        self.producer = Producer({"test.mock.num.brokers": 1, "log_level": 3})
        (broker,) = self.producer.list_topics(timeout=30).brokers.values()
        self.address = f"{broker.host}:{broker.port}"
        self.produced = 0

    def produce(self, values, topic="events", **options):
        for value in values:
            data = value if isinstance(value, bytes) else json.dumps(value).encode()
            self.producer.produce(topic, data, **{"partition": self.produced % PARTITIONS, **options})
            self.produced += 1
        assert self.producer.flush(30) == 0

    def committed(self):
        with contextlib.closing(Consumer({"bootstrap.servers": self.address, "group.id": "g"})) as consumer:
            offsets = consumer.committed([TopicPartition("events", number) for number in range(PARTITIONS)], 30)
        return sum(max(0, each.offset) for each in offsets)


class Member:
    def __init__(self, brokers, cluster, folder, name, flags, urls=()):
        self.reports = folder / f"{name}.out"
        topic = () if "--topic" in flags else ("--topic", "events")
        where = "--brokers", brokers.address, *topic, "--group", "g", *(() if urls else ("--dir", cluster.dir))
        env = os.environ | {"KESTREL_URL": ",".join(urls), "KESTREL_TOKEN": cluster.token("ingest")} if urls else None
        command = sys.executable, "-m", "kestrel", "consume", *where, "--json", "--report-every", "1s", *flags
        with self.reports.open("w") as output:
            self.process = subprocess.Popen(command, cwd=folder, stdout=output, env=env)

    @property
    def last(self):
        lines = self.reports.read_text().split("\n")[:-1]
        return json.loads(lines[-1]) if lines else {"saved": 0, "lag": None, "waiting": None}


@pytest.fixture
def brokers():
    return Brokers()


@pytest.fixture
def consume(brokers, tmp_path):
    members = []

    def start(cluster, *flags, source=brokers, urls=()):
        members.append(Member(source, cluster, tmp_path, f"member{len(members)}", flags, urls))
        return members[-1]

    yield start
    for member in members:
        member.process.kill()
        member.process.wait()


def counted(cluster, advertiser):
    now = int(time.time()) // 60 * 60_000
    query = {"advertiser": advertiser, "from": now - 3_600_000, "to": now + 120_000, "step": "total"}
    (window,) = cluster.get("/v1/counts", query).json()["windows"]
    return {name: (each["impressions"], each["clicks"]) for name, each in window["campaigns"].items()}


def test_each_event_counts_once_through_a_rebalance_and_a_kill(shared_cluster, brokers, consume):
    sent = 0

    def flowing(condition):
        nonlocal sent
        brokers.produce(event(f"e{number}", "once") for number in range(sent, sent + 20))
        sent += 20
        return condition()

    flowing(bool)
    first = consume(shared_cluster)
    wait_until(lambda: flowing(lambda: first.last["saved"]), timeout=120)
    second = consume(shared_cluster)
    wait_until(lambda: flowing(lambda: second.last["saved"]), timeout=120)
    flowing(first.process.kill)
    flowing(bool)
    wait_until(lambda: brokers.committed() == sent and second.last["lag"] == 0, timeout=120)
    assert counted(shared_cluster, "once") == {"c1": (sent, 0)}
    second.process.terminate()
    assert second.process.wait(60) == 0


def test_it_pauses_and_commits_nothing_while_the_cluster_refuses(start_cluster, brokers, consume):
    cluster = start_cluster()
    cluster.kill(1, 2)
    brokers.produce(event(f"e{number}") for number in range(100))
    member = consume(cluster, "--concurrency", "1")
    wait_until(lambda: "paused" in (member.last["waiting"] or ""), timeout=120)
    brokers.produce(event(f"e{number}") for number in range(100, 200))
    wait_until(lambda: member.last["lag"] == 200)
    assert brokers.committed() == 0
    cluster.restart(1, 2)
    wait_until(lambda: brokers.committed() == 200, timeout=120)
    assert counted(cluster, "a1") == {"c1": (200, 0)}


def test_messages_are_mapped_and_bad_ones_kept_with_their_reasons(shared_cluster, brokers, consume, tmp_path):
    def row(**fields):
        return {"item": {"id": "spring"}, "time": int(time.time() * 1000), **fields}

    good = [row(clicked=1), [row(), row()], json.dumps(row(), indent=2).encode(), b""]
    brokers.produce([*good, b"not json", row(time=5), row(time=int(time.time() + 3600) * 1000)])
    flags = "--map", "campaign=item.id", "--set", "advertiser=mapped", "--click-column", "clicked", "--make-ids"
    consume(shared_cluster, *flags)
    wait_until(lambda: brokers.committed() == 7, timeout=120)
    assert counted(shared_cluster, "mapped") == {"spring": (4, 1)}
    rejects = [json.loads(line) for line in (tmp_path / "events.rejects.ndjson").read_text().splitlines()]
    places = {(each["file"], each["line"]): each for each in rejects}
    assert places.keys() == {("events/0", 1), ("events/1", 1), ("events/2", 1)}
    assert places["events/0", 1]["content"] == "not json" and "JSON" in places["events/0", 1]["reason"]


def test_it_waits_for_a_cluster_that_is_down_at_its_start(start_cluster, brokers, consume):
    (cluster := start_cluster()).stop()
    brokers.produce([event("e1")])
    with_listing = consume(cluster)
    wait_until(lambda: "can't connect" in (with_listing.last["waiting"] or ""), timeout=120)
    with_listing.process.terminate()
    assert with_listing.process.wait(60) == 0 and brokers.committed() == 0
    (cluster.dir / "cluster.json").unlink()
    member = consume(cluster)
    cluster.start()
    wait_until(lambda: member.last["saved"] == 1, timeout=120)


def test_messages_that_kafka_deleted_unread_are_reported(shared_cluster, brokers, consume, tmp_path):
    brokers.produce([event("first", "deleted")], partition=0)
    member = consume(shared_cluster)
    wait_until(lambda: brokers.committed() == 1, timeout=120)
    member.process.terminate()
    member.process.wait(60)
    for start in range(0, 200, 10):  # The mock keeps 5 MB of a partition.
        brokers.produce((event(f"e{n}", "deleted", pad="x" * 50_000) for n in range(start, start + 10)), partition=0)
    member = consume(shared_cluster)
    wait_until(lambda: brokers.committed() == 201 and member.last["lag"] == 0, timeout=120)
    assert member.last["skipped"] > 0 and member.last["saved"] + member.last["skipped"] == 200
    (record,) = map(json.loads, (tmp_path / "events.rejects.ndjson").read_text().splitlines())
    assert record["line"] == 1 and f"offsets 1 to {member.last['skipped']} before" in record["reason"]


def test_made_ids_differ_between_clusters_and_topics_and_a_pattern_finds_new_topics(shared_cluster, brokers, consume):
    value, other, same = {**event("", "regions"), "id": None}, Brokers(), {"partition": 0, "timestamp": 1}
    for source in brokers, other:
        source.produce([value], **same)
    members = [consume(shared_cluster, "--make-ids", "--topic", "^event.*", source=each) for each in (brokers, other)]
    wait_until(lambda: all(member.last["saved"] for member in members), timeout=120)
    brokers.produce([value], "events-2", **same)
    wait_until(lambda: members[0].last["saved"] == 2, timeout=120)
    assert counted(shared_cluster, "regions") == {"c1": (3, 0)}


def message(offset, value=b"{}", time=1, error=None):
    return SimpleNamespace(offset=lambda: offset, value=lambda: value, timestamp=lambda: (1, time), error=lambda: error)


def test_made_ids_never_change_and_tell_a_recreated_topics_messages_apart():
    stretch = Stretch([message(7), message(7, time=2), message(7, b"[]")])
    assert relay.message_names("cluster", [(Partition("events", 3), stretch)]) == [
        "0d8964e758903edf-3-7",
        "02b77db3b01cef2e-3-7",
        "86b30c6c4f64643f-3-7",
    ]


async def member_of(brokers, stack):
    topic = Topic("events", {"bootstrap.servers": brokers.address, "group.id": "g", "session.timeout.ms": "6000"})
    stack.push_async_callback(topic.close)
    return topic


async def test_a_partition_that_a_rebalance_took_while_it_was_paused_is_read_again(brokers):
    async def poll(members, until):
        seen = [set() for _ in members]
        async with asyncio.timeout(120):
            while not until(*seen):
                for (topic, paused), partitions in zip(members, seen, strict=True):
                    partitions.update(key for key, each in (await topic.poll(paused)).items() if each.messages)

    brokers.produce([b"{}"] * PARTITIONS)
    async with contextlib.AsyncExitStack() as stack:
        first = await member_of(brokers, stack)
        await poll([(first, False)], lambda seen: len(seen) == PARTITIONS)
        async with contextlib.AsyncExitStack() as visit:
            second = await member_of(brokers, visit)
            await poll([(first, True), (second, False)], lambda _, seen: seen)
            await poll([(first, False), (second, False)], lambda seen, _: seen)
        await poll([(first, False)], lambda seen: len(seen) == PARTITIONS)


async def test_the_lag_is_unknown_until_the_group_has_given_the_member_its_share(brokers):
    brokers.produce([b"{}"] * PARTITIONS)
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(120):
        topic = await member_of(brokers, stack)
        while (lag := await topic.lag()) is None:
            await topic.poll(False)
        assert lag == PARTITIONS


async def test_the_markers_after_a_transaction_are_committed_and_so_are_no_lag(brokers):
    async with contextlib.AsyncExitStack() as stack:
        topic, end = await member_of(brokers, stack), message(27, error="the end of the partition")
        stretch = topic._stretch(Partition("events", 0), [message(3), message(4), end], [])
    assert (len(stretch.messages), stretch.following) == (2, 27)


async def test_what_piles_up_goes_in_one_request_and_in_the_order_of_its_offsets(brokers, tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        gateway = await stack.enter_async_context(FakeGateway())
        gateway.problems = [503] * 1000
        client = await stack.enter_async_context(AsyncClient(gateway.url, "token"))
        brokers.produce([event("0")], partition=0)
        topic, stop = await member_of(brokers, stack), asyncio.Event()
        relaying = relay.Relay(topic, client.transport, Mapping(), Rejects(tmp_path / "rejects"), 8, print)
        running = asyncio.create_task(relaying.run(stop))
        async with asyncio.timeout(120):
            while not gateway.requests:
                await asyncio.sleep(0.01)
            for number in range(1, 12):
                brokers.produce([event(str(number))], partition=0)
                while sum(len(piece.sources) for pile in relaying._piles.values() for piece in pile) < number:
                    await asyncio.sleep(0.01)
            gateway.problems.clear()
            while relaying.totals.saved < 12:
                await asyncio.sleep(0.01)
        stop.set()
        await running
    assert gateway.requests[-1] == gateway.written[1:] == [str(number) for number in range(1, 12)]
    assert brokers.committed() == 12


def test_a_registrys_framing_is_read_around_json():
    framed = [b"\0\0\0\0" + schema + json.dumps(event("e")).encode() for schema in (b"\1", b"\n", b"{")]
    assert not any(map(messages.is_binary, [*framed, b""]))
    assert messages.to_events(framed, Mapping()).decoded().indexes.tolist() == [0, 1, 2]


@pytest.mark.parametrize("mapping", [Mapping(), Mapping(columns={"ip": ("a.b",)}), Mapping(make_ids=True)])
def test_no_value_stops_it_or_costs_its_neighbours(mapping):
    good, rng = json.dumps(event("e", a={"b": "1.2.3.4"})).encode(), random.Random(1)
    parts = [b"{", b"}", b"[", b"]", b"\n", b"\r", b"\x0c", b",", b"\0", b"\xff", b'"\\ud800"', b"\xef\xbb\xbf", good]
    odd = [b"".join(rng.choices(parts, k=rng.randrange(6))) for _ in range(600)]
    for text in b"1e99999999999999999999", b"9" * 5000, b"[]", b"{}", b'[[1], "\\ud800"]':
        odd += [good.replace(b'"1.2.3.4"', text), good.replace(b'"c1"', text)]
    for depth in (*range(900, 1000, 3), 100_000):
        deep = b'{"b":' * depth + b"1" + b"}" * depth
        odd += [
            deep,
            b"[\n%b]" % deep,
            good.replace(b'"1.2.3.4"', deep),
            b'{"id":1,%b' % good[1:].replace(b'"c1"', deep),
        ]
    for value in odd:
        Gate(mapping).add(messages.texts_in([value]))
        events = messages.to_events([value, b"", good], mapping, ["a", "b", "c"])
        decoded = events.decoded()
        assert events.lines[decoded.indexes[-1]] == 2, value
        assert len(decoded.indexes) + len(decoded.reasons) == len(events.lines), value


def test_a_bad_byte_costs_only_an_event_whose_name_it_is_in():
    values = [
        json.dumps(event("e", **{name: "?"})).encode().replace(b"?", b"\xff") for name in ("campaign", "user_agent")
    ]
    events = messages.to_events(values, Mapping())
    assert events.decoded().indexes.tolist() == [1] and "campaign" in events.decoded().reasons[0]


def test_a_broker_that_is_down_is_named_in_each_report_and_floods_no_log(shared_cluster, tmp_path):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        where = "--brokers", f"127.0.0.1:{unused.getsockname()[1]}", "--topic", "events", "--group", "g"
        command = (
            sys.executable,
            "-m",
            "kestrel",
            "consume",
            *where,
            "--report-every",
            "1s",
            "--dir",
            shared_cluster.dir,
        )
        with subprocess.Popen(
            command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        ) as member:
            reports = itertools.islice(member.stdout, 60)
            named = any("Connection refused" in line for line in reports)
            member.kill()
            assert named and "FAIL" not in member.stderr.read()
