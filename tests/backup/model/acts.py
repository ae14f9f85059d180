"""What senders and an operator do to a simulated cluster."""

import asyncio
import json
from typing import NamedTuple

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from kestrel.backup.adoption import Adopt, Upload
from kestrel.backup.export import AskPosition, AskTimeline, stored_orders
from kestrel.backup.wire import Begin, Finish
from kestrel.billing.evidence import Cursor
from kestrel.billing.leader import Issue, ListInvoices, ReadEvidence, SetRates
from kestrel.cluster import changes
from kestrel.counting.decode import Router
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs import orders, progress
from kestrel.epochs.describing import all_orders, describe, find_order
from kestrel.log.entry import Snapshot
from kestrel.partition.submit import Outcome, Part, Submit
from kestrel.settings import DAY_MINUTES, MINUTE_MS, Settings
from kestrel.storage.store import Checksum
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_duration
from tests.backup.model.rig import insist, until

TODAY = 20_830 * DAY_MINUTES
NOW_MS = (TODAY + 600) * MINUTE_MS + 20_000


def days_ago(days):
    return TODAY - days * DAY_MINUTES


LONG_AGO, LATELY = (days_ago(80), days_ago(79)), (days_ago(2), days_ago(1))


class Click(NamedTuple):
    id: str
    advertiser: str
    minute: int
    publisher: str = "honest"

    def as_json(self):
        fields = {"id": self.id, "advertiser": self.advertiser, "publisher": self.publisher}
        return json.dumps(fields | {"type": "click", "campaign": "c", "time": self.minute * MINUTE_MS})


def clicks(prefix, count, minute, publisher="honest", advertiser="acme"):
    return [Click(f"{prefix}{number}", advertiser, minute, publisher) for number in range(count)]


async def offer(cluster, sent):
    """Returns those that were not rejected as too old."""
    router = Router(1)
    router.add("\n".join(each.as_json() for each in sent).encode(), False)
    (chunk,) = router.drain()
    part = Part(0, chunk.rows, chunk.count, chunk.min_time, chunk.max_time, chunk.size)
    while True:
        result = (await cluster.ask(Submit([part], 0.0))).replies[0][1]
        outcomes = result.outcomes or bytes(len(sent))
        if result.status == "done" and Outcome.REFUSED not in outcomes:
            return [each for each, outcome in zip(sent, outcomes, strict=True) if outcome != Outcome.TOO_OLD]
        await asyncio.sleep(0.05)


async def send(cluster, sent):
    """As `offer`, and returns once they count."""
    taken = await offer(cluster, sent) if sent else []
    await cluster.partition.archive_all_written()
    return taken


async def set_rates(cluster, cpc, start=None, advertiser="acme", **more):
    body = {"currency": "USD", "cpc": str(cpc), **more} | ({} if start is None else {"from": start * MINUTE_MS})
    await cluster.ask(SetRates(0, advertiser, json.dumps(body).encode()))


async def invoice(cluster, period, advertiser="acme"):
    return await cluster.read(Issue(0, advertiser, period))


async def invoice_ids(cluster, advertiser="acme"):
    return {each["id"] for each in (await cluster.read(ListInvoices(0, advertiser)))["invoices"]}


async def billed_in_evidence(cluster, name, period_invoice):
    billed, cursor = 0, None
    while True:
        page = pa.ipc.open_stream((await cluster.ask(ReadEvidence(0, name, period_invoice, cursor))).first).read_all()
        billed += sum(page["billed"].to_pylist())
        if not page.schema.metadata:
            return billed
        cursor = Cursor(*map(int, page.schema.metadata[b"next"].split(b"-")))


async def set_retention(cluster, milliseconds):
    order = {"retention": format_duration(milliseconds), "cut": True, "accept_loss": True}
    await cluster.call("POST", "/v1/settings", order)


async def block(cluster, publishers, replay_from=None, paused=False, definition=1):
    """Returns the epoch's number once it is active, or if it is paused, in force."""
    node = cluster.node
    number = len(await all_orders(node.view)) + 1
    epoch = Epoch(number, Rules(block_publishers=tuple(publishers)), definition)
    order = orders.Order(epoch, replay_from, activated=True, paused=paused, based_on=number - 1)
    await node.view.write(orders.key_of(number), msgspec.json.encode(await progress.with_open_minutes(node, order)), 0)
    await until(lambda: cluster.timeline.in_force.number == number)
    if not paused:
        await await_active(cluster, number)
    return number


async def await_active(cluster, number):
    async with asyncio.timeout(60):
        while (await describe(cluster.node, [(await all_orders(cluster.node.view))[number - 1]]))[0][
            "state"
        ] != "active":
            await asyncio.sleep(0.2)


async def resume(cluster, number):
    order, revision = await find_order(cluster.node.view, str(number))
    await cluster.node.view.write(orders.key_of(number), msgspec.json.encode(replace(order, paused=False)), revision)
    await await_active(cluster, number)


async def close_minute(cluster):
    """Returns the present minute once it is exact."""
    minute = cluster.true_ms() // MINUTE_MS
    await until(lambda: cluster.timeline.exact_until > minute, 90)
    return minute


async def stand_still(cluster, milliseconds):
    cluster.stop_all()
    cluster.set_clocks(cluster.true_ms() + milliseconds)
    cluster.start_all()
    await cluster.await_leader()
    await until(lambda: cluster.timeline.exact_until >= cluster.true_ms() // MINUTE_MS - 1)


def snapshot(cluster):
    return {name: disk.image(0).copy() for name, disk in cluster.disks.items()}


async def lose_disks(cluster, down_ms=5000, left=None):
    """`left` is a `snapshot`, which the disks then go back to."""
    cluster.crash_all()
    cluster.set_clocks(cluster.true_ms() + down_ms)
    cluster.empty_disks()
    for name, image in (left or {}).items():
        cluster.disks[name].images[0] = image
    cluster.start_all()
    cluster.trust_disks()
    await cluster.await_leader()


class Backup(NamedTuple):
    cluster: str
    namespace: str
    settings: Settings
    state: bytes
    orders: list[orders.Order]
    revoked: list[str]


async def back_up(cluster):
    state, view = await cluster.ask(AskTimeline(0, await cluster.ask(AskPosition(0)))), cluster.node.view
    shared = await stored_orders(cluster.node), sorted(view.revoked)
    return Backup(cluster.id, cluster.config.namespace, changes.in_force(view), state, *shared)


async def start_successor(site, old, backup, name="new", down_ms=5000, archive=None):
    old.crash_all()
    archive = bool(old.config.archive) if archive is None else archive
    return await site.start(name, old.true_ms() + down_ms, archive, restoring=True, settings=backup.settings)


async def restore(cluster, backup):
    """Returns the restore's notes."""
    checksum, name = Checksum(backup.state).digest(), "0" * 32
    timeline = FileRef(f"0/{checksum.hex()}.timeline", "incoming", len(backup.state), checksum, 0, 0, 0)
    cluster.node.files.store.path(timeline.name).parent.mkdir(exist_ok=True)
    cluster.node.files.store.path(timeline.name).write_bytes(backup.state)
    begin = Begin(name, backup.settings, backup.revoked, backup.cluster, backup.namespace, keep_tokens=True)
    await cluster.call("POST", "/v1/restore", begin)
    for ref in timeline, *Timeline.restore(Snapshot(0, 0, backup.state)).files.values():
        await cluster.ask(Upload(ref, 0, b""))
    await cluster.ask(Adopt(timeline))
    lines = b"\n".join(map(msgspec.json.encode, backup.orders)).decode()
    return " ".join((await cluster.call("POST", "/v1/restore/finish", Finish(name, lines)))["notes"])


async def confirm(cluster, *withdrawn):
    return await cluster.call("POST", "/v1/confirm", {"withdrawn": withdrawn} if withdrawn else None)


async def confirm_complete(cluster):
    return await cluster.call("POST", "/v1/confirm", {"complete": True})


async def revoke(cluster, token):
    await insist(lambda: cluster.node.view.revoke(token))


async def with_history(site, archive=False):
    """A cluster with 1,000 clicks at 1.00 each, long ago. 900 come from a farm."""
    cluster = await site.start("old", NOW_MS, archive)
    await set_rates(cluster, 1)
    await send(cluster, clicks("honest", 100, LONG_AGO[0]) + clicks("farm", 900, LONG_AGO[0], "farm"))
    return cluster


def is_journal_current(cluster):
    recorded = " ".join(key for key in cluster.objects.contents if cluster.id in key)
    return all(f".{books.version:016}" in recorded for books in cluster.timeline.books.values())
