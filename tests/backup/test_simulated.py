"""Single stories of restores and lost disks, on simulated clusters."""

import asyncio
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from kestrel.cluster import holds
from kestrel.cluster.journal_lag import AskJournalLag
from kestrel.counting.epoch import Epoch
from kestrel.epochs import creating, orders
from kestrel.epochs.describing import all_orders, describe
from kestrel.epochs.ordering import NewEpoch
from kestrel.errors import Conflict, Expired, Unavailable
from kestrel.log.entry import Snapshot
from kestrel.meta import codec
from kestrel.settings import MINUTE_MS
from kestrel.timeline.timeline import Timeline
from tests.backup.model import acts
from tests.backup.model.acts import LATELY, LONG_AGO, clicks, days_ago, is_journal_current, with_history
from tests.backup.model.rig import DAY_MS, simulated, until
from tests.simulator.analyst import BY_PUBLISHER


@pytest.mark.parametrize("later", ["90d", "lateness"])
@simulated
async def test_a_cut_that_was_called_off_deletes_no_restored_history(site, later):
    """Bug 2030."""
    backup = await acts.back_up(old := await with_history(site))
    await acts.set_retention(old, 9 * DAY_MS)
    await acts.set_retention(old, 90 * DAY_MS)
    if later == "lateness":
        await old.call("POST", "/v1/settings", {"lateness": "3s", "counts_retention": "200d"})
    await acts.restore(new := await acts.start_successor(site, old, backup), backup)
    await acts.confirm(new)
    await asyncio.sleep(5)
    assert new.timeline.floor < LONG_AGO[0]
    assert await acts.send(new, late := clicks("late", 1, LONG_AGO[0])) == late
    assert (await acts.invoice(new, LONG_AGO))["total"] == "1001.00"


@simulated
async def test_first_rates_from_after_a_cut_price_the_restored_history(site):
    """Bug 2220. The restore's last request is repeated, and finds the books that it has rewritten."""
    old = await site.start("old", acts.NOW_MS, archive=True)
    await acts.send(old, clicks("early", 1000, LONG_AGO[0]))
    backup = await acts.back_up(old)
    await acts.set_retention(old, 9 * DAY_MS)
    await acts.set_rates(old, 1)
    await until(lambda: is_journal_current(old))
    new = await acts.start_successor(site, old, backup)
    with patch("kestrel.backup.later._store", side_effect=[Unavailable("a lost answer"), None]):
        assert "left out" not in await acts.restore(new, backup)
    await acts.set_retention(new, 90 * DAY_MS)
    await acts.confirm(new)
    assert (await acts.invoice(new, LONG_AGO))["total"] == "1000.00"


@pytest.mark.parametrize("retention", [60, 200])
@simulated
async def test_uninvoiced_counts_that_were_lost_are_not_billed_as_none(site, retention):
    """Bug 2340."""
    cluster = await with_history(site, archive=True)
    await acts.set_retention(cluster, retention * DAY_MS)
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster, down_ms=0)
    await acts.confirm(cluster)
    if await acts.send(cluster, clicks("again", 5, LONG_AGO[0])):
        assert (await acts.invoice(cluster, LONG_AGO))["total"] == "5.00"
    else:
        with pytest.raises(Expired, match="were not kept for an invoice"):
            await acts.invoice(cluster, LONG_AGO)


@simulated
async def test_a_restored_cluster_opens_with_the_later_retention(site):
    """Bug 2034."""
    backup = await acts.back_up(old := await with_history(site))
    await acts.set_retention(old, 200 * DAY_MS)
    await acts.restore(new := await acts.start_successor(site, old, backup), backup)
    assert new.timeline.settings.retention_ms == 200 * DAY_MS


@simulated
async def test_an_expired_period_whose_counts_came_back_is_still_adjusted(site):
    backup = await acts.back_up(old := await with_history(site, archive=True))
    await acts.send(old, later := clicks("later", 5, LONG_AGO[0]))
    await acts.invoice(old, LONG_AGO)
    await until(lambda: is_journal_current(old))
    await acts.restore(new := await acts.start_successor(site, old, backup), backup)
    await acts.send(new, later + clicks("late", 3, LONG_AGO[0]))
    await acts.confirm(new)
    await acts.set_retention(new, 60 * DAY_MS)
    assert (await acts.invoice(new, LATELY))["total"] == "3.00"


@pytest.mark.parametrize("archive", [True, False])
@simulated
async def test_a_replay_whose_order_a_cut_has_emptied_is_applied_or_named(site, archive):
    """Bug 2032."""
    backup = await acts.back_up(old := await with_history(site, archive))
    await acts.block(old, ["farm"], LONG_AGO[0])
    for other in "other", "another":
        await acts.block(old, ["farm", other])
    await acts.stand_still(old, DAY_MS)
    await acts.set_retention(old, 2 * MINUTE_MS)
    await until(lambda: orders.known(old.node.view, 2).expired)
    await asyncio.sleep(1)
    notes = await acts.restore(new := await acts.start_successor(site, old, backup), backup)
    await acts.set_retention(new, 90 * DAY_MS)
    await acts.confirm(new)
    assert ("emptied the orders of these later epochs: 2." in notes) != archive
    assert (await acts.invoice(new, LONG_AGO))["total"] == ("100.00" if archive else "1000.00")


@pytest.mark.parametrize("moves", [False, True])
@simulated
async def test_the_journal_lets_an_expired_order_go_after_a_week(site, moves):
    """So does the journal in a former bucket: bug 2230."""
    old = await with_history(site, archive=True)
    for publisher in "private", "other", "another":
        await acts.block(old, [publisher])
    if moves:
        site.objects.contents[key := f"{old.config.archive}/{old.id}/orders/lists/unnamed"] = b"private"
        site.objects.written[key] = 0
        old.crash_all()
        old.config.archive, old.config.moved_from = "s3://another", old.config.archive
    await acts.stand_still(old, DAY_MS)
    await acts.set_retention(old, 2 * MINUTE_MS)
    await until(lambda: orders.known(old.node.view, 2).expired)
    await asyncio.sleep(1)
    for is_kept in True, False:
        await acts.stand_still(old, 4 * DAY_MS)
        assert await old.ask(AskJournalLag(0, 0.0)) == []
        await asyncio.sleep(1)
        assert any(b"private" in each for each in site.objects.contents.values()) == is_kept


@simulated
async def test_a_former_bucket_keeps_an_order_for_a_week_after_a_cut_that_came_before_the_move(site):
    """Bug 2460. Only that bucket has the whole order."""
    old = await with_history(site, archive=True)
    for publisher in "private", "other", "another":
        await acts.block(old, [publisher])
    await acts.stand_still(old, DAY_MS)
    await acts.set_retention(old, 2 * MINUTE_MS)
    await until(lambda: orders.known(old.node.view, 2).expired)
    await asyncio.sleep(1)
    old.crash_all()
    old.config.archive, old.config.moved_from = "s3://another", old.config.archive
    for days, is_kept in (1, True), (8, False):
        await acts.stand_still(old, days * DAY_MS)
        assert await old.ask(AskJournalLag(0, 0.0)) == []
        await asyncio.sleep(1)
        assert any(b"private" in each for each in site.objects.contents.values()) == is_kept


@simulated
async def test_the_live_minutes_of_a_paused_replay_are_not_billed_under_the_old_rules(site):
    """Bug 2033."""
    backup = await acts.back_up(old := await with_history(site))
    await acts.block(old, ["farm"], LATELY[0], paused=True)
    await acts.send(old, sent := clicks("live", 500, minute := old.true_ms() // MINUTE_MS, "farm"))
    notes = await acts.restore(new := await acts.start_successor(site, old, backup, down_ms=300_000), backup)
    await acts.send(new, sent)
    with pytest.raises(Conflict, match="kestrel replay resume 2"):
        await acts.confirm(new)
    assert "activated and paused: 2." in notes
    await acts.resume(new, 2)
    await acts.confirm(new)
    assert (await acts.invoice(new, (minute, minute + 1)))["total"] == "0.00"


@simulated
async def test_nor_are_they_after_a_loss_that_nothing_has_shown(site):
    """Bug 2287."""
    cluster = await with_history(site)
    await acts.block(cluster, ["farm"], LATELY[0], paused=True)
    await acts.send(cluster, sent := clicks("live", 500, minute := cluster.true_ms() // MINUTE_MS, "farm"))
    await acts.lose_disks(cluster, down_ms=300_000)
    await acts.set_rates(cluster, 1)
    await acts.send(cluster, sent)
    await asyncio.sleep(30)
    with pytest.raises(Unavailable, match="paused, resume it"):
        await acts.invoice(cluster, (minute, minute + 1))
    await acts.resume(cluster, 2)
    await asyncio.sleep(5)
    assert (await acts.invoice(cluster, (minute, minute + 1)))["total"] == "0.00"


@simulated
async def test_a_later_epoch_that_does_not_say_when_it_began_is_named(site):
    """Bug 2033, with an order as release 0.3.0 wrote it."""
    backup = await acts.back_up(old := await with_history(site))
    await acts.block(old, ["farm"])
    old.crash_all()
    undated = replace(orders.known(old.node.view, 2), open_from=())
    old.store.put({"shared/epochs/2": codec.encode(undated)})
    assert "apply only from now on: 2." in await acts.restore(await acts.start_successor(site, old, backup), backup)


@simulated
async def test_evidence_never_takes_resent_events_for_newly_billed_ones(site):
    """Bug 2035."""
    backup = await acts.back_up(old := await with_history(site, archive=True))
    await acts.send(old, later := clicks("later", 400, LONG_AGO[0]))
    first = await acts.invoice(old, LONG_AGO)
    await until(lambda: is_journal_current(old))
    await acts.restore(new := await acts.start_successor(site, old, backup), backup)
    await acts.send(new, later + clicks("late", 1, LONG_AGO[0]) + clicks("next", 10, LATELY[0]))
    await acts.confirm(new)
    second = await acts.invoice(new, LATELY)
    assert second["total"] == "11.00" and await acts.billed_in_evidence(new, second["id"], second["id"]) == 10
    with pytest.raises(Expired, match="which of them had been billed"):
        await acts.billed_in_evidence(new, second["id"], first["id"])
    await acts.send(new, clicks("latest", 2, LONG_AGO[0]))
    third = await acts.invoice(new, (days_ago(9), days_ago(8)))
    assert await acts.billed_in_evidence(new, third["id"], first["id"]) == 2


@pytest.mark.parametrize("has_etcd", [True, False])
@simulated
async def test_a_second_restore_resumes_beyond_a_log_that_is_ahead_of_the_clock(site, has_etcd):
    """Bug 2038. Without etcd only the journal names the old log's positions, and with it only etcd does."""
    backup = await acts.back_up(first := await with_history(site, archive=not has_etcd))
    await acts.restore(second := await acts.start_successor(site, first, backup, "second"), backup)
    await acts.confirm(second)
    backup = await acts.back_up(second)
    with patch("kestrel.log.candidate.LEAST_SKIP", 2**42):
        second.crash_all()
        second.start_all()
        await second.await_leader()
    await acts.set_rates(second, "0.5", LONG_AGO[0])
    sent = await acts.invoice(second, LONG_AGO)
    await until(lambda: has_etcd or is_journal_current(second))
    reached = second.timeline.position
    assert reached > Timeline.restore(Snapshot(0, 0, backup.state)).position + 2**41
    if not has_etcd:
        site.etcd.clear()
    notes = await acts.restore(third := await acts.start_successor(site, second, backup, "third"), backup)
    assert third.timeline.position > reached
    assert sent["id"] in (notes if has_etcd else await acts.invoice_ids(third))


@pytest.mark.parametrize("disaster", ["restore", "lost disks"])
@pytest.mark.parametrize("mending", ["same prices", "withdrawal"])
@simulated
async def test_a_lost_invoice_holds_its_advertiser_until_it_is_issued_again_or_withdrawn(site, disaster, mending):
    """Bug 1007."""
    backup = await acts.back_up(cluster := await with_history(site))
    await acts.set_rates(cluster, "0.5", LONG_AGO[0])
    sent = await acts.invoice(cluster, LONG_AGO)
    if disaster == "restore":
        cluster = await acts.start_successor(site, cluster, backup)
        assert sent["id"] in await acts.restore(cluster, backup)
    else:
        await acts.lose_disks(cluster)
        await acts.set_rates(cluster, 1)
        await acts.send(cluster, clicks("honest", 100, LONG_AGO[0]) + clicks("farm", 900, LONG_AGO[0], "farm"))
    assert [(each["id"], each["total"]) for each in (await acts.confirm(cluster))["lost"]] == [(sent["id"], "500.00")]
    for period in LONG_AGO, LATELY:
        with pytest.raises(Conflict, match=f"lost invoice {sent['id']}.*500.00 USD"):
            await acts.invoice(cluster, period)
    await acts.set_rates(cluster, 1, advertiser="other")
    assert (await acts.invoice(cluster, LONG_AGO, "other"))["total"] == "0.00"
    if mending == "withdrawal":
        assert [each["id"] for each in (await acts.confirm(cluster, sent["id"]))["withdrawn"]] == [sent["id"]]
        assert (await acts.invoice(cluster, LONG_AGO))["total"] == "1000.00"
    else:
        await acts.set_rates(cluster, "0.5", LONG_AGO[0])
        assert (await acts.invoice(cluster, LONG_AGO))["id"] == sent["id"]
    assert (await acts.invoice(cluster, LATELY))["total"] == "0.00"
    assert "lost" not in await acts.confirm(cluster)


@simulated
async def test_a_second_restore_of_a_backup_holds_what_the_first_restored_cluster_invoiced(site):
    """Bug 2222."""
    backup = await acts.back_up(first := await with_history(site, archive=True))
    await acts.restore(second := await acts.start_successor(site, first, backup, "second"), backup)
    await acts.confirm(second)
    await acts.block(second, ["farm"], LONG_AGO[0])
    sent = await acts.invoice(second, LONG_AGO)
    notes = await acts.restore(third := await acts.start_successor(site, second, backup, "third"), backup)
    assert second.id in notes and sent["id"] in notes
    await acts.confirm(third)
    with pytest.raises(Conflict, match=f"lost invoice {sent['id']}"):
        await acts.invoice(third, LONG_AGO)
    await acts.block(third, ["farm"], LONG_AGO[0])
    assert (await acts.invoice(third, LONG_AGO))["id"] == sent["id"]
    assert (await acts.invoice(third, LATELY))["total"] == "0.00"


@simulated
async def test_nothing_expires_before_the_lost_rates_are_back(site):
    """Bug 2227."""
    cluster = await site.start("old", acts.NOW_MS, archive=True)
    await acts.send(cluster, clicks("old", 1000, LONG_AGO[0]))
    left = acts.snapshot(cluster)
    await acts.set_rates(cluster, 1)
    await acts.set_retention(cluster, 60 * DAY_MS)
    await until(lambda: is_journal_current(cluster))
    site.objects.shows_page = True
    await acts.lose_disks(cluster, left=left)
    await asyncio.sleep(10)
    site.objects.shows_page = False
    await acts.confirm(cluster)
    await until(lambda: cluster.timeline.floor > LONG_AGO[1])
    assert (await acts.invoice(cluster, LONG_AGO))["total"] == "1000.00"


@simulated
async def test_without_a_bucket_a_repeated_cut_waits_for_the_operator(site):
    """Bug 2227. A later cut does not."""
    cluster = await site.start("old", acts.NOW_MS)
    await acts.send(cluster, clicks("old", 1000, LONG_AGO[0]) + clicks("newer", 5, days_ago(50)))
    left = acts.snapshot(cluster)
    await acts.set_rates(cluster, 1)
    await acts.set_retention(cluster, 60 * DAY_MS)
    await acts.lose_disks(cluster, left=left)
    await asyncio.sleep(10)
    await acts.set_rates(cluster, 1)
    assert (await acts.confirm(cluster))["released"]
    await until(lambda: cluster.timeline.floor > LONG_AGO[1])
    assert (await acts.invoice(cluster, LONG_AGO))["total"] == "1000.00"
    await acts.set_retention(cluster, 30 * DAY_MS)
    await until(lambda: cluster.timeline.floor > days_ago(40))


@simulated
async def test_a_cut_waits_for_the_replays_that_a_log_must_repeat(site):
    """Bug 2228."""
    left = acts.snapshot(cluster := await with_history(site))
    for _ in range(3):
        await acts.block(cluster, ["other"], LATELY[0])
    await acts.block(cluster, ["farm"], LONG_AGO[0])
    await acts.set_retention(cluster, 60 * DAY_MS)
    await acts.lose_disks(cluster, left=left)
    await until(lambda: holds.known(cluster.node.view))
    await holds.release(cluster.node.view)  # `confirm` would itself wait for the replays.
    await until(lambda: cluster.timeline.floor > LONG_AGO[1] and cluster.timeline.has_finished(5, replays=True))
    assert (await acts.invoice(cluster, LONG_AGO))["total"] == "100.00"


@simulated
async def test_after_a_loss_an_ended_epoch_is_active_only_once_its_windows_are_recounted(site):
    """Bug 2228."""
    left = acts.snapshot(cluster := await with_history(site))
    await acts.block(cluster, ["farm"])
    dated_back = replace(orders.known(cluster.node.view, 2), open_from=(minute := LONG_AGO[0],))
    with patch("kestrel.epochs.following._advance", AsyncMock(return_value=False)):
        cluster.crash_all()
        cluster.store.put({"shared/epochs/2": codec.encode(dated_back)})
        await acts.lose_disks(cluster, left=left)
        await until(lambda: cluster.timeline.in_force.number == 2)
        (described,) = await describe(cluster.node, [orders.known(cluster.node.view, 2)])
        assert described["state"] == "replaying"
    await acts.await_active(cluster, 2)
    assert cluster.timeline.epoch_of(minute).number == 2


@pytest.mark.parametrize("disaster", ["restore", "lost disks"])
@simulated
async def test_no_edit_of_history_is_taken_while_a_replay_is_being_repeated(site, disaster):
    """Bug 2229. It would take the old rules for those minutes' own. The last replay that was ordered is cancelled."""
    backup, left = await acts.back_up(cluster := await with_history(site)), acts.snapshot(cluster)
    await acts.block(cluster, ["farm"], LONG_AGO[0])
    if disaster == "restore":
        cancelled = orders.Order(Epoch(3), LATELY[0], cancelled=True, based_on=2)
        cluster.store.put({"shared/epochs/3": codec.encode(cancelled)})
        await acts.block(cluster, ["farm", "live"])
    edit = NewEpoch(add={"block_publishers": ["other"]}, replay_from=LONG_AGO[0] * MINUTE_MS)
    with patch("kestrel.epochs.following._advance", AsyncMock(return_value=False)):
        if disaster == "restore":
            await acts.restore(cluster := await acts.start_successor(site, cluster, backup), backup)
        else:
            await acts.lose_disks(cluster, left=left)
        await asyncio.sleep(2)
        with pytest.raises(Conflict, match="epoch 2 is replaying"):
            await creating._admit(cluster.node, edit, await all_orders(cluster.node.view))
    await acts.await_active(cluster, 2)
    await asyncio.sleep(2)
    assert await creating._admit(cluster.node, edit, await all_orders(cluster.node.view))


@pytest.mark.parametrize("end", [LONG_AGO[1], days_ago(50)])
@simulated
async def test_an_expired_period_whose_counts_are_lost_stays_as_it_was_billed(site, end):
    """Bug 2031. The longer period has only begun to expire."""
    cluster = await with_history(site, archive=True)
    await acts.send(cluster, kept := clicks("kept", 7, days_ago(55)) + clicks("new", 10, LATELY[0]))
    await acts.invoice(cluster, (LONG_AGO[0], end))
    await acts.set_retention(cluster, 60 * DAY_MS)
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.send(cluster, kept)
    assert (await acts.confirm(cluster))["released"]
    following = await acts.invoice(cluster, LATELY)
    assert (following["total"], following["adjustments"]) == ("10.00", [])


@simulated
async def test_a_period_within_retention_stays_as_billed_until_its_events_are_back(site):
    """Bug 2221."""
    cluster = await with_history(site, archive=True)
    await acts.invoice(cluster, LONG_AGO)
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.send(cluster, clicks("honest", 100, LONG_AGO[0]) + clicks("new", 10, LATELY[0]))
    await acts.confirm(cluster)
    assert (await acts.invoice(cluster, LATELY))["total"] == "10.00"
    await acts.send(cluster, clicks("farm", 903, LONG_AGO[0], "farm"))
    assert (await acts.invoice(cluster, (days_ago(9), days_ago(8))))["total"] == "3.00"


class Impression(acts.Click):
    def as_json(self):
        return super().as_json().replace('"click"', '"impression"')


@simulated
async def test_late_impressions_do_not_stand_in_for_lost_clicks(site):
    """Bug 2286."""
    cluster = await with_history(site, archive=True)
    await acts.invoice(cluster, LONG_AGO)
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.send(cluster, [Impression(f"late{number}", "acme", LONG_AGO[0], "honest") for number in range(1000)])
    await acts.confirm(cluster)
    assert (await acts.invoice(cluster, LATELY))["total"] == "0.00"


@simulated
async def test_a_period_whose_events_came_back_is_credited_for_duplicates_that_a_replay_finds(site):
    """Bug 2285. That definition leaves ten clicks of each publisher."""
    cluster = await with_history(site, archive=True)
    await acts.invoice(cluster, LONG_AGO)
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.send(cluster, clicks("honest", 100, LONG_AGO[0]) + clicks("farm", 900, LONG_AGO[0], "farm"))
    await acts.confirm(cluster)
    await acts.block(cluster, [], LONG_AGO[0], definition=BY_PUBLISHER)
    assert (await acts.invoice(cluster, LATELY))["total"] == "-980.00"


@pytest.mark.parametrize("resent", [0, 899])
@simulated
async def test_lost_events_are_not_refunded_after_a_replay_under_a_plugin(site, resent):
    """Bug 2285. The duplicates are credited once the last event is back."""
    cluster, farm = await with_history(site, archive=True), clicks("farm", 900, LONG_AGO[0], "farm")
    await acts.invoice(cluster, LONG_AGO)
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.send(cluster, clicks("honest", 100, LONG_AGO[0]) + farm[:resent])
    await acts.confirm(cluster)
    await acts.block(cluster, [], LONG_AGO[0], definition=BY_PUBLISHER)
    assert (await acts.invoice(cluster, LATELY))["total"] == "0.00"
    await acts.send(cluster, farm)
    assert (await acts.invoice(cluster, (days_ago(9), days_ago(8))))["total"] == "-980.00"


@pytest.mark.parametrize("replays", [False, True])
@simulated
async def test_cheaper_late_events_do_not_stand_in_for_lost_ones(site, replays):
    """Bug 2285."""
    cluster = await with_history(site, archive=True)
    await acts.set_rates(cluster, "0.1", cheap := LONG_AGO[0] + 60)
    await acts.invoice(cluster, LONG_AGO)
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.send(cluster, clicks("late", 1000, cheap))
    await acts.confirm(cluster)
    if replays:
        await acts.block(cluster, ["other"], LONG_AGO[0])
    assert (await acts.invoice(cluster, LATELY))["total"] == "0.00"
    await acts.send(cluster, clicks("honest", 100, LONG_AGO[0]) + clicks("farm", 900, LONG_AGO[0], "farm"))
    assert (await acts.invoice(cluster, (days_ago(9), days_ago(8))))["total"] == "100.00"


@simulated
async def test_the_loss_of_invalid_events_keeps_no_credit_from_a_period(site):
    """Bug 2285."""
    cluster = await with_history(site, archive=True)
    await acts.block(cluster, ["farm"], LONG_AGO[0])
    assert (await acts.invoice(cluster, LONG_AGO))["total"] == "100.00"
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.send(cluster, clicks("honest", 100, LONG_AGO[0]))
    await acts.confirm(cluster)
    await acts.block(cluster, ["farm", "honest"], LONG_AGO[0])
    assert (await acts.invoice(cluster, LATELY))["total"] == "-100.00"


@simulated
async def test_after_lost_disks_no_invoice_is_issued_before_the_replays_are_repeated(site):
    """Bug 2341. Without a bucket, nothing holds the invoices."""
    left = acts.snapshot(cluster := await with_history(site))
    for publisher in "other", "another", "farm":
        await acts.block(cluster, [publisher], LONG_AGO[0])
    await acts.lose_disks(cluster, left=left)
    assert (await acts.invoice(cluster, LONG_AGO))["total"] == "100.00"


@simulated
async def test_an_invoice_from_the_backup_is_known_to_be_lost_with_the_disks(site):
    """Bug 1007. The restored cluster did not issue it."""
    sent = await acts.invoice(old := await with_history(site), LONG_AGO)
    backup = await acts.back_up(old)
    await acts.restore(new := await acts.start_successor(site, old, backup), backup)
    assert "lost" not in await acts.confirm(new)
    await acts.lose_disks(new)
    assert [each["id"] for each in (await acts.confirm(new))["lost"]] == [sent["id"]]
