"""One backup of a real cluster, restored in several ways."""

import asyncio
import shutil
from contextlib import closing
from types import SimpleNamespace

import pytest

from kestrel.backup.folder import Folder
from kestrel.backup.put_back import Restoration
from kestrel.client import Access, AsyncClient
from kestrel.client.transport import Request
from kestrel.cluster.restore import CLOSED
from tests.backup import story
from tests.backup.story import DAY, FLAGS, RULES, refusal, run
from tests.cluster import Cluster, event, wait_until
from tests.serving.reading import MINUTE, Stream, ok, save, this_minute
from tests.serving.test_process import Client, serving_process
from tests.slowpath.test_audit_query import audit
from tests.storage.waiting import flip


@pytest.fixture(scope="module")
def old(start_shared_cluster, tmp_path_factory):
    """Backed up with an epoch staged. It then takes events that the backup lacks."""
    cluster, start = start_shared_cluster(*FLAGS), story.days_ago(5)
    old = SimpleNamespace(cluster=cluster, start=start, end=start + 2 * DAY)
    old.folder, old.invoice = tmp_path_factory.mktemp("backups") / "first", story.fill(cluster, start)
    old.query = {"advertiser": "a0", "from": start, "to": start + MINUTE}
    old.early_cursor = ok(cluster.get("/v1/counts", old.query))["cursor"]
    assert cluster.post("/v1/epochs", {"rules": RULES, "replay_from": start, "activate": False}).status == 202
    story.reach(cluster, 2, "staged")
    old.revoked = cluster.post("/v1/tokens", {"kind": "ingest"}).json()
    ok(cluster.request("DELETE", f"/v1/tokens/{old.revoked['id']}"))
    old.live = event("live", "a0")
    old.early_receipt = cluster.send([old.live, event("pending", "a0", time=old.end)]).json()["receipt"]
    old.facts = run(cluster, "backup", old.folder)
    old.counts, old.log = story.counts(cluster, start, old.end), story.raw_log(cluster, start, old.end)
    old.late_receipt = cluster.send([event("after", "a0", time=start)]).json()["receipt"]
    wait_until(lambda: ok(cluster.get(f"/v1/receipts/{old.late_receipt}"))["saved"])
    old.late_cursor = ok(cluster.get("/v1/counts", old.query))["cursor"]
    return old


@pytest.fixture(scope="module")
def new(old, tmp_path_factory):
    """Five nodes, with the old cluster's secret."""
    folder = tmp_path_factory.mktemp("restored")
    shutil.copy(old.cluster.dir / "secret", folder)
    with Cluster(folder, *FLAGS, nodes=5) as cluster:
        assert story.restore(cluster, old.folder)["outcome"] == "restored"
        yield cluster
    shutil.rmtree(folder)


def test_a_larger_cluster_gives_the_same_answers(old, new):
    assert story.total(old.counts) == 240
    assert story.counts(new, old.start, old.end) == old.counts
    assert story.raw_log(new, old.start, old.end) == old.log
    story.check_books(new, old.invoice, old.start, old.end)
    assert story.total(story.counts(new, old.end, this_minute() + MINUTE)) == 2
    assert story.restore(new, old.folder)["outcome"] == "already restored"


def test_readers_from_after_the_backup_are_told(old, new):
    reply = new.get("/v1/counts", old.query | {"after": old.late_cursor})
    assert reply.status != 200 and "restore" in reply.json()["detail"]
    with Stream(new, 0, advertiser="a0", after=old.late_cursor) as stream:
        assert stream.response.status != 200 and b"restore" in stream.response.read()
    reply = new.get(f"/v1/receipts/{old.late_receipt}")
    assert reply.status == 409 and "send them again" in reply.json()["detail"]


def test_readers_from_before_the_backup_go_on(old, new):
    assert old.late_cursor < ok(new.get("/v1/counts", old.query | {"after": old.early_cursor}))["cursor"] < 2**53
    assert ok(new.get(f"/v1/receipts/{old.early_receipt}")) == {"saved": True}
    wait_until(lambda: new.get("/v1/token", token=old.revoked["token"]).status == 401, "the revocation")


def test_a_serving_process_judges_no_receipt_until_the_restore_has_ended(old, tmp_path):
    """Bug 1600. A poll moves its connection to that process, which then answers receipts too."""

    def ask(receipt):
        wait_until(lambda: client.ask(client.poll()) and client.is_held_by(serving), "the connection to move")
        return client.ask(client.poll().replace(client.poll().split()[1], f"/v1/receipts/{receipt}".encode()))

    shutil.copy(old.cluster.dir / "secret", tmp_path)
    with Cluster(tmp_path, *FLAGS, "--restoring") as cluster:
        serving = serving_process(cluster)
        with closing(Client(cluster, "a0")) as client:
            status, problem = ask(old.early_receipt)
        assert (status, problem["detail"]) == (503, CLOSED)
        story.restore(cluster, old.folder)
        with closing(Client(cluster, "a0")) as client:
            assert wait_until(lambda: (answer := ask(old.early_receipt))[0] != 503 and answer) == (200, {"saved": True})
            assert wait_until(lambda: (answer := ask(old.late_receipt))[0] != 503 and answer)[0] == 409


def test_the_folder_serves_the_open_audit(old):
    no_rules = {name: [] for name in ("block_publishers", "block_ips", "block_user_agents")}
    table = audit(files=str(old.folder / "files/*/*.parquet"), max_clicks_per_user=None, **no_rules)
    assert sum(map(sum, table.values())) == story.total(old.counts) + 2
    listed = {ref.name for ref in Restoration(Folder(old.folder)).files}
    assert {str(path.relative_to(old.folder / "files")) for path in old.folder.glob("files/*/*")} == listed


def test_life_goes_on_after_a_restore_and_after_a_second_one(old, new, start_cluster, tmp_path):
    """Repeats are still known, the staged epoch rolls forward, and the large positions survive restarts."""
    save(new, [old.live, *story.history(old.start), *story.history(old.start, "more", 40)])
    assert story.total(story.counts(new, old.start, old.end)) == 280
    story.reach(new, 2, "staged")
    ok(new.post("/v1/epochs/2/activate"))
    new.restart(*range(5))
    new.wait_healthy()
    run(new, "backup", tmp_path / "second")
    cursor = ok(new.get("/v1/counts", old.query))["cursor"]
    third = start_cluster(*FLAGS)
    story.restore(third, tmp_path / "second")
    assert ok(third.get("/v1/counts", old.query))["cursor"] > cursor
    assert third.get("/v1/counts", old.query | {"after": old.late_cursor}).status != 200
    for cluster in new, third:
        story.reach(cluster, 2, "active")
        found = story.counts(cluster, old.start, old.end)
        assert (story.total(found), story.total(found, "invalid_impressions", "invalid_clicks")) == (280, 56)
        assert story.total(story.counts(cluster, old.end, this_minute() + MINUTE)) == 2
        story.check_books(cluster, old.invoice, old.start, old.end)


def test_a_half_restored_cluster_is_closed_and_a_rerun_finishes(old, start_cluster):
    cluster = start_cluster(*FLAGS)

    class Stopped(Exception):
        pass

    class Stopping(AsyncClient):
        async def call(self, method, path, *arguments, **options):
            answer = await super().call(method, path, *arguments, **options)
            if path == "/v1/restore/timeline":
                raise Stopped
            return answer

    async def begin():
        async with Stopping(Access.from_dir(cluster.dir)) as client:
            await Restoration(Folder(old.folder)).run(client, keep_tokens=True)

    with pytest.raises(Stopped):
        asyncio.run(begin())
    cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    for node in range(3):
        for reply in (
            cluster.get("/v1/counts", old.query | {"after": 0}, node=node),
            cluster.send([event("early")], node=node),
            cluster.post("/v1/epochs", {"rules": RULES}, node=node),
            cluster.get("/v1/backup", node=node),
        ):
            assert reply.status == 503 and "being restored" in reply.json()["detail"]
    assert story.restore(cluster, old.folder)["outcome"] == "restored"
    assert story.counts(cluster, old.start, old.end) == old.counts


def test_clients_that_were_already_connected_are_held_off(old, start_cluster):
    cluster, restoration = start_cluster(*FLAGS), Restoration(Folder(old.folder))
    begin = {"backup": restoration.id, "settings": ok(cluster.get("/v1/backup"))["settings"], "keep_tokens": True}

    async def send_around_the_start():
        async with AsyncClient(cluster.gateways[0], cluster.admin_token) as client:
            await client.transport.exchange(Request("POST", "/v1/events", body=b"[{}]"))
            ok(cluster.post("/v1/restore", begin))
            body = b'[{"id": 1, "type": "click", "advertiser": "a", "campaign": "c", "time": %d}]' % old.live["time"]
            return await client.transport.exchange(Request("POST", "/v1/events", body=body))

    with Stream(cluster, 1, advertiser="a0") as stream:
        stream.next()
        assert asyncio.run(send_around_the_start()).status in (429, 503)

        def goes_stale_or_ends():
            line = stream.response.readline()
            return not line or b'"stale":true' in line or b"restore" in line

        wait_until(goes_stale_or_ends, "the open stream to stop showing fresh zeros", 30)
    assert story.restore(cluster, old.folder)["outcome"] == "restored"


def test_refusals_change_nothing(old, start_cluster, tmp_path):
    assert "--partitions 2 --lateness 1s --ahead 1s" in refusal(
        start_cluster("--partitions", "1"), "restore", old.folder, "--keep-tokens"
    )
    used = start_cluster(*FLAGS)
    assert used.send([event("not yet archived")]).status in (200, 202)
    assert "already holds events" in refusal(used, "restore", old.folder, "--keep-tokens")
    assert used.send([event("still open")]).status in (200, 202)
    manifest = (old.folder / "manifest.json").read_bytes()
    assert "another cluster" in refusal(used, "backup", old.folder)
    assert (old.folder / "manifest.json").read_bytes() == manifest
    (tmp_path / "other/files").mkdir(parents=True)
    assert "other files" in refusal(used, "backup", tmp_path / "other")
    assert "no complete backup" in refusal(used, "restore", tmp_path / "other", "--keep-tokens")
    for path in "/v1/backup", "/v1/backup/file":
        assert used.get(path, token=used.token("ingest")).status == 403


def test_damage_is_named_and_mended(old, start_cluster, tmp_path):
    folder = shutil.copytree(old.folder, tmp_path / "copy")
    victim = min(folder.glob("files/*/*.parquet"))
    flip(victim, 100)
    cluster = start_cluster(*FLAGS)
    assert victim.name in refusal(cluster, "restore", folder, "--check")
    assert victim.name in refusal(cluster, "restore", folder, "--keep-tokens")
    shutil.copy(old.folder / victim.relative_to(folder), victim)
    story.restore(cluster, folder)
    assert story.counts(cluster, old.start, old.end) == old.counts

    for path in folder.glob("files/*/*"):
        flip(path, 20)
    run(old.cluster, "backup", folder)
    assert run(cluster, "restore", folder, "--check")["outcome"] == "intact"
    text = (folder / "manifest.json").read_text()
    (folder / "manifest.json").write_text(text.replace('"partitions":2', '"partitions":3'))
    assert "damaged" in refusal(cluster, "restore", folder, "--check")
    (folder / "manifest.json").write_text(text.replace('"format":7', '"format":8', 1))
    assert "newer Kestrel" in refusal(cluster, "restore", folder, "--check")


def test_restore_requests_are_bounded_and_checked_before_a_working_cluster_is_touched(old):
    cluster, settings = old.cluster, old.cluster.status()["settings"]
    counts = story.counts(cluster, old.start, old.end)
    begin = {"backup": "0" * 32, "settings": settings}
    for choice in {}, {"keep_tokens": False}, {"keep_tokens": True, "end_tokens": True}:
        assert "--end-tokens" in cluster.post("/v1/restore", begin | choice).json()["detail"]
    assert cluster.post("/v1/restore", begin | {"end_tokens": True}).status == 409
    assert cluster.get("/v1/token", token=cluster.token("ingest")).status == 200
    for revoked, status in (["0" * 16] * 200_000, 409), (["0" * 16] * 250_000, 413), (["../cluster"], 422):
        reply = cluster.post("/v1/restore", begin | {"revoked": revoked, "keep_tokens": True})
        assert reply.status == status, reply.body
    assert cluster.post("/v1/restore/finish", {"backup": "0" * 32, "orders": "0\n" * 100}).status == 409
    assert story.counts(cluster, old.start, old.end) == counts
