"""Bug 2221: the minutes that a restore or an accepted loss has taken events from are marked `incomplete`."""

import asyncio
import contextlib
import json

import pytest

from kestrel.cluster.journal_lag import AskJournalLag
from kestrel.serving.counts import ReadCounts
from kestrel.serving.windows import Query
from kestrel.settings import MINUTE_MS
from kestrel.timeline.effects.gaps import note_loss
from kestrel.timeline.records import LossNoted
from kestrel.times import format_minute
from tests.backup.model import acts
from tests.backup.model.acts import LATELY, LONG_AGO, clicks, with_history
from tests.backup.model.rig import simulated, until


async def window(cluster, minute):
    await until(lambda: cluster.timeline.exact_until > minute, 150)
    return json.loads(
        (await cluster.ask(ReadCounts(Query("acme", None, [minute, minute + 1]), False, partition=0))).windows
    )


async def send_live(cluster):
    await acts.send(cluster, sent := clicks("live", 5, minute := cluster.true_ms() // MINUTE_MS))
    return minute, sent


@simulated
async def test_all_history_is_marked_after_all_disks_are_lost(site):
    cluster = await with_history(site)
    await acts.lose_disks(cluster)
    await acts.set_rates(cluster, 1)
    assert (await window(cluster, LONG_AGO[0]))["incomplete"]
    assert (await acts.confirm(cluster))["incomplete"]
    assert (await window(cluster, LONG_AGO[0]))["incomplete"]
    marked = (await acts.invoice(cluster, LONG_AGO))["incomplete"]
    assert marked == [{"from": format_minute(LONG_AGO[0]), "to": format_minute(LONG_AGO[1])}]
    assert "incomplete" not in await window(cluster, cluster.true_ms() // MINUTE_MS + 1)


@simulated
async def test_only_the_minutes_after_what_survived_are_marked(site):
    cluster = await with_history(site)
    earlier = await acts.close_minute(cluster)
    left = acts.snapshot(cluster)
    minute, _ = await send_live(cluster)
    await acts.lose_disks(cluster, down_ms=300_000, left=left)
    assert (await window(cluster, minute))["incomplete"]
    assert "incomplete" not in await window(cluster, earlier - 1)


@simulated
async def test_lost_minutes_are_marked_though_the_log_doubts_that_so_much_time_has_passed(site):
    """Bug 2471."""
    cluster = await with_history(site)
    await acts.close_minute(cluster)
    left, minute = acts.snapshot(cluster), cluster.true_ms() // MINUTE_MS + 15
    await send_live(cluster)
    recovery = asyncio.create_task(acts.lose_disks(cluster, down_ms=20 * MINUTE_MS, left=left))
    await asyncio.sleep(0)
    cluster.trusted_ms = 0  # Nobody vouches for the clocks until the loss is noted.
    await until(lambda: 0 in cluster.node.partitions and cluster.timeline.noted_loss)
    assert cluster.timeline.time < minute * MINUTE_MS
    cluster.trusted_ms = cluster.true_ms()
    await recovery
    assert (await window(cluster, minute))["incomplete"]
    assert "incomplete" not in await window(cluster, cluster.true_ms() // MINUTE_MS + 1)


@simulated
async def test_a_restore_marks_the_minutes_since_its_backup_until_the_operator_says_that_they_are_whole(site):
    backup = await acts.back_up(old := await with_history(site))
    minute, sent = await send_live(old)
    await acts.restore(new := await acts.start_successor(site, old, backup, down_ms=300_000), backup)
    await acts.send(new, sent)
    (gap,) = (await acts.confirm(new))["incomplete"]
    assert gap["from"] == format_minute(minute)
    assert "incomplete" not in await acts.invoice(new, LATELY)
    assert (before := await window(new, minute))["incomplete"]
    assert (await acts.confirm_complete(new))["completed"] == [gap]
    after = await window(new, minute)
    assert "incomplete" not in after and after["version"] > before["version"]
    await acts.stand_still(new, 1000)
    assert "incomplete" not in await acts.confirm(new)
    issued = await acts.invoice(new, (minute, minute + 1))
    assert issued["total"] == "5.00" and "incomplete" not in issued


@simulated
async def test_a_power_cut_marks_nothing(site):
    cluster = await with_history(site)
    minute, _ = await send_live(cluster)
    cluster.crash_all()
    cluster.start_all()
    await cluster.await_leader()
    assert "incomplete" not in await window(cluster, minute)


@simulated
async def test_a_loss_from_before_the_upgrade_does_not_mark_the_minutes_of_the_upgrade(site):
    cluster = await with_history(site)
    resume = cluster.timeline.position
    await acts.close_minute(cluster)
    assert note_loss(cluster.timeline, LossNoted(resume)) and not cluster.timeline.gaps


@contextlib.asynccontextmanager
async def undone_by_snapshots(cluster, stopped_s=0):
    """The block's work and an invoice are then only in the journal. The leader notices, and the operator confirms."""
    cluster.stop_all()
    images, items = acts.snapshot(cluster), dict(cluster.store.items)
    cluster.start_all()
    await cluster.await_leader()
    await acts.send(cluster, clicks("other", 5000, LONG_AGO[0], advertiser="other"))
    yield
    sent = await acts.invoice(cluster, LONG_AGO)
    assert await cluster.ask(AskJournalLag(0, 0.0)) == []
    cluster.crash_all()
    cluster.store.items = items
    for name, image in images.items():
        cluster.disks[name].images[0] = image
    await asyncio.sleep(stopped_s)
    cluster.trusted_ms = 0  # Nobody vouches for the clocks until the return is found.
    cluster.start_all()
    await until(lambda: 0 in cluster.node.partitions and cluster.timeline.went_back_at)
    cluster.trusted_ms = cluster.true_ms()
    await cluster.await_leader()
    assert await cluster.ask(AskJournalLag(0, 0.0)) == []
    assert await acts.invoice_ids(cluster) == {sent["id"]}
    await acts.confirm(cluster)


@pytest.mark.parametrize("stopped_s", [0, 700])
@simulated
async def test_billed_events_are_not_refunded_after_a_return_to_snapshots(site, stopped_s):
    """Bugs 2226 and 2472."""
    async with undone_by_snapshots(cluster := await with_history(site, archive=True), stopped_s):
        await acts.send(cluster, later := clicks("later", 400, LONG_AGO[0]))
    assert (await acts.invoice(cluster, LATELY))["total"] == "0.00"
    await acts.send(cluster, later + clicks("late", 3, LONG_AGO[0]))
    assert (await acts.invoice(cluster, (acts.days_ago(9), acts.days_ago(8))))["total"] == "3.00"


@simulated
async def test_a_revoked_token_stays_revoked_after_a_return_to_snapshots(site):
    """Bug 2226."""
    async with undone_by_snapshots(cluster := await with_history(site, archive=True)):
        await acts.revoke(cluster, token := "b" * 16)
    assert token in cluster.node.view.revoked
