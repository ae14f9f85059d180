"""A restore whose keys only read can't keep an update from deleting the files that it needs."""

import argparse
import threading

import pytest

from kestrel.backup.in_bucket import InBucket
from kestrel.backup.put_back import Restoration
from kestrel.cli import restore
from kestrel.errors import KestrelError
from kestrel.storage.bucket import Bucket, BucketTrouble
from tests.backup import story
from tests.backup.story import DAY, FLAGS, run
from tests.serving.reading import save

START = story.days_ago(10)


@pytest.fixture
def old(start_cluster, s3, monkeypatch):
    """A cluster with a backup in the bucket, to which only other processes may write."""

    async def deny(*_):
        raise BucketTrouble("it answered AccessDenied")

    cluster = start_cluster(*FLAGS)
    story.fill(cluster, START)
    cluster.backup = f"s3://{s3.name}/backup"
    run(cluster, "backup", cluster.backup)
    monkeypatch.setattr(Bucket, "set", deny)
    return cluster


def restore_with(monkeypatch, meanwhile, *words, moment="_upload") -> int:
    """`meanwhile` happens once, at the first upload or read."""
    owner = Restoration if moment == "_upload" else InBucket
    original, once = getattr(owner, moment), threading.Lock()

    def later(*arguments):
        if once.acquire(blocking=False):
            meanwhile()
        return original(*arguments)

    monkeypatch.setattr(owner, moment, later)
    restore.add_arguments(parser := argparse.ArgumentParser())
    return restore.run(parser.parse_args([*map(str, words), "--keep-tokens"]))


@pytest.mark.parametrize("moment", ["_upload", "chunk"])
def test_it_goes_on_with_the_update(old, start_cluster, monkeypatch, capsys, moment):
    def update():
        save(old, story.history(START, "late", 50))
        run(old, "backup", old.backup)

    new = start_cluster(*FLAGS, "--restoring")
    assert restore_with(monkeypatch, update, old.backup, "--dir", new.dir, moment=moment) == 0
    assert "was updated meanwhile" in capsys.readouterr().err
    assert story.total(story.counts(new, START, START + 2 * DAY)) == 290
    assert story.raw_log(new, START, START + 2 * DAY) == story.raw_log(old, START, START + 2 * DAY)
    assert story.restore(new, old.backup)["outcome"] == "already restored"


def test_it_does_not_go_on_with_another_clusters_backup(old, start_cluster, monkeypatch):
    other, new = start_cluster(*FLAGS), start_cluster(*FLAGS, "--restoring")
    with pytest.raises(KestrelError, match=r"has no object|is missing"):
        restore_with(monkeypatch, lambda: run(other, "backup", old.backup, "--replace"), old.backup, "--dir", new.dir)
