"""A cluster whose history lies in a bucket."""

import itertools
import json
import shutil
import time

import duckdb
import pytest

from kestrel.counting.decode import Router
from kestrel.log.logtime import Dating
from kestrel.partition.admission import Pressure, Terms, admit
from kestrel.partition.submit import Outcome, Part
from kestrel.settings import Settings
from kestrel.timeline.absences import UNREAD_OBJECTS, Absence
from kestrel.timeline.files import FileRef
from tests.backup import story
from tests.backup.story import DAY, FLAGS, RULES
from tests.cluster import Cluster, event, wait_for_all_clear, wait_until
from tests.s3 import S3, Fault
from tests.serving.reading import ok, save
from tests.spread import in_first_share

START = story.days_ago(10)
END = START + 2 * DAY
NOTES = "leaders", "owners", "verified"
QUICK = ("--partitions", "1", "--lateness", "1s", "--ahead", "1s")


def old_files(cluster: Cluster) -> list[dict]:
    return [file for file in ok(cluster.get("/v1/files"))["files"] if file["to"] < story_time(story.days_ago(2))]


def story_time(ms: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M", time.gmtime(ms / 1000))


def offload(cluster: Cluster) -> list[dict]:
    """Waits until the bucket has all old records, and deletes the nodes' spare copies as their collectors would."""

    def uploaded() -> list[dict]:
        files = old_files(cluster)
        assert all(file["object"] and not file["holders"] for file in files), files
        assert not any(each["bucket"]["waiting"] for each in cluster.status()["partitions"])
        return files

    wait_until(uploaded, "the uploads")
    time.sleep(1)
    files = wait_until(uploaded, "the uploads")
    for file in files:
        for path in cluster.dir.glob(f"n*/files/{file['name'].removesuffix('parquet')}*"):
            path.unlink()
    return files


def key_of(file: dict) -> str:
    return file["object"].split("/", 3)[3]


def problems(cluster: Cluster) -> str:
    return "\n".join(f"{each['what']} {each['action']}" for each in cluster.status()["problems"])


def exact_until(cluster: Cluster) -> str:
    return str(wait_until(lambda: cluster.status()["summary"]["exact_until"], "a leader to report"))


def send_late(cluster: Cluster) -> str:
    """Fifty duplicates and fifty new events. Returns their receipt."""
    return str(cluster.send(story.history(START)[:50] + story.history(START, "late", 50)).json()["receipt"])


def total(cluster: Cluster, *names: str) -> int:
    return story.total(story.counts(cluster, START, END), *names)


def test_everything_works_on_history_that_only_the_bucket_has(start_cluster, s3: S3, tmp_path):
    cluster = start_cluster(*FLAGS)
    invoice = story.fill(cluster, START)
    counts, log = story.counts(cluster, START, END), story.raw_log(cluster, START, END)
    cluster.stop()
    cluster.start("--archive", s3.url)
    files = offload(cluster)
    cluster.stop()
    cluster.start()

    assert story.counts(cluster, START, END) == counts and story.raw_log(cluster, START, END) == log
    story.check_books(cluster, invoice, START, END)
    assert not any(path for file in files for path in cluster.dir.glob(f"n*/files/{file['name']}"))

    for file in files:
        (tmp_path / file["name"].replace("/", "-")).write_bytes(s3.get(key_of(file)))
    assert duckdb.sql(f"SELECT count(*), count(DISTINCT id_text) FROM '{tmp_path}/*.parquet'").fetchall() == [
        (264, 240)
    ]

    save(cluster, story.history(START)[:100] + story.history(START, "late", 50))
    assert total(cluster) == 290
    offload(cluster)
    rules = RULES | {"max_clicks_per_user": 1}
    epoch = cluster.post("/v1/epochs", {"rules": rules, "replay_from": START, "activate": True}).json()["epoch"]
    story.reach(cluster, epoch, "active")
    assert total(cluster, "invalid_impressions", "invalid_clicks") == 58

    offload(cluster)
    click = next(each for each in story.history(START) if each["type"] == "click" and each["publisher"] == "good")
    save(cluster, [click | {"id": "over the cap"}])
    assert (total(cluster), total(cluster, "invalid_impressions", "invalid_clicks")) == (291, 59)
    assert ok(cluster.post("/v1/audit", {"from": START, "to": END}))["differences"] == []
    assert cluster.cli("cluster", "wait").returncode == 0


def test_copies_leave_the_disks_only_while_the_bucket_has_the_object(start_cluster, s3: S3):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    for start in START, START - 30 * DAY:
        save(cluster, [event("e", time=start)])
    kept, lost = wait_until(lambda: all(each["object"] for each in old_files(cluster)) and old_files(cluster))
    content = s3.get(key_of(lost))
    s3.delete(key_of(lost))
    wait_until(lambda: key_of(lost) in s3.sizes(), "the object to be made again from a spare copy")
    assert s3.get(key_of(lost)) == content
    stem = kept["name"].removesuffix("parquet")
    wait_until(lambda: not [*cluster.dir.glob(f"n*/files/{stem}*")], "the copies to be collected", 240)


def test_compaction_replaces_objects_and_leaves_all_others_alone(start_cluster, s3: S3):
    other, cluster = (start_cluster(*QUICK, "--archive", s3.url) for _ in range(2))
    save(other, [event("other", time=START)])
    offload(other)
    own = f"history/{cluster.status()['cluster']}/"
    s3.put(f"{own}0/unknown.parquet", b"perhaps all that is left of a lost log")
    foreign = s3.sizes()
    first = None
    for number in range(9):
        save(cluster, [event(in_first_share(f"e{number}"), "a0", time=START + number)])
        first = first or offload(cluster)[0]
    wait_until(lambda: len(old_files(cluster)) < 9, "a merge")
    wait_until(lambda: key_of(first) not in s3.sizes(), "the merged objects to be deleted")

    def tidy() -> bool:
        wanted = {
            key_of(file).removesuffix("parquet") + end for file in offload(cluster) for end in ("parquet", "index")
        }
        return s3.sizes().keys() == wanted | foreign.keys() | {f"{own}{each}/0" for each in NOTES}

    wait_until(tidy, "the bucket to hold just the current files")
    assert len(story.raw_log(cluster, START, END)) == 9


def test_a_copy_of_a_running_cluster_deletes_none_of_its_objects(start_cluster, s3: S3, tmp_path):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event(in_first_share("e"), "a0", time=START)])
    (file,) = offload(cluster)
    cluster.stop()
    shutil.copytree(cluster.dir, tmp_path / "copy")
    cluster.start()
    with Cluster(tmp_path / "copy", *QUICK) as copy:
        for number in range(9):
            save(copy, [event(in_first_share(f"e{number}"), "a0", time=START)])
        wait_until(lambda: file not in offload(copy), "the copy to merge the file")
        time.sleep(8)
        wait_until(lambda: all("a copy of this cluster" in problems(each) for each in (cluster, copy)), "both alarms")
    assert len(story.raw_log(cluster, START, END)) == 1
    wait_for_all_clear(cluster)


def test_a_copy_deletes_nothing_of_a_stopped_original_until_it_is_given_the_objects(start_cluster, s3: S3, tmp_path):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event("e", "a0", time=START)])
    (file,) = offload(cluster)
    cluster.stop()
    shutil.copytree(cluster.dir, tmp_path / "copy")
    with Cluster(tmp_path / "copy", *QUICK) as copy:
        assert copy.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
        wait_until(lambda: not old_files(copy), "the copy to drop its history")
        time.sleep(8)
        assert key_of(file) in s3.sizes()
        wait_until(lambda: "a copy of the cluster that owns" in problems(copy), "the alarm")
        s3.server.client.delete_object(Bucket=s3.name, Key=next(key for key in s3.sizes() if key.endswith("owners/0")))
        wait_until(lambda: key_of(file) not in s3.sizes(), "the deletion")
        wait_for_all_clear(copy)


def test_a_cluster_whose_disks_were_all_replaced_still_deletes(start_cluster, s3: S3):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event("e", "a0", time=START)])
    (file,) = offload(cluster)
    for node in range(3):
        cluster.kill(node)
        cluster.node_dir(node).rename(cluster.dir / f"former{node}")
        cluster.restart(node)
        assert cluster.cli("cluster", "wait").returncode == 0
    assert cluster.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
    wait_until(lambda: key_of(file) not in s3.sizes(), "the deletion")


def test_the_wait_ends_only_once_the_bucket_lists_a_new_folder(start_cluster, s3: S3, monkeypatch):
    def owners():
        key = next(key for key in s3.sizes() if key.endswith("owners/0"))
        return s3.server.client.get_object(Bucket=s3.name, Key=key)["Body"].read()

    monkeypatch.setenv("KESTREL_SETTLE", "10000s")
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    assert cluster.cli("cluster", "wait").returncode == 0
    before, node = owners(), int(cluster.status()["partitions"][0]["leader"] == "n0")
    cluster.kill(node)
    cluster.node_dir(node).rename(cluster.dir / "former")
    cluster.restart(node)
    assert cluster.cli("cluster", "wait").returncode == 0
    assert owners() != before


def test_a_copy_with_another_archive_outlives_the_originals_objects(start_cluster, s3: S3, tmp_path):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, story.history(START))
    files, log = offload(cluster), story.raw_log(cluster, START, END)
    cluster.stop()
    shutil.copytree(cluster.dir, tmp_path / "copy")
    cluster.start()
    # The copy's bucket does not exist yet, so it stays dependent for as long as the test likes.
    with Cluster(tmp_path / "copy", *QUICK, "--archive", f"s3://{s3.name}-copy") as copy:
        wait_until(lambda: "have yet to be copied" in problems(copy), "the copy to warn")
        wait_until(lambda: "a copy of this cluster" in problems(cluster), "the original to notice")
        assert cluster.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
        wait_until(lambda: not old_files(cluster), "the original to drop its history")
        time.sleep(5)
        assert all(key_of(file) in s3.sizes() for file in files)

        s3.server.client.create_bucket(Bucket=f"{s3.name}-copy")
        wait_until(lambda: not any(key.endswith((".parquet", ".index")) for key in s3.sizes()), "the deletions")
        copy.stop()
        copy.start()
        assert story.raw_log(copy, START, END) == log
        wait_for_all_clear(copy)


def test_a_trickle_whose_files_keep_being_merged_still_reaches_the_bucket(start_cluster, s3: S3, monkeypatch):
    monkeypatch.setenv("KESTREL_SETTLE", "20s")
    cluster, numbers = start_cluster(*QUICK, "--archive", s3.url), itertools.count()
    wait_until(
        lambda: save(cluster, [event(f"e{next(numbers)}", time=START)]) or any(".parquet" in key for key in s3.sizes()),
        "an upload",
    )


@pytest.mark.parametrize("fault", [Fault.DOWN, Fault.THROTTLING, Fault.CUTTING, Fault.GARBLING], ids=lambda f: f.name)
def test_a_failing_bucket_costs_only_time(start_cluster, s3: S3, fault: Fault):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    s3.fault = fault
    save(cluster, story.history(START))
    wait_until(lambda: "old files stay on the disks" in problems(cluster), "status to say what waits")
    assert cluster.status()["partitions"][0]["bucket"]["waiting"]
    wait_until(lambda: all(len(file["holders"]) == 3 for file in old_files(cluster)), "any late third copies")
    assert not any(file["object"] for file in old_files(cluster))
    s3.fault = Fault.NONE
    offload(cluster)
    s3.fault = fault
    receipt = send_late(cluster)
    time.sleep(3)
    s3.fault = Fault.NONE
    wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json().get("saved"), "the late events")
    assert total(cluster) == 290
    wait_for_all_clear(cluster)


def test_windows_close_on_time_while_late_events_wait_for_a_hung_bucket(start_cluster, s3: S3):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, story.history(START))
    save(cluster, story.history(START - 30 * DAY))
    ok(cluster.request("PUT", "/v1/advertisers/a0/rates", {"currency": "USD", "cpm": "2500", "cpc": "0.40"}))
    files = offload(cluster)
    s3.fault = Fault.PAUSED
    closed = exact_until(cluster)
    receipt = send_late(cluster)
    save(cluster, [event("live")])
    wait_until(lambda: "late events there wait" in problems(cluster), "status to say what waits")
    wait_until(lambda: exact_until(cluster) > closed, "a window to close", 90)
    assert not ok(cluster.get(f"/v1/receipts/{receipt}"))["saved"] and total(cluster) == 240
    ok(cluster.post("/v1/invoices", {"advertiser": "a0", "from": START - 30 * DAY, "to": START - 29 * DAY}))
    assert cluster.cli("cluster", "wait", "--timeout", "2s").returncode == 1
    s3.fault = Fault.DOWN
    assert cluster.cli("cluster", "accept-loss", files[0]["name"]).returncode == 1
    s3.fault = Fault.NONE
    wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json().get("saved"), "the late events")
    assert total(cluster) == 290


def test_lost_and_damaged_objects_are_noticed_and_made_up_for(start_cluster, s3: S3):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    starts = START, START - 20 * DAY, START - 40 * DAY
    for start in starts:
        save(cluster, [event("e", "a0", time=start)])
    gone, damaged, unindexed = sorted(offload(cluster), key=lambda file: file["from"])
    content = s3.get(key_of(damaged))
    s3.put(key_of(damaged), content[:10] + bytes([content[10] ^ 1]) + content[11:])
    s3.delete(key_of(gone))
    s3.delete(key_of(unindexed).removesuffix("parquet") + "index")
    wait_until(lambda: gone["name"] in problems(cluster) and damaged["name"] in problems(cluster), "the alarms")
    assert cluster.get("/v1/log", {"advertiser": "a0", "from": starts[2], "to": starts[2] + DAY}).status == 503

    s3.put(key_of(damaged), content)
    assert cluster.cli("cluster", "accept-loss", gone["name"]).returncode == 0
    wait_for_all_clear(cluster)
    save(cluster, [event(name, "a0", time=start) for start in starts[:2] for name in ("e", "new")])
    assert story.total(story.counts(cluster, starts[2], END, "day")) == 5


def test_history_outlives_any_node_and_a_takeover_during_uploads(start_cluster, s3: S3):
    cluster = start_cluster(*FLAGS, "--archive", s3.url)
    s3.fault = Fault.PAUSED
    save(cluster, story.history(START))
    log = story.raw_log(cluster, START, END)
    time.sleep(2)
    cluster.kill(leader := cluster.leader(0))
    cluster.wipe(leader)
    cluster.restart(leader)
    s3.fault = Fault.NONE
    cluster.wait_healthy()
    offload(cluster)
    cluster.kill(leader := cluster.leader(0))
    shutil.rmtree(cluster.node_dir(leader))
    assert story.raw_log(cluster, START, END) == log


def test_late_events_are_refused_once_too_many_files_are_waited_for():
    settings, now, router = Settings(), START + 5 * DAY, Router(1)
    router.add(json.dumps([event("e", time=START), event("e", time=now - DAY)]).encode(), array=True)
    (chunk,) = router.drain()
    part, file = (
        Part(0, chunk.rows, 2, START, now - DAY, chunk.size),
        FileRef("0/a", "index", 1, b"", 1, 0, END // 60_000, bucket="b"),
    )
    for count, outcomes in (UNREAD_OBJECTS - 1, None), (UNREAD_OBJECTS, [Outcome.REFUSED, Outcome.SAVED]):
        admitted = admit(
            part, Terms(settings, [Absence.of(file, settings)] * count), Dating(now, now, None), Pressure(0, "")
        )
        assert (admitted.outcomes is not None and admitted.outcomes.tolist()) == (outcomes or False)
    assert admitted.reason.startswith("bucket")
