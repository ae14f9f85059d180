"""A sender keeps acknowledged events, and sends them again when its marks show that the cluster has lost them."""

import asyncio
import random
import shutil
from types import SimpleNamespace

import pytest

from kestrel import marks
from kestrel.client import AsyncClient, SenderStats, diskqueue, kept, witness
from kestrel.client.delivery import encode_event
from kestrel.client.kept import DiskKept, Kept
from kestrel.client.witness import Marks, Witness, read_marks
from kestrel.marks import Verdict
from tests.client.fake_gateway import FakeGateway, event

FIRST = "f" * 12


@pytest.fixture(params=["memory", "disk"])
def options(request, tmp_path):
    return {"queue_dir": tmp_path / "queue"} if request.param == "disk" else {}


@pytest.fixture
async def gateway(monkeypatch):
    monkeypatch.setattr(witness, "SOONEST_S", 0.05)
    async with FakeGateway() as gateway:
        gateway.cluster = FIRST
        yield gateway


@pytest.fixture
async def client(gateway):
    async with AsyncClient(gateway.url, "t") as client:
        yield client


async def deliver(sender, numbers):
    for start in range(0, len(numbers), 10):
        assert all(sender.offer(event(number)) for number in numbers[start : start + 10])
        await sender.flush()


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


def ids(count):
    return {f"e{number}" for number in range(count)}


def seen(positions, time=0, cluster=FIRST):
    return read_marks([marks.write(cluster, time, positions) + ".signed"])


async def test_a_later_mark_does_not_hide_the_loss_and_little_else_is_sent_again(gateway, client, options):
    lost = []
    sender = client.sender(buffer_bytes=128_000, on_lost=lost.append, **options)
    await deliver(sender, range(500))
    gateway.restore(300)
    await deliver(sender, range(500, 800))
    await until(lambda: {*gateway.written} == ids(800))
    await sender.close()
    assert 200 <= (resent := sender.stats.resent) <= 260 and not lost
    assert sender.stats == SenderStats(0, 0, 800 + resent, 0, resent)


async def test_events_that_were_sent_again_survive_a_second_restore(gateway, client, options):
    sender = client.sender(**options)
    await deliver(sender, range(50))
    for last in 50, 51:
        gateway.restore(10)
        await deliver(sender, [last])
        await until(lambda last=last: {*gateway.written} == ids(last + 1))
        await sender.flush()


async def test_pending_events_are_kept_once_they_are_saved(gateway, client, options):
    gateway.verdict = lambda each, _: ("pending", "saved", "rejected")[int(each["id"][1:]) % 3]
    sender = client.sender(on_rejected=lambda _: None, **options)
    await deliver(sender, range(30))
    await sender.flush(saved=True)
    written = sorted(gateway.written)
    gateway.restore(0)
    await sender.close()
    assert sorted(gateway.written) == written and sender.stats.rejected == 10


async def test_pending_events_go_again_when_their_mark_is_lost(gateway, client, options):
    """Bug 2012. A cluster at level 7 may leave their receipt open."""
    gateway.verdict, gateway.receipts_due = lambda *_: "pending", False
    sender = client.sender(**options)
    await deliver(sender, range(30))
    gateway.restore(0)
    await sender.close()
    assert {*gateway.written} == ids(30) and sender.stats == SenderStats(0, 30, 0, 0)


@pytest.mark.parametrize("is_foreign", [True, False], ids=["an unrelated cluster", "a restore with a new secret"])
async def test_pending_events_follow_a_queue_only_to_a_cluster_that_replaces_theirs(
    gateway, client, tmp_path, is_foreign
):
    """Bug 2017."""
    gateway.verdict, gateway.receipts_due = lambda *_: "pending", False
    async with client.sender(queue_dir=tmp_path) as sender:
        await deliver(sender, range(10))
    gateway.restore(0)
    gateway.verdict, gateway.receipt_problems = lambda *_: "saved", [404] * 100
    gateway.foreign = {FIRST} if is_foreign else set()
    async with client.sender(queue_dir=tmp_path) as sender:
        await sender.flush(saved=True)
    assert {*gateway.written} == ids(0 if is_foreign else 10) and not [*(tmp_path / "pending").iterdir()]
    gateway.foreign = set()
    await client.sender(queue_dir=tmp_path).close()
    assert {*gateway.written} == ids(10)


@pytest.mark.parametrize("harm", ["missing", "cut short", "of other events"])
async def test_pending_events_without_a_sound_receipt_are_sent_again(gateway, client, tmp_path, harm):
    """Release 0.7.0 stores no receipt, and ignores one that it finds."""
    gateway.verdict, gateway.receipts_due = lambda *_: "pending", False
    async with client.sender(queue_dir=tmp_path) as sender:
        await deliver(sender, [0])
    (receipt,) = tmp_path.glob("pending/*.receipt")
    if harm == "missing":
        receipt.unlink()
    elif harm == "cut short":
        receipt.write_bytes(receipt.read_bytes()[:-5])
    else:
        receipt.with_suffix(".events").write_bytes(diskqueue.HEADER + diskqueue.lines_of([encode_event(event(1))]))
    gateway.verdict = lambda *_: "saved"
    await client.sender(queue_dir=tmp_path).close()
    assert gateway.written == ["e0", "e1" if harm == "of other events" else "e0"]
    assert not [*(tmp_path / "pending").iterdir()]


async def test_a_settled_run_vouches_only_for_the_positions_that_were_checked(gateway, client):
    """Bug 2011. The run has lost its positions after 100, and a higher mark of it turns up later."""
    watching, low, high = Witness(client.transport), seen({(0, 1): 100}), seen({(0, 1): 200})
    later = seen({(0, 2): 2**32})

    async def ask(texts):
        return {text: Verdict.LOST if text == high[0].text else Verdict.KEPT for text in texts}

    watching.ask = ask
    assert not await watching.find_lost([Marks(low + later)])
    (merged := Marks(high + later)).forget_settled(watching.settled)
    assert await watching.find_lost([Marks(low + later), merged]) == {high[0].text}


async def test_the_next_sender_of_a_queue_resends_and_deletes_what_it_has_copied(gateway, client, tmp_path):
    async with client.sender(queue_dir=tmp_path) as sender:
        await deliver(sender, range(40))
    gateway.restore(0)
    for resent in 40, 0:
        async with client.sender(queue_dir=tmp_path) as sender:
            pass
        assert (sender.stats.resent, {*gateway.written}) == (resent, ids(40))
    assert {path.stat().st_mode & 0o777 for path in (tmp_path / "kept").iterdir()} == {0o600}


async def test_what_the_buffer_no_longer_holds_is_reported(gateway, client, options):
    lost = []
    sender = client.sender(buffer_bytes=20_000, on_lost=lost.append, **options)
    await deliver(sender, range(1000))
    await until(lambda: sender._resending.kept.size <= 20_000)
    gateway.restore(0)
    await sender.close()
    assert 100 < len(gateway.written) < 250 and "e999" in gateway.written
    assert sum(each.count for each in lost) == 1000 - len(gateway.written)
    assert len(lost) <= 33 and all(each.first <= each.last for each in lost)


async def test_gateways_without_marks_are_never_asked(gateway, client, options):
    gateway.cluster = None
    async with client.sender(**options) as sender:
        await deliver(sender, range(20))
    assert (gateway.checks, sender.stats.saved) == (0, 20)


async def test_a_missing_endpoint_causes_a_warning_and_no_resend(gateway, client, options, monkeypatch, caplog):
    call = client.transport.call

    async def to_nowhere(request, timeout):
        request.path = "/v1/unknown"
        return await call(request, timeout)

    monkeypatch.setattr(client.transport, "call", to_nowhere)
    async with client.sender(**options) as sender:
        await deliver(sender, range(20))
    assert sender.stats == SenderStats(0, 0, 20, 0) and len(gateway.written) == 20
    assert caplog.text.count("would go unnoticed, since POST /v1/marks fails") == 1  # Bug 2243.


@pytest.mark.parametrize(
    ("later", "sent_at", "asks"),
    [
        (seen({(0, 1): 101}), float("inf"), False),
        (seen({(0, 1): 99}), 0.0, False),
        (seen({(0, 1): 99}), float("inf"), True),
        (seen({(0, 2): 101}), 0.0, True),
        (seen({(0, 1): 100 + 2**32}), 0.0, True),
        (seen({(0, 1): 101}, cluster="0" * 12), 0.0, True),
    ],
    ids=["higher", "overtaken", "fallen", "another run", "a skip", "another cluster"],
)
def test_when_a_check_is_due(later, sent_at, asks):
    watching = Witness(None)
    watching.note(seen({(0, 1): 100}), 0.0)
    watching._due_at = float("inf")
    watching.note(later, sent_at)
    assert watching.is_due == asks


@pytest.mark.parametrize("seed", range(20))
def test_marks_keep_each_runs_highest_position(seed):
    dice, kept_marks, highest = random.Random(seed), Marks(), {}
    for _ in range(50):
        places = {(dice.choice([0, 5, 1029]), dice.randint(1, 2)): dice.randint(1, 2**30) for _ in range(3)}
        kept_marks.add(seen(places))
        highest |= {key: max(position, highest.get(key, 0)) for key, position in places.items()}
    again = Marks(read_marks(kept_marks.texts()))
    assert {run[1:3]: position for run, (position, _) in again.highest.items()} == highest


def test_events_are_kept_for_a_day_and_their_marks_for_a_month(monkeypatch, tmp_path):
    for store in Kept(10**6), DiskKept(10**6, tmp_path):
        monkeypatch.setattr(kept, "now_ms", lambda: 0)
        store.add([b"{}"], seen({(0, 1): 1}))
        for now, expected in (kept.KEPT_MS, [[b"{}"]]), (kept.KEPT_MS + 1, [[]]), (kept.MARKS_KEPT_MS + 1, []):
            monkeypatch.setattr(kept, "now_ms", lambda now=now: now)
            store.trim(10**6)
            assert [*map(store.read, store.spans)] == expected
    assert not list(tmp_path.iterdir())


def test_kept_events_leave_a_small_disk_to_the_queue(monkeypatch, tmp_path):
    store = DiskKept(64_000, tmp_path)
    for number in range(10):
        store.add([b"x" * 1000], seen({(0, 1): number + 1}))
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
    store.trim(64_000)
    assert 0 < store.size <= 5200 and store.read(store.spans[-1]) == [b"x" * 1000]


def test_a_crash_amid_a_write_costs_only_that_write(tmp_path):
    store = DiskKept(10**6, tmp_path)
    for number in 1, 2:
        store.add([b'{"n":%d}' % number], seen({(0, 1): number}))
    for path in tmp_path.iterdir():
        path.write_bytes(path.read_bytes()[:-3])
    store = DiskKept(10**6, tmp_path)
    assert [(span.count, store.read(span)) for span in store.spans] == [(1, [b'{"n":1}'])]


def test_a_loss_brings_a_cluster_no_events_of_another():
    """Bug 2275."""
    store, own = Kept(10**6), seen({(0, 1): 5})
    store.add([b"test"], seen({(0, 1): 9}, cluster="e" * 12))
    store.add([b"real"], own)
    assert [*map(store.read, store.lost({own[0].text}))] == [[b"real"]]
