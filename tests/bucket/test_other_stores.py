"""Stores and proxies that differ from a plain S3 bucket."""

import contextlib
import random

import pytest

from kestrel.cluster.config import TlsFiles
from kestrel.errors import NotFound
from kestrel.storage import versions
from kestrel.storage.bucket import PART_BYTES, Bucket, BucketTrouble
from tests.backup import story
from tests.backup.story import FLAGS, run
from tests.bucket.test_archive import END, QUICK, START, key_of, offload, problems
from tests.bucket.test_objects import chunks_of, described
from tests.cluster import event, wait_for_all_clear, wait_until
from tests.launch.certificates import make_certificates
from tests.s3 import S3, Fault
from tests.serving.reading import save

PROXY_FAULTS = pytest.mark.parametrize("fault", [Fault.PLAIN_404, Fault.MAINTENANCE_PAGE], ids=lambda f: f.name)


def keep_versions(s3: S3) -> None:
    s3.server.client.put_bucket_versioning(Bucket=s3.name, VersioningConfiguration={"Status": "Enabled"})


def expire_old_versions(s3: S3) -> None:
    """As a lifecycle rule does."""
    for version in s3.server.client.list_object_versions(Bucket=s3.name)["Versions"]:
        if not version["IsLatest"]:
            s3.server.client.delete_object(Bucket=s3.name, Key=version["Key"], VersionId=version["VersionId"])


@PROXY_FAULTS
async def test_a_proxys_answer_says_nothing_about_an_object(s3: S3, fault: Fault):
    bucket, ref = Bucket(s3.url), described(b"0123456789", s3.url)
    with pytest.raises(NotFound):
        await bucket.get(ref.name)
    assert not await bucket.has(ref)
    s3.fault = fault
    for request in bucket.verify, bucket.has, lambda ref: bucket.get(ref.name):
        with pytest.raises(BucketTrouble):
            await request(ref)


@PROXY_FAULTS
def test_an_outage_behind_a_proxy_is_no_loss(start_cluster, s3: S3, fault: Fault):
    cluster = start_cluster(*QUICK, "--archive", s3.url)
    save(cluster, [event("e", "a0", time=START)])
    (file,) = offload(cluster)
    s3.fault = fault
    wait_until(lambda: "checking the bucket is waiting" in problems(cluster), "status to report the outage")
    assert "lost" not in problems(cluster)
    refusal = cluster.cli("cluster", "accept-loss", file["name"])
    assert refusal.returncode == 1 and "the bucket" in refusal.stderr
    s3.fault = Fault.NONE
    wait_for_all_clear(cluster)
    assert key_of(file) in s3.sizes() and len(story.raw_log(cluster, START, END)) == 1


@pytest.mark.parametrize("size", [1000, PART_BYTES + (2 << 20)])
async def test_a_bucket_with_object_lock_takes_uploads(s3: S3, size: int):
    content, s3.fault = random.Random(1).randbytes(size), Fault.OBJECT_LOCK
    await Bucket(s3.url).put(described(content, s3.url), chunks_of(content))
    assert s3.get("history/0/file") == content


async def test_checksums_can_be_left_out_and_a_refusal_has_the_stores_message(s3: S3, monkeypatch):
    monkeypatch.setenv("AWS_REQUEST_CHECKSUM_CALCULATION", "when_required")
    s3.fault = Fault.OBJECT_LOCK
    with pytest.raises(BucketTrouble, match="InvalidRequest: Object Lock needs a checksum"):
        await Bucket(s3.url).set("name", b"content")


async def test_a_private_authority_is_trusted_once_it_is_named(s3: S3, s3_server, tmp_path, monkeypatch):
    tls = make_certificates(tmp_path)
    with contextlib.closing(S3(s3_server, TlsFiles(**tls).server_context())) as private:
        monkeypatch.setenv("AWS_ENDPOINT_URL", private.endpoint)
        with pytest.raises(BucketTrouble, match=r"certificate was refused.*AWS_CA_BUNDLE"):
            await Bucket(f"{private.url}/unnamed").sizes()
        monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "mistyped.pem"))
        with pytest.raises(BucketTrouble, match=r"AWS_CA_BUNDLE names .*mistyped"):
            await Bucket(private.url).sizes()
        monkeypatch.setenv("AWS_CA_BUNDLE", tls["ca"])
        await Bucket(private.url).set("name", b"content")
        assert private.get("history/name") == b"content"


def test_a_backup_goes_into_a_consoles_folder_and_is_updated_without_bulk_deletes(start_cluster, s3: S3):
    cluster, backup, folders = start_cluster(*FLAGS), f"s3://{s3.name}/backup", {"backup/", "backup/files/"}
    for folder in folders:
        s3.put(folder, b"")
    s3.fault = Fault.NO_BULK_DELETE
    for name in "first", "second":
        save(cluster, [event(name, time=START)])
        facts = run(cluster, "backup", backup, "--timeout", "20s")
    assert sum(s3.sizes("backup/files/").values()) == facts["bytes"] and folders <= s3.sizes().keys()
    assert run(cluster, "restore", backup, "--check")["records"] == 2


async def test_a_versioned_bucket_is_doubted_until_it_expires_a_version_and_when_it_stops(s3: S3, monkeypatch):
    async def kept_on(day: int) -> int | None:
        monkeypatch.setattr(versions, "now_ms", lambda: day * story.DAY)
        return await versions.days_kept(Bucket(s3.url), "probe")

    assert not await Bucket(s3.url).set("name", b"content")
    keep_versions(s3)
    assert [await kept_on(day) for day in (0, 3)] == [0, 3]
    expire_old_versions(s3)
    assert [await kept_on(day) for day in (4, 38, 39)] == [None, None, 35]


def test_status_and_backups_say_that_a_versioned_bucket_keeps_deleted_records(start_cluster, s3: S3):
    keep_versions(s3)
    cluster, backup = start_cluster(*QUICK, "--archive", s3.url), f"s3://{s3.name}/backup"
    save(cluster, [event("e", time=START)])
    wait_until(lambda: "lifecycle rule" in problems(cluster), "the notice")
    first = cluster.cli("backup", backup)
    assert first.returncode == 0 and "lifecycle rule" in first.stderr
    expire_old_versions(s3)
    assert "lifecycle rule" not in cluster.cli("backup", backup).stderr
    wait_until(lambda: "lifecycle rule" not in problems(cluster), "the notice to end")
