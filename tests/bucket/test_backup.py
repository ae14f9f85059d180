"""Backups to a bucket, and of a cluster that has one."""

import asyncio
import threading

import pytest

from kestrel.backup.in_bucket import InBucket
from kestrel.backup.take import Backup
from kestrel.client import AsyncClient
from kestrel.client.access import Access
from kestrel.errors import Conflict
from tests.backup import story
from tests.backup.story import FLAGS, refusal, run
from tests.bucket.test_archive import END, START, key_of, offload
from tests.cluster import event
from tests.s3 import S3, Fault
from tests.serving.reading import save


def test_a_backup_outlives_the_clusters_objects_and_a_restored_cluster_makes_its_own(start_cluster, s3: S3):
    old, backup = start_cluster(*FLAGS, "--archive", s3.url), f"s3://{s3.name}/backup"
    invoice = story.fill(old, START)
    offload(old)
    first = run(old, "backup", backup)
    save(old, [event("one more", "a0", time=START + story.DAY)])
    s3.fault = Fault.THROTTLING
    threading.Timer(1, setattr, (s3, "fault", Fault.NONE)).start()
    counts, log = story.counts(old, START, END), story.raw_log(old, START, END)
    offload(old)
    second = run(old, "backup", backup)
    assert second["copied_bytes"] < first["copied_bytes"] / 2 and second["records"] == first["records"] + 1
    assert sum(s3.sizes("backup/files/").values()) == second["bytes"]
    old.stop()
    for key in s3.sizes("history/"):
        s3.delete(key)

    for flags in ("--archive", s3.url), ():
        new = start_cluster(*FLAGS, "--restoring", *flags)
        assert story.restore(new, backup)["outcome"] == "restored"
        if flags:
            assert all(key_of(file).startswith(f"history/{new.status()['cluster']}/") for file in offload(new))
        assert (story.counts(new, START, END), story.raw_log(new, START, END)) == (counts, log)
        story.check_books(new, invoice, START, END)
        assert "another cluster" in refusal(new, "backup", backup)
        new.stop()


def test_damage_strangers_and_rivals_are_refused(start_cluster, s3: S3):
    cluster, backup = start_cluster(*FLAGS), f"s3://{s3.name}/backup"
    save(cluster, story.history(START))
    s3.put("theirs/files/0/precious", b"not a backup")
    assert "other objects" in refusal(cluster, "backup", f"s3://{s3.name}/theirs")
    assert "NoSuchBucket" in refusal(cluster, "backup", "s3://no-such-bucket/backup")
    assert "no complete backup" in refusal(cluster, "restore", backup, "--keep-tokens")

    run(cluster, "backup", backup)
    key = next(key for key in s3.sizes("backup/") if key.endswith(".parquet"))
    s3.put(key, bytes(len(s3.get(key))))
    assert key in refusal(cluster, "restore", backup, "--check")
    overtaken = InBucket(backup, 0)
    run(cluster, "backup", backup)

    async def take() -> None:
        async with AsyncClient(Access.from_dir(cluster.dir)) as client:
            await Backup(client, overtaken).take()

    with pytest.raises(Conflict, match="another backup"):
        asyncio.run(take())
    assert run(cluster, "restore", backup, "--check")["outcome"] == "intact"
