"""This version opens the data folders and backups of every earlier one. `write_folder.py` writes them."""

import json
import re
import tarfile

import pytest

from kestrel.timeline.records import Named, encode_record
from tests.backup import story
from tests.changes.test_gone_windows import follow
from tests.cluster import Cluster, wait_until
from tests.compatibility.write_folder import FOLDERS, IMPORT_FLAGS, LOGS, SOURCE, answers, views
from tests.known_bugs.clusters import give_up_all_files
from tests.serving.reading import ok, save, this_minute

RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in FOLDERS.glob("*.tar.xz"))


@pytest.fixture(params=RELEASES)
def expected(request, tmp_path):
    with tarfile.open(FOLDERS / f"{request.param}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    return json.loads((tmp_path / "expected.json").read_text()) | {
        "release": request.param,
        "imported": tmp_path / SOURCE,
    }


def check_invoice(cluster, old, span):
    invoice = story.read(cluster, f"/v1/invoices/{old['id']}").json()
    assert invoice.items() >= old.items()
    story.check_books(cluster, invoice, *span)


def check_source(cluster, file):
    """The cluster remembers the file, and still takes its added type."""
    (shorter := file.with_stem("cut")).write_text("".join(file.read_text().splitlines(keepends=True)[:-1]))
    assert "shorter" in story.refusal(cluster, "import", shorter, *IMPORT_FLAGS)
    story.run(cluster, "import", file, *IMPORT_FLAGS)


def check(cluster, expected, source):
    span = expected["start"], expected["end"]
    story.reach(cluster, 3, "staged")
    is_since_0_5 = "views" in expected[source]
    assert answers(cluster, *span) | ({"views": views(cluster, *span)} if is_since_0_5 else {}) == expected[source]
    check_invoice(cluster, expected["invoice"], span)
    if is_since_0_5:
        check_invoice(cluster, expected["priced_invoice"], span)
        check_source(cluster, expected["imported"])
    assert wait_until(lambda: ok(cluster.get("/v1/epochs/3/preview")))["total"]["impressions"] > 0
    # Only the old indexes can tell that these were counted before.
    save(cluster, story.history(expected["start"]))
    assert story.counts(cluster, *span) == expected[source]["hours"]


def test_every_release_has_a_folder():
    changelog = (FOLDERS.parents[2] / "CHANGELOG.md").read_text()
    assert sorted(re.findall(r"^## ([\d.]+)", changelog, re.MULTILINE)) == RELEASES


def test_a_data_folder_opens_with_the_same_answers(expected, tmp_path):
    with Cluster(tmp_path / "data", "--trust-clocks") as cluster:
        check(cluster, expected, "data")
        logs = LOGS if "views" in expected["data"] else 1
        wait_until(lambda: max(each["logs"] for each in cluster.status()["partitions"]) == logs, "the same logs")
        save(cluster, expected["tail"])
        assert story.counts(cluster, expected["start"], expected["end"]) == expected["data"]["hours"]


def test_a_backup_restores_with_the_same_answers(expected, tmp_path, start_cluster):
    cluster = start_cluster(*story.FLAGS, "--retention", "36500d")
    story.restore(cluster, tmp_path / "backup")
    check(cluster, expected, "backup")


@pytest.mark.parametrize("expected", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"], indirect=True)
def test_the_feed_sends_a_loss_for_advertisers_that_only_old_blocks_name(expected, tmp_path, start_cluster):
    cluster = start_cluster(*story.FLAGS, "--retention", "36500d")
    story.restore(cluster, tmp_path / "backup")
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
