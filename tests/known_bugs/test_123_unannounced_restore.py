"""An update deletes what a restore reads, if that restore can't announce itself."""

from kestrel.backup.in_bucket import InBucket
from kestrel.backup.put_back import Restoration
from tests.backup.story import run
from tests.known_bugs.expecting import known_bug, require
from tests.s3 import _Forward


@known_bug("a restore announces itself by writing an object")
def test_an_update_deletes_nothing_under_a_restore_whose_keys_only_read(start_cluster, s3, monkeypatch):
    cluster, url = start_cluster("--partitions", "1"), f"s3://{s3.name}/backup"
    run(cluster, "backup", url)
    source, denied = InBucket(url, 0), (403, b"<Error><Code>AccessDenied</Code></Error>")
    monkeypatch.setattr(_Forward, "_own_answer", lambda self, _: denied if self.command == "PUT" else None)
    with source.reading():
        needed = {f"backup/files/{ref.name}" for ref in Restoration(source).files}
        assert needed <= s3.sizes().keys()
        monkeypatch.setattr(_Forward, "_own_answer", lambda *_: None)
        run(cluster, "backup", url)
        gone = needed - s3.sizes().keys()
    require(not gone, f"the restore still needs {gone}")
