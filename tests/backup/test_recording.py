"""The journal stays whole and current, or status says that it isn't."""

import asyncio
from unittest.mock import patch

import pytest

from kestrel.backup import recorder
from kestrel.cluster.journal_lag import AskJournalLag
from kestrel.errors import Conflict, Unavailable
from tests.backup.model import acts, rig
from tests.backup.model.acts import LONG_AGO, NOW_MS, is_journal_current, with_history
from tests.backup.model.rig import simulated, until

LEAKED = "b" * 16


def problems(cluster):
    return " ".join(cluster.partition.trouble.describe())


async def with_later_orders(site):
    """Returns a cluster, its backup, and an invoice that only the journal has."""
    backup = await acts.back_up(cluster := await with_history(site, archive=True))
    await acts.revoke(cluster, LEAKED)
    await acts.set_rates(cluster, 9, LONG_AGO[0])
    sent = await acts.invoice(cluster, LONG_AGO)
    await until(lambda: is_journal_current(cluster))
    return cluster, backup, sent


async def check_restore(site, old, backup, sent):
    site.etcd.clear()
    await acts.restore(new := await acts.start_successor(site, old, backup), backup)
    assert LEAKED in new.node.view.revoked and await acts.invoice(new, LONG_AGO) == sent


@pytest.mark.parametrize("has_head", [True, False])
@simulated
async def test_a_proxys_page_is_no_empty_journal(site, has_head):
    """Bug 2036. Release 0.7.0 wrote no heads."""
    cluster, _, sent = await with_later_orders(site)
    cluster.crash_all()
    site.objects.contents = {key: each for key, each in site.objects.contents.items() if has_head or "head" not in key}
    site.objects.shows_page = True
    await acts.lose_disks(cluster)
    await asyncio.sleep(8)
    assert "recording rates and invoices in the bucket is waiting" in problems(cluster)
    site.objects.shows_page = False
    await asyncio.sleep(3)
    assert await acts.invoice_ids(cluster) == {sent["id"]}


@simulated
async def test_a_listing_that_is_cut_short_fails_the_restore(site):
    """Bug 2036. The proxy answers only for the listing's last page."""
    cluster, backup, sent = await with_later_orders(site)
    site.objects.last_listed = "books/0/contents"
    with pytest.raises(Unavailable, match=r"listing .* is incomplete"):
        await acts.restore(new := await acts.start_successor(site, cluster, backup), backup)
    site.objects.last_listed = ""
    await acts.restore(new, backup)
    assert await acts.invoice_ids(new) == {sent["id"]}


@pytest.mark.parametrize("lost", ["", "/entries/", "/contents/", "/revoked/"])
@pytest.mark.parametrize("noticed", ["by itself", "by cluster wait", "by a new leader"])
@simulated
async def test_what_the_bucket_loses_is_recorded_again(site, lost, noticed):
    """Bug 2037."""
    cluster, backup, sent = await with_later_orders(site)
    site.objects.contents = {key: each for key, each in site.objects.contents.items() if lost not in key}
    if noticed == "by cluster wait":
        assert await cluster.ask(AskJournalLag(0, 0.0)) == []
    elif noticed == "by a new leader":
        await acts.stand_still(cluster, 1000)
        await asyncio.sleep(2)
    else:
        with patch.object(recorder, "COMPARE_EVERY_S", 5 if lost else recorder.COMPARE_EVERY_S):
            await asyncio.sleep(recorder.PROBE_EVERY_S + 2)
    await check_restore(site, cluster, backup, sent)


@simulated
async def test_a_cluster_that_seems_a_copy_says_that_it_keeps_no_journal(site):
    """Bug 2037."""
    cluster = await with_history(site, archive=True)
    cluster.ownership.is_refused = True
    await acts.set_rates(cluster, 2)
    await asyncio.sleep(2)
    assert "keeps no journal" in problems(cluster) and not is_journal_current(cluster)
    cluster.ownership.is_refused = False
    await until(lambda: is_journal_current(cluster) and not problems(cluster))


@simulated
async def test_status_and_cluster_wait_show_how_far_behind_it_is(site):
    cluster = await with_history(site, archive=True)
    await until(lambda: is_journal_current(cluster))
    site.objects.shows_page = True
    for advertiser in "abc":
        await acts.set_rates(cluster, 2, advertiser=advertiser)
    await asyncio.sleep(24)
    lacking = "the latest rates or invoices of 3 advertisers"
    assert f"it is 20s behind, so a restore would lack {lacking}" in problems(cluster)
    assert f"the bucket's journal lacks {lacking}" in await cluster.ask(AskJournalLag(0, 0.0))
    site.objects.shows_page = False
    assert await cluster.ask(AskJournalLag(0, 0.0)) == [] and is_journal_current(cluster)
    await asyncio.sleep(2)
    assert "behind" not in problems(cluster)


@simulated
async def test_an_entry_that_many_advertisers_share_is_written_once(site):
    """Bug 2039."""
    cluster = await site.start("old", NOW_MS, archive=True)
    await asyncio.gather(*(acts.set_rates(cluster, number, advertiser=f"a{number}") for number in range(150)))
    await until(lambda: is_journal_current(cluster))
    assert len(site.objects.writes) > 300 and max(site.objects.writes.values()) == 1


@simulated
async def test_empty_objects_for_folders_are_passed_over(site):
    """Bug 2040."""
    cluster, backup, _ = await with_later_orders(site)
    site.objects.add_folders()
    await acts.stand_still(cluster, rig.DAY_MS)
    sent = await acts.invoice(cluster, acts.LATELY)
    await until(lambda: is_journal_current(cluster))
    await acts.restore(new := await acts.start_successor(site, cluster, backup), backup)
    assert sent["id"] in await acts.invoice_ids(new)


@pytest.mark.parametrize("stop", ["clean", "power cut"])
@simulated
async def test_a_journal_that_is_ahead_of_the_log_shows_a_return_to_snapshots(site, stop):
    """Bug 2226. The disks and the metadata store all go back."""
    backup = await acts.back_up(cluster := await with_history(site, archive=True))
    cluster.stop_all() if stop == "clean" else cluster.crash_all()
    images, items = acts.snapshot(cluster), dict(cluster.store.items)
    cluster.start_all()
    await cluster.await_leader()
    await acts.send(cluster, acts.clicks("other", 5000, LONG_AGO[0], advertiser="other"))
    await acts.set_rates(cluster, 2, LONG_AGO[0])
    sent = await acts.invoice(cluster, LONG_AGO)
    await until(lambda: is_journal_current(cluster))
    cluster.crash_all()
    cluster.store.items = items
    for name, image in images.items():
        cluster.disks[name].images[0] = image
    cluster.start_all()
    await cluster.await_leader()
    assert await cluster.ask(AskJournalLag(0, 0.0)) == []
    with pytest.raises(Conflict, match="its disks have gone back"):
        await acts.invoice(cluster, acts.LATELY)
    assert await acts.invoice(cluster, LONG_AGO) == sent
    await acts.confirm(cluster)
    following = await acts.invoice(cluster, acts.LATELY)
    assert await cluster.ask(AskJournalLag(0, 0.0)) == [] and following["total"] == "0.00"
    await acts.restore(new := await acts.start_successor(site, cluster, backup), backup)
    assert await acts.invoice_ids(new) == {sent["id"], following["id"]}
