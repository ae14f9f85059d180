"""Backups and restores while events arrive, files are replaced, and nodes or the command itself die."""

import asyncio
import contextlib
import random
import subprocess
from collections import Counter

import pytest

from kestrel.backup import put_back
from kestrel.backup.folder import Folder
from kestrel.backup.put_back import Restoration
from kestrel.backup.take import Backup
from kestrel.client import Access, AsyncClient
from kestrel.errors import Unavailable
from kestrel.storage.store import partition_of_file
from tests.backup import story
from tests.backup.story import DAY, FLAGS, RULES, run
from tests.cluster import KESTREL, event, wait_until
from tests.serving.reading import MINUTE, ok, save, this_minute
from tests.spread import in_first_share
from tests.storage.test_disk_failures import Traffic
from tests.storage.waiting import flip


@contextlib.contextmanager
def meddling(cluster, before):
    """A client that calls `before(request)` ahead of each request."""
    client = AsyncClient(Access.from_dir(cluster.dir), timeout=120)
    call = client.transport.call

    async def meddled(request, *arguments):
        before(request)
        return await call(request, *arguments)

    client.transport.call = meddled
    with asyncio.Runner() as runner:
        try:
            yield client, runner.run
        finally:
            runner.run(client.close())


def bulky(start, prefix):
    """Text that doesn't compress, so that the archive takes several chunks."""
    chance = random.Random(prefix)
    return [
        event(in_first_share(f"{prefix}{n}"), "a1", time=start, padding=chance.randbytes(4000).hex())
        for n in range(800)
    ]


def test_nodes_die_under_load_during_both_and_nothing_acknowledged_is_missing(start_cluster, tmp_path, monkeypatch):
    old, start, folder = start_cluster(*FLAGS, nodes=4), story.days_ago(5), Folder(tmp_path / "backup")
    invoice = story.fill(old, start)
    save(old, bulky(start, "big"))
    traffic, seen = Traffic(old), Counter()
    try:
        traffic.goes_on()

        def fail_the_old(request):
            seen[request.path] += 1
            if (request.path, seen[request.path]) == ("/v1/backup/file", 3):
                old.kill(old.leader(1))

        acknowledged = list(traffic.acknowledged)
        with meddling(old, fail_the_old) as (client, wait):
            wait(Backup(client, folder).take())
        assert not all(map(old.running, range(4)))
        traffic.check()
    finally:
        traffic.abandon()
    expected = story.counts(old, start, start + 2 * DAY)
    old.stop()

    new, lost = start_cluster(*FLAGS), []
    monkeypatch.setattr(put_back, "CHUNK_BYTES", 256 * 1024)
    restoration = Restoration(folder)
    busy = partition_of_file(max(restoration.files, key=lambda ref: ref.size).name)

    def fail_the_new(request):
        if not lost and int((request.query or {}).get("offset", 0)) > 1024 * 1024:
            lost.append(new.leader(busy))
            new.kill(*lost)
            new.wipe(*lost)
            new.restart(*lost)

    with meddling(new, fail_the_new) as (client, wait):
        assert not wait(restoration.run(client, keep_tokens=True)).done
    assert lost
    new.wait_healthy()
    wait_until(lambda: new.status()["summary"]["missing_copies"] == 0, "three copies of every file", 120)
    new.kill(new.leader(busy))
    assert story.counts(new, start, start + 2 * DAY) == expected
    begin, end = min(sent["time"] for sent in traffic.acknowledged) // MINUTE * MINUTE, this_minute() + MINUTE
    logged = {line["event"]["id"] for line in story.raw_log(new, begin, end)}
    sent = [
        {each["id"] for each in events if each["advertiser"] in story.ADVERTISERS}
        for events in (acknowledged, traffic.acknowledged)
    ]
    assert sent[0] <= logged <= sent[1]
    assert story.total(story.counts(new, begin, end)) == len(logged)
    story.check_books(new, invoice, start, end)


def test_files_that_go_away_or_rot_during_a_backup(start_cluster, tmp_path):
    cluster, start, folder = start_cluster(*FLAGS), story.days_ago(5), Folder(tmp_path / "backup")
    save(cluster, [event("first", time=start)])
    done = []

    def copies(name):
        return [cluster.node_dir(node) / "files" / name for node in range(3)]

    def listed():
        return {file["name"]: file["holders"] for file in ok(cluster.get("/v1/files"))["files"]}

    def compact_away(request):
        if request.path == "/v1/backup/file" and not done:
            (name,) = listed()
            while name in listed():
                done.append(event(f"e{len(done)}", time=start))
                save(cluster, done[-1:])
            for path in copies(name):
                path.unlink(missing_ok=True)

    with meddling(cluster, compact_away) as (client, wait):
        backup = Backup(client, folder)
        wait(backup.take())
    assert sum(ref.rows for ref in backup.files if ref.kind == "archive") == 1 + len(done)
    before = folder.read()

    save(cluster, [event("another day", time=start + DAY)])
    name = max(ok(cluster.get("/v1/files"))["files"], key=lambda file: file["from"])["name"]
    wait_until(lambda: len(listed()[name]) == 3, "three holders")
    good = copies(name)[0].read_bytes()
    with cluster.standing_still():
        for path in copies(name):
            flip(path, 100)
    with meddling(cluster, lambda _: None) as (client, wait), pytest.raises(Unavailable, match=name):
        wait(Backup(client, folder).take())
    assert folder.read() == before
    copies(name)[cluster.index(listed()[name][-1])].write_bytes(good)
    run(cluster, "backup", folder.root)
    assert folder.complete.path(name).read_bytes() == good


def test_a_killed_backup_leaves_the_last_one_whole_and_goes_on_where_it_was(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("KESTREL_PACING", "1")
    cluster, start, folder = start_cluster(*FLAGS), story.days_ago(5), tmp_path / "backup"
    story.fill(cluster, start)
    first = run(cluster, "backup", folder)
    run(cluster, "restore", folder, "--check")
    held = set(folder.glob("files/*/*"))
    copied = run(cluster, "backup", folder)["copied_bytes"]
    # Compaction may have made a file in between. Nothing else is copied again.
    new = [path for path in folder.glob("files/*/*") if path not in held and path.suffix != ".timeline"]
    assert copied == sum(path.stat().st_size for path in new)
    before = {path: path.read_bytes() for path in [folder / "manifest.json", *folder.glob("files/*/*")]}
    save(cluster, bulky(start + 3 * DAY, "big"))

    def partial_bytes():
        with contextlib.suppress(FileNotFoundError):
            return max((path.stat().st_size for path in folder.glob("unfinished/*/*.part")), default=0)

    with subprocess.Popen([*KESTREL, "backup", str(folder), "--dir", str(cluster.dir)]) as command:
        try:
            wait_until(lambda: (partial_bytes() or 0) >= 1024 * 1024, "a part of a file")
        finally:
            command.kill()
    assert {path: path.read_bytes() for path in [folder / "manifest.json", *folder.glob("files/*/*")]} == before
    assert run(cluster, "restore", folder, "--check")["records"] == first["records"]
    second = run(cluster, "backup", folder)
    assert second["records"] == first["records"] + 800
    assert second["copied_bytes"] <= second["bytes"] - 1024 * 1024
    assert not (folder / "unfinished").exists()
    run(cluster, "restore", folder, "--check")


def test_an_epoch_that_only_some_partitions_had_switched_rolls_forward(start_cluster, tmp_path):
    old, start, folder = start_cluster(*FLAGS), story.days_ago(5), Folder(tmp_path / "backup")
    invoice = story.fill(old, start)
    assert old.post("/v1/epochs", {"rules": RULES, "replay_from": start, "activate": False}).status == 202
    story.reach(old, 2, "staged")
    # The pause holds the switch of history, which would otherwise race with the backup. Open windows don't wait.
    ok(old.post("/v1/epochs/2/pause"))
    ok(old.post("/v1/epochs/2/activate"))
    live = {"from": this_minute(), "to": this_minute() + 10 * MINUTE}
    for advertiser in story.ADVERTISERS:
        query = live | {"advertiser": advertiser}
        wait_until(lambda q=query: ok(old.get("/v1/counts", q))["windows"][-1]["epoch"] == 2, "the open windows")

    class Straddling(Backup):
        """Copies partition 1 before the switch, and partition 0, which a backup takes last, after it."""

        first_done = asyncio.Event()

        async def _copy_partition(self, partition, position):
            if partition == 0:
                await self.first_done.wait()
                ok(old.post("/v1/epochs/2/resume"))
                story.reach(old, 2, "active")
            await super()._copy_partition(partition, position)
            self.first_done.set()

    with meddling(old, lambda _: None) as (client, wait):
        backup = Straddling(client, folder)
        assert wait(backup.take()).shared.orders[0].finished_events is None
    assert [(each.last_epoch, each.has_finished(2, True)) for each in backup._progress] == [(2, False), (2, True)]
    new = start_cluster(*FLAGS, nodes=4)
    story.restore(new, folder.root)
    story.reach(new, 2, "active")
    found = story.counts(new, start, start + 2 * DAY)
    assert found == story.counts(old, start, start + 2 * DAY)
    assert story.total(found, "invalid_impressions", "invalid_clicks") == 48
    story.check_books(new, invoice, start, start + 2 * DAY)
