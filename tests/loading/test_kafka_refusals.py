"""Events that the cluster refuses hold up no other advertiser's, and their offsets are not committed."""

import asyncio
import gc
import random

import pytest
from confluent_kafka import Message

from kestrel.cli.consume import _report
from kestrel.client.resting import advertiser_of
from kestrel.loading import relay
from kestrel.loading.refused import Refused
from tests.cluster import event
from tests.loading.test_kafka import brokers  # noqa: F401
from tests.loading.test_kafka_losses import relaying, until


async def produce(brokers, numbers):  # noqa: F811
    await asyncio.to_thread(brokers.produce, [event(f"e{n}", "down" if n % 2 else "up") for n in numbers], partition=0)


async def test_others_go_on_and_the_commit_waits_for_the_refused(brokers, tmp_path, capsys):  # noqa: F811
    await produce(brokers, [0])
    async with relaying(brokers, tmp_path) as run:
        await until(lambda: brokers.committed() == 1)
        run.gateway.verdict = lambda each, _: "refused" if each["advertiser"] == "down" else "saved"
        for first in range(1, 61, 20):
            await produce(brokers, range(first, first + 20))
            await until(lambda last=f"e{first + 19}": last in run.gateway.written)
        await asyncio.sleep(2 * relay.COMMIT_EVERY_S)
        assert (brokers.committed(), bool(run.relay.obstacle)) == (1, True)
        await _report(run.relay._topic, run.relay, as_json=False)
        assert "paused only for refused events, since" in capsys.readouterr().out
        assert not run.gateway.seen["e59"], "one event is enough to try a partition that refuses all"

        run.gateway.verdict = lambda each, _: "rejected" if each["id"] == "e59" else "saved"
        await until(lambda: brokers.committed() == 61)
        assert [name for name in run.gateway.written if int(name[1:]) % 2] == [f"e{n}" for n in range(1, 59, 2)]
        assert (run.relay.totals, run.relay.obstacle) == (relay.Totals(messages=61, saved=60, rejected=1), "")
    assert '"line":59' in (tmp_path / "rejects").read_text().replace(" ", "")


async def test_reading_pauses_when_too_much_is_refused(brokers, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(relay, "REFUSED_BYTES", 1000)
    await produce(brokers, range(20))
    async with relaying(brokers, tmp_path, "refused") as run:
        await until(lambda: run.relay.paused)
        await produce(brokers, range(20, 40))
        run.gateway.verdict = lambda *_: "saved"
        await until(lambda: brokers.committed() == 40)
        assert sorted(run.gateway.written) == sorted(f"e{n}" for n in range(40))


@pytest.mark.parametrize("seed", range(20))
def test_each_held_event_ends_once_and_a_dead_advertiser_keeps_no_other_waiting(seed):
    rng, refused, requests, ended = random.Random(seed), Refused(), [], []
    events = [b'{"advertiser":"%b","id":%d}' % (rng.choice([b"dead", b"a", b"b", b"c"]), n) for n in range(300)]

    def turn(now, is_left):
        if taken := refused.take(now):
            requests.append(taken)
        if requests and rng.random() < 0.7:
            taken = requests.pop(rng.randrange(len(requests)))
            left = [index for index, held in enumerate(taken) if is_left(held)]
            ended.extend(held.origin for held in refused.settle(taken, left, now, 1))

    for now, each in enumerate(events):
        if refused.join([each], lambda _, each=each: each):
            assert all(other in ended for other in events[:now] if advertiser_of(other) == advertiser_of(each))
            refused.add([(each, each)], now)
        turn(now, lambda held: b"dead" in held.event or rng.random() < 0.3)
    for now in range(300, 400):
        turn(now, lambda held: b"dead" in held.event)
    assert sorted(ended) == sorted(each for each in events if b"dead" not in each)
    for now in range(400, 500):
        turn(now, lambda _: False)
    assert (sorted(ended), bool(refused), refused.memory) == (sorted(events), False, 0)


def test_no_event_passes_one_that_is_on_its_way_and_a_busy_advertiser_leaves_its_line():
    refused, (first, second, third) = Refused(), [b'{"advertiser":"a","id":%d}' % n for n in range(3)]
    refused.add([(first, None)], 0)
    taken = refused.take(0)
    assert not (refused.ending([second]) or refused.join([second], str))
    refused.settle(taken, [], 0, 0)
    taken = refused.take(0)
    assert refused.ending([third]) and not refused.ending([b'{"advertiser":"b"}'])
    assert not refused.join([third], str)
    refused.settle(taken, [0], 0, 0)
    assert [held.event for held in refused.take(99)] == [second]


async def test_held_events_keep_no_message_in_memory(brokers, tmp_path):  # noqa: F811
    await asyncio.to_thread(brokers.produce, [[event("held", "down"), event("other", "up")]], partition=0)
    async with relaying(brokers, tmp_path, "refused") as run:
        await until(lambda: run.gateway.seen["held"] > 1)
        found = [run.relay._refused]
        for each in found:
            assert not isinstance(each, Message)
            found += [part for part in gc.get_referents(each) if not callable(part)]


@pytest.mark.parametrize(
    "flaw", [b"\\ud83d", b"\xff", b"raw\ttab", b'","deep":' + b"[" * 50_000 + b"]" * 50_000 + b',"x":"']
)
def test_no_flaw_of_an_event_stops_the_search_for_its_advertiser(flaw):
    assert advertiser_of(b'{"title":"%b","%b":1,"advertiser":"a"}' % (flaw, flaw)) in (b'"a"', b"")


@pytest.mark.parametrize("advertisers", [1, 5])
def test_lines_that_outlast_a_gateways_wait_go_in_pieces_even_beside_a_dead_partition(advertisers):
    refused, ended, sent = Refused(), [], 0
    events = [b'{"advertiser":"a%d","id":%d}' % (n % advertisers, n) for n in range(2000)]
    refused.add([(b'{"advertiser":"dead"}', None)] * 500 + [(each, each) for each in events], 0)
    for now in range(0, 1000, 10):
        taken = refused.take(now)
        left = [index for index, held in enumerate(taken) if len(taken) > 100 or held.origin is None]
        ended += [held.origin for held in refused.settle(taken, left, now, 0, bool(left))]
        sent += len(taken)
    assert sorted(ended, key=advertiser_of) == sorted(events, key=advertiser_of)
    assert sent < 6 * len(events)


def test_a_sound_advertiser_does_not_wait_for_a_slow_partitions_pieces():
    """Bug 940."""
    refused, sound = Refused(), 0
    refused.add([(b'{"advertiser":"slow%d"}' % (n % 500), "slow") for n in range(50_000)], 0)
    for turn in range(60):
        if turn == 40:
            refused.add([(b'{"advertiser":"sound"}', "sound")] * 5000, 0)
        taken = refused.take(now := 10 * turn)
        slow = [index for index, held in enumerate(taken) if held.origin == "slow"]
        left = slow if len(slow) > 600 else []
        sound += sum(held.origin == "sound" for held in refused.settle(taken, left, now, 0, bool(left)))
    assert sound == 5000
