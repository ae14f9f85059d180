"""A restored cluster takes what was ordered after its backup, and bills nothing until an operator confirms it."""

import asyncio
import contextlib
import shutil

import pytest
from botocore.exceptions import ClientError
from msgspec.structs import replace

from kestrel.cluster.config import open_meta
from kestrel.epochs.orders import Order
from kestrel.http.tokens import Kind, Tokens
from kestrel.meta import codec
from tests.backup.story import FLAGS, HOUR, confirm, reach, read, run
from tests.backup.tokens import KEEP, expect, issue, namespace_of, revoke, statuses, successor
from tests.cluster import Etcd, event, wait_until
from tests.meta.test_recovery import lose_store
from tests.s3 import S3, Fault
from tests.serving.reading import MINUTE, ok, save, this_minute

START = this_minute() // HOUR * HOUR - 3 * HOUR
FIRST = {"advertiser": "acme", "from": START, "to": START + HOUR}
SECOND = {"advertiser": "acme", "from": START + HOUR, "to": START + 2 * HOUR}
FARM = "203.0.113.9"


def clicks(prefix, time, count):
    """Nine in ten come from the farm."""
    ips = [FARM if n % 10 else "10.0.0.1" for n in range(count)]
    return [event(f"{prefix}{n}", "acme", type="click", time=time + n, ip=ip, price=2) for n, ip in enumerate(ips)]


def set_price(cluster, cpc):
    ok(cluster.request("PUT", "/v1/advertisers/acme/rates", {"currency": "USD", "cpc": cpc, "from": START}))


def block(cluster, addresses):
    order = {"rules": {"block_ips": addresses}, "sums": {"click": "price"}, "replay_from": START}
    reach(cluster, cluster.post("/v1/epochs", order).json()["epoch"], "active")


def invoice(cluster, period=FIRST):
    return wait_until(lambda: ok(cluster.post("/v1/invoices", period)), "the invoice")


def back_up_before_any_block(cluster, folder):
    save(cluster, clicks("a", START, 100))
    set_price(cluster, "1")
    run(cluster, "backup", folder)


async def date_back(store):
    """Epoch 2 then began with the second hour."""
    item = await store.get("shared/epochs/2")
    order = replace(codec.decode(item.value, Order, item.key), open_from=((START + HOUR) // MINUTE,))
    await store.commit({}, {item.key: codec.encode(order)})
    await store.close()


def test_without_a_bucket_nothing_is_billed_until_confirmed_and_no_id_gets_another_total(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        in_etcd = "--etcd", etcd.location
        old = start_cluster(*FLAGS, *in_etcd)
        back_up_before_any_block(old, backup := tmp_path / "backup")
        block(old, [FARM])
        set_price(old, "0.5")
        ok(old.post("/v1/settings", {"retention": "200d"}))
        sent = invoice(old)
        assert sent["total"] == "5.00"
        old.stop()

        for name, repeats_price in ("forgetful", False), ("careful", True):
            with successor(old, tmp_path / name, *in_etcd) as new:
                outcome = run(new, "restore", backup, KEEP)
                assert outcome["unconfirmed"] and "No later rates" in " ".join(outcome["notes"])
                assert ok(new.get("/v1/settings"))["retention"] == "200d"
                assert read(new, "/v1/measured-fields").json()["sums"] == [{"field": "price", "types": ["click"]}]
                held = new.post("/v1/invoices", FIRST)
                assert held.status == 409 and "kestrel cluster confirm" in held.json()["detail"]
                wait_until(lambda new=new: "cluster confirm" in str(new.status()["problems"]), "the warning")
                assert b"kestrel_invoices_held 1" in new.get("/metrics").body
                if repeats_price:
                    set_price(new, "0.5")
                confirm(new)
                windows = read(new, "/v1/counts", FIRST | {"step": "total"}).json()["windows"]
                assert float(windows[0]["campaigns"]["c1"]["types"]["click"]["sum"]) == 20
                if not repeats_price:  # Bug 1007.
                    assert (
                        sent["id"] in " ".join(outcome["notes"]) and sent["id"] in new.cli("cluster", "confirm").stdout
                    )
                    refused = wait_until(
                        lambda new=new: (reply := new.post("/v1/invoices", FIRST)).status != 503 and reply
                    )
                    assert refused.status == 409 and f"--withdrawn {sent['id']}" in refused.json()["detail"]
                    assert "not a lost invoice" in new.cli("cluster", "confirm", "--withdrawn", "inv-0-1").stderr
                    assert (
                        f"Withdrawn: {sent['id']}, acme" in new.cli("cluster", "confirm", "--withdrawn", "all").stdout
                    )
                again = invoice(new)
                assert again["total"] == ("5.00" if repeats_price else "10.00")
                assert (again["id"] == sent["id"]) == repeats_price


def test_the_minutes_of_a_later_block_without_a_replay_are_counted_under_it(start_cluster, tmp_path):
    """The order is dated back in the old namespace, as if it had been given before the clicks came."""
    with Etcd(tmp_path / "etcd", 1) as etcd:
        in_etcd = "--etcd", etcd.location
        old = start_cluster(*FLAGS, *in_etcd)
        back_up_before_any_block(old, backup := tmp_path / "backup")
        reach(old, old.post("/v1/epochs", {"rules": {"block_ips": [FARM]}}).json()["epoch"], "active")
        old.stop()
        asyncio.run(date_back(open_meta(etcd.location, namespace_of(old))))
        with successor(old, tmp_path / "new", *in_etcd) as new:
            run(new, "restore", backup, KEEP)
            save(new, clicks("b", START + HOUR, 50))
            confirm(new)
            assert (invoice(new)["total"], invoice(new, SECOND)["total"]) == ("100.00", "5.00")


def test_old_tokens_wait_for_the_confirmation_except_those_of_ad_servers(start_cluster, tmp_path):
    old = start_cluster(*FLAGS)
    sender, pacer, admin, analyst = (issue(old, kind) for kind in ("ingest", "pacing", "admin", "analyst"))
    reader, from_secret = old.token("advertiser", "acme"), old.token("admin")
    run(old, "backup", backup := tmp_path / "backup")
    old.stop()
    with successor(old, tmp_path / "new") as new:
        early = issue(new, "admin", admin)
        run(new, "restore", backup, KEEP)
        waiting = [admin, analyst, reader, from_secret, old.admin_token, early]
        expect(new, valid=[sender, pacer], waiting=waiting)
        for node in range(3):
            assert new.get("/v1/counts", FIRST, token=reader, node=node).status == 503
        assert new.post("/v1/confirm", token=from_secret).status == 503

        named = Tokens((new.dir / "secret").read_text()).mint(Kind.ADMIN, between=(new.status()["cluster"],))
        fresh = [named, issue(new, "admin", named), issue(new, "finance")]
        expect(new, valid=fresh, waiting=waiting)
        assert new.post("/v1/confirm", token=fresh[1]).status == 403
        confirmed = ok(new.post("/v1/confirm", token=named))
        assert confirmed.pop("incomplete") and confirmed == {"restore": True, "released": []}
        expect(new, valid=waiting)
        wait_until(lambda: new.get("/v1/counts", FIRST, token=reader).status == 200, "the advertiser's counts")


def test_nothing_expires_until_the_confirmation(start_cluster, tmp_path):
    """One cut is among the later orders, and another comes after the restore. The operator takes both back."""
    with Etcd(tmp_path / "etcd", 1) as etcd:
        in_etcd = "--etcd", etcd.location
        old = start_cluster(*FLAGS, *in_etcd)
        back_up_before_any_block(old, backup := tmp_path / "backup")
        ok(old.post("/v1/settings", {"retention": "1h", "cut": True, "accept_loss": True}))
        old.stop()
        with successor(old, tmp_path / "new", *in_etcd) as new:
            run(new, "restore", backup, KEEP)
            # It answers once the floors have followed the cut, or have been held back for ten seconds.
            deeper = {"retention": "30m", "cut": True, "accept_loss": True}
            assert ok(new.post("/v1/settings", deeper))["held_back"] == [0, 1]
            ok(new.post("/v1/settings", {"retention": "100d"}))
            confirm(new)
            assert ok(new.post(f"/v1/invoices/{invoice(new)['id']}/verify"))["ok"]


def await_journal(s3: S3, folder, *texts):
    def has_all():
        with contextlib.suppress(ClientError):  # An object was replaced just now.
            content = b"".join(s3.get(key) for key in s3.sizes() if f"/orders/{folder}" in key)
            return all(text.encode() in content for text in texts)

    wait_until(has_all, f"{texts} in the journal")


def test_a_bucket_brings_back_orders_lists_revocations_rates_and_invoices(start_cluster, s3: S3, tmp_path):
    old = start_cluster(*FLAGS, "--archive", s3.url)
    leaked, kept = issue(old, "ingest"), issue(old, "ingest")
    back_up_before_any_block(old, backup := tmp_path / "backup")
    save(old, later := clicks("b", START + 1000, 100) + clicks("c", START + HOUR, 50))

    s3.fault = Fault.THROTTLING
    ok(revoke(old, leaked))
    expect(old, ended=[leaked])
    block(old, [FARM, *(f"10.1.{n // 256}.{n % 256}" for n in range(20_000))])
    set_price(old, "0.5")
    ok(old.post("/v1/settings", {"add_types": ["sale"]}))
    s3.fault = Fault.NONE
    sent = invoice(old)
    assert sent["total"] == "10.00"
    await_journal(s3, "lists/", "PAR1")
    await_journal(s3, "metadata/", leaked.split(".")[2], '"sale"', '"activated":true')
    await_journal(s3, "books/", sent["id"])
    old.stop()

    with successor(old, tmp_path / "new", "--archive", s3.url) as new:
        assert "are lost" not in " ".join(run(new, "restore", backup, KEEP)["notes"])
        expect(new, valid=[kept], ended=[leaked])
        assert ok(new.get("/v1/types")) == {"types": ["impression", "click", "sale"], "unconfirmed": True}
        assert invoice(new) == sent
        assert new.post(f"/v1/invoices/{sent['id']}/verify").status == 410
        save(new, later)
        confirm(new)
        following = invoice(new, SECOND)
        assert (following["total"], following["adjustments"]) == ("2.50", [])
        assert ok(new.post(f"/v1/invoices/{following['id']}/verify"))["ok"]
        assert statuses(new, leaked) == [401]


def test_a_list_that_is_gone_is_named_and_holds_up_the_confirmation(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        in_etcd = "--etcd", etcd.location
        old = start_cluster(*FLAGS, *in_etcd)
        back_up_before_any_block(old, backup := tmp_path / "backup")
        block(old, addresses := [FARM, *(f"10.1.{n // 256}.{n % 256}" for n in range(20_000))])
        old.stop()
        with successor(old, tmp_path / "new", *in_etcd) as new:
            assert "gone for these epochs: 2." in " ".join(run(new, "restore", backup, KEEP)["notes"])
            refused = new.post("/v1/confirm")
            assert refused.status == 503 and "epoch 2" in refused.json()["detail"]
            wait_until(lambda: ok(new.post("/v1/epochs/2/cancel")), "the cancellation")
            block(new, addresses)
            confirm(new)
            assert invoice(new)["total"] == "10.00"


def test_a_partition_that_lost_its_disks_takes_its_rates_and_invoices_back_from_the_bucket(start_cluster, s3: S3):
    cluster = start_cluster("--partitions", "1", "--lateness", "1s", "--archive", s3.url)
    save(cluster, events := clicks("a", START, 100) + clicks("b", START + HOUR, 50))
    set_price(cluster, "0.5")
    sent = invoice(cluster)
    await_journal(s3, "books/", sent["id"])
    cluster.kill(0, 1, 2)
    for node in range(3):
        cluster.wipe(node)
    s3.fault = Fault.THROTTLING
    cluster.restart(0, 1, 2)
    wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "the order")
    # Bug 1382: these rates would have taken the place of the lost books.
    wait_until(lambda: cluster.send([event("live")]).status == 200, "the partition to take events")
    early = cluster.request("PUT", "/v1/advertisers/acme/rates", {"currency": "USD", "cpc": "9", "from": START})
    assert early.status == 503 and "from the bucket" in early.json()["detail"]
    s3.fault = Fault.NONE
    assert read(cluster, f"/v1/invoices/{sent['id']}").json() == sent
    # Bug 1385: an invoice would now credit all of the first, since its events are still lost.
    held = wait_until(lambda: (reply := cluster.post("/v1/invoices", SECOND)).status != 503 and reply)
    assert held.status == 409 and "kestrel cluster confirm" in held.json()["detail"]
    wait_until(lambda: cluster.send(events).status == 202, "the partition to take events")
    save(cluster, events)
    confirm(cluster)
    following = invoice(cluster, SECOND)
    assert (following["total"], following["adjustments"]) == ("25.00", [])

    s3.fault = Fault.THROTTLING  # A later leader needs no bucket.
    cluster.kill(cluster.leader(0))
    wait_until(lambda: set_price(cluster, "2") or True, "new rates")


@pytest.mark.parametrize("ordered", ["before the journal is read", "after it"])
def test_a_recovery_takes_back_the_sound_books_and_holds_invoices_for_what_is_lost(start_cluster, s3: S3, ordered):
    """Bug 1383. The metadata and the disks lose an order, and the journal has an invoice that was counted under it."""
    cluster = start_cluster("--partitions", "1", "--lateness", "1s", "--archive", s3.url)
    save(cluster, clicks("a", START, 100) + clicks("b", START + HOUR, 50))
    cluster.wait_healthy()
    cluster.cut_power(0)
    block(cluster, [FARM])
    set_price(cluster, "0.5")
    sent = invoice(cluster)
    ok(cluster.request("PUT", "/v1/advertisers/unlucky/rates", {"currency": "CHF", "cpc": "1"}))
    await_journal(s3, "books/", sent["id"], "unlucky")
    cluster.cut_power(1, 2)
    cluster.stop()
    lose_store(cluster)
    for node in 1, 2:
        shutil.rmtree(cluster.node_dir(node))
    for key in [key for key in s3.sizes() if "/entries/" in key and b"CHF" in s3.get(key)]:
        s3.put(key, b"damaged")

    s3.fault = Fault.NONE if ordered == "after it" else Fault.THROTTLING
    cluster.start("--recover-metadata", "--accept-loss")
    if ordered != "after it":  # Either way it takes the lost epoch's number.
        cluster.post("/v1/epochs", {"rules": {"block_ips": ["10.0.0.1"]}, "replay_from": START})
        reach(cluster, 2, "active")
        s3.fault = Fault.NONE
    assert read(cluster, f"/v1/invoices/{sent['id']}").json() == sent
    held = wait_until(lambda: (reply := cluster.post("/v1/invoices", SECOND)).status != 503 and reply)
    assert held.status == 409 and all(each in held.json()["detail"] for each in ("are lost: 2.", "for unlucky."))
    if ordered == "after it":
        block(cluster, ["10.0.0.1"])
    confirm(cluster)
    following = invoice(cluster, SECOND)
    assert following["total"] == "62.50" and ok(cluster.post(f"/v1/invoices/{following['id']}/verify"))["ok"]


def test_after_a_loss_confirming_waits_until_the_invoiced_epochs_are_active_again(start_cluster, s3: S3, tmp_path):
    """Bug 1385. The next invoice would charge for the blocked clicks of the one that came back."""
    cluster = start_cluster("--partitions", "1", "--lateness", "1s", "--archive", s3.url)
    save(cluster, clicks("a", START, 100) + clicks("b", START + HOUR, 50))
    set_price(cluster, "0.5")
    with cluster.standing_still():
        shutil.copytree(cluster.dir, old := tmp_path / "snapshot", ignore=shutil.ignore_patterns("*.sock"))
    block(cluster, [FARM])
    await_journal(s3, "books/", invoice(cluster)["id"])
    cluster.cut_power(0, 1, 2)
    for folder in map(cluster.node_dir, range(3)):
        shutil.rmtree(folder)
        shutil.copytree(old / folder.relative_to(cluster.dir), folder)
    cluster.restart(0, 1, 2)
    wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "the order")
    (hold,) = wait_until(lambda: ok(cluster.post("/v1/confirm"))["released"], "the release")
    following = invoice(cluster, SECOND)
    assert (following["total"], following["adjustments"]) == ("2.50", []) and "are lost" not in hold["cause"]


def test_a_restore_names_an_invoiced_epoch_whose_order_is_lost(start_cluster, s3: S3, tmp_path):
    old = start_cluster(*FLAGS, "--archive", s3.url)
    back_up_before_any_block(old, backup := tmp_path / "backup")
    block(old, [FARM])
    await_journal(s3, "books/", invoice(old)["id"])
    old.stop()
    for key in [key for key in s3.sizes() if "/metadata/epochs/" in key]:
        s3.delete(key)
    with successor(old, tmp_path / "new", "--archive", s3.url) as new:
        assert "are lost: 2." in " ".join(run(new, "restore", backup, KEEP)["notes"])


@pytest.mark.parametrize("has_bucket", [True, False])
def test_after_lost_disks_a_replaced_epochs_list_comes_back_or_holds_invoices(start_cluster, s3: S3, has_bucket):
    """Bug 2223. The first order is dated back, as if it had been given before the clicks came."""
    cluster = start_cluster("--partitions", "1", "--lateness", "1s", *("--archive", s3.url) * has_bucket)
    for addresses in [FARM, *(f"10.1.{n // 256}.{n % 256}" for n in range(2000))], []:
        reach(cluster, cluster.post("/v1/epochs", {"rules": {"block_ips": addresses}}).json()["epoch"], "active")
    if has_bucket:
        await_journal(s3, "lists/", "PAR1")
    cluster.kill(0, 1, 2)
    asyncio.run(date_back(open_meta(str(cluster.dir / "meta.sqlite"), "")))
    for node in range(3):
        cluster.wipe(node)
    cluster.restart(0, 1, 2)
    wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "the order")
    wait_until(lambda: cluster.send(clicks("b", START + HOUR, 50)).status == 202, "the partition to take events")
    if has_bucket:
        wait_until(lambda: read(cluster, "/v1/counts", SECOND).json()["windows"][0]["epoch"] == 2, "the recount")
        save(cluster, clicks("b", START + HOUR, 50))
        set_price(cluster, "1")
        assert invoice(cluster, SECOND)["total"] == "5.00"
    else:
        wait_until(lambda: "has lost a block list of epoch 2" in str(cluster.status()["problems"]), "the hold")
