"""Objects that the log doesn't name stay until their records expire, and no longer."""

import io
import shutil
import time
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq

from kestrel.files.strays import Strays
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.storage.bucket import Bucket
from tests.bucket.test_archive import DAY, QUICK, START, key_of, offload, problems
from tests.cluster import Cluster, event, wait_until
from tests.s3 import S3
from tests.serving.reading import save


def test_an_object_that_the_log_has_forgotten_expires_with_its_records(start_cluster, s3: S3):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event(f"e{days}", time=START - days * DAY, ip="203.0.113.9") for days in (0, 30)])
    strays = []
    for file in sorted(offload(cluster), key=lambda file: file["from"]):
        strays.append({f"{key_of(file).removesuffix('.parquet')}0.{end}" for end in ("parquet", "index")})
        for key in strays[-1]:
            s3.put(key, s3.get(key_of(file)))
    older, newer = strays
    assert cluster.cli("cluster", "set", "--retention", "20d", "--yes").returncode == 0
    wait_until(lambda: not older & s3.sizes().keys(), "the older ones to go")
    assert newer <= s3.sizes().keys()
    assert cluster.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
    wait_until(lambda: not newer & s3.sizes().keys(), "the last objects to go")


async def test_only_unnamed_raw_records_expire_and_unreadable_ones_go_by_their_upload(s3: S3):
    now = int(time.time()) // 60
    times = pa.array([(now - 9000) * MINUTE_MS, (now - 5000) * MINUTE_MS], pa.timestamp("ms", "UTC"))
    pq.write_table(pa.table({"time": times}), dated := io.BytesIO(), row_group_size=1)
    pq.write_table(pa.table({"other": [1]}), foreign := io.BytesIO())
    contents = dict.fromkeys(("stray.parquet", "stray.index", "held.parquet", "due.parquet"), dated.getvalue())
    undated = {"cut.parquet": dated.getvalue()[:-3], "empty.parquet": b"", "foreign.parquet": foreign.getvalue()}
    for name, content in (contents | undated | {"notes.txt": b"mine"}).items():
        s3.put(f"history/0/{name}", content)
    strays = Strays(Bucket(s3.url), 0)

    async def expired(floor: int, retention_ms: int = 0) -> set[str]:
        timeline = SimpleNamespace(floor=floor, files={"0/held.parquet": None}, unheld={"0/due.parquet": None})
        timeline.time, timeline.settings = floor * MINUTE_MS, SimpleNamespace(retention_ms=retention_ms)
        await strays.find(timeline)
        return {name.removeprefix("0/") for name in strays.expired(timeline)}

    assert await expired(now - 5000) == set()
    assert await expired(now, retention_ms=60 * DAY) == set()  # The floor of a log that began again.
    assert await expired(now - 4999) == await expired(now) == {"stray.parquet", "stray.index"}
    assert await expired(now + 2 * DAY_MINUTES) == {"stray.parquet", "stray.index", *undated}


def test_records_expire_in_the_bucket_that_a_cluster_has_moved_from_but_not_by_a_copy(start_cluster, s3: S3, tmp_path):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event(f"e{days}", time=START - days * DAY, ip="203.0.113.9") for days in (0, 30)])
    files = sorted(offload(cluster), key=lambda file: file["from"])
    older, newer = ({key_of(file).removesuffix("parquet") + end for end in ("parquet", "index")} for file in files)
    cluster.stop()
    shutil.copytree(cluster.dir, tmp_path / "copy")
    with Cluster(tmp_path / "copy", *QUICK, "--archive", f"{s3.url}3", "--moved-from", s3.url) as copy:
        wait_until(lambda: not any(file in files for file in offload(copy)), "the copy to have its own objects")
        assert copy.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
        wait_until(lambda: not any(key.endswith("parquet") for key in s3.sizes("history3")), "its own objects to go")
        assert "a copy of the cluster that owns" in problems(copy) and older | newer <= s3.sizes().keys()

    cluster.start("--archive", f"{s3.url}2", "--moved-from", s3.url)
    wait_until(lambda: not any(file in files for file in offload(cluster)), "the move")
    assert cluster.cli("cluster", "set", "--retention", "20d", "--yes").returncode == 0
    wait_until(lambda: not older & s3.sizes().keys(), "the older ones to go")
    assert newer <= s3.sizes().keys()
    assert cluster.cli("cluster", "set", "--retention", "2d", "--yes").returncode == 0
    wait_until(lambda: not newer & s3.sizes().keys(), "the last objects to go")
