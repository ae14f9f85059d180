"""This version opens the data folders and backups of every earlier one. `write_folder.py` writes them."""

import json
import tarfile

import pytest

from kestrel.timeline.records import Named, encode_record
from tests.backup import story
from tests.changes.test_gone_windows import follow
from tests.cluster import Cluster, wait_until
from tests.compatibility.write_folder import FOLDERS, answers
from tests.known_bugs.clusters import give_up_all_files
from tests.serving.reading import ok, save, this_minute

ARCHIVES = sorted(FOLDERS.glob("*.tar.xz"))


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name.removesuffix(".tar.xz"))
def expected(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path, filter="data")
    return json.loads((tmp_path / "expected.json").read_text()) | {
        "release": request.param.name.removesuffix(".tar.xz")
    }


def check(cluster, expected, source):
    span = expected["start"], expected["end"]
    story.reach(cluster, 3, "staged")
    assert answers(cluster, *span) == expected[source]
    invoice = ok(cluster.get(f"/v1/invoices/{expected['invoice']['id']}"))
    assert invoice.items() >= expected["invoice"].items()
    story.check_books(cluster, invoice, *span)
    assert wait_until(lambda: ok(cluster.get("/v1/epochs/3/preview")))["total"]["impressions"] > 0
    # Only the old indexes can tell that these were counted before.
    save(cluster, story.history(expected["start"]))
    assert story.counts(cluster, *span) == expected[source]["hours"]


def test_there_is_a_folder():
    assert ARCHIVES


def test_a_data_folder_opens_with_the_same_answers(expected, tmp_path):
    with Cluster(tmp_path / "data", "--trust-clocks") as cluster:
        check(cluster, expected, "data")
        save(cluster, expected["tail"])
        assert story.counts(cluster, expected["start"], expected["end"]) == expected["data"]["hours"]


def test_a_backup_restores_with_the_same_answers(expected, tmp_path, start_cluster):
    cluster = start_cluster(*story.FLAGS, "--retention", "36500d")
    story.run(cluster, "restore", tmp_path / "backup", "--keep-tokens")
    check(cluster, expected, "backup")


def test_the_feed_sends_a_loss_for_advertisers_that_only_old_blocks_name(expected, tmp_path, start_cluster):
    cluster = start_cluster(*story.FLAGS, "--retention", "36500d")
    story.run(cluster, "restore", tmp_path / "backup", "--keep-tokens")
    story.reach(cluster, 3, "staged")
    assert cluster.post("/v1/epochs/3/cancel").status == 200
    held = {(row["advertiser"], row["start"]) for row in follow(cluster, tmp_path / "state")[0]}
    assert {name for name, _ in held} == set(story.ADVERTISERS)
    record = encode_record(Named(tuple(story.ADVERTISERS), is_last=False))
    if expected["release"] < "0.4.0":  # Later ones noted the names as they counted.
        wait_until(lambda: any(record in path.read_bytes() for path in cluster.dir.glob("n0/log/*.wal")), "their names")
    give_up_all_files(cluster, expected["start"], this_minute())

    def has_all():
        rows = follow(cluster, tmp_path / "state")[0]
        held.difference_update((row["advertiser"], row["start"]) for row in rows if row["campaign"] is None)
        return not held

    wait_until(has_all, "every emptied window")
