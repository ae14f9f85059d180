"""The bucket's library starts once in each process, so this runs in a new one."""

import subprocess
import sys

FIRST_USE_WITHOUT_DESCRIPTORS = """
import resource
import obstore.store
from kestrel.storage import bucket

limit = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (3, limit[1]))
try:
    with bucket.Bucket("s3://unused/prefix")._request():
        obstore.store.MemoryStore().put("name", b"")
except bucket.BucketTrouble as error:
    print(error)
resource.setrlimit(resource.RLIMIT_NOFILE, limit)
with bucket.Bucket("s3://unused/prefix")._request():
    obstore.store.MemoryStore().put("name", b"")
print("recovered")
"""


def test_a_lack_of_descriptors_at_the_first_use_is_an_outage_that_ends():
    keys = {"AWS_ACCESS_KEY_ID": "unused", "AWS_SECRET_ACCESS_KEY": "unused", "AWS_ENDPOINT_URL": "http://127.0.0.1:1"}
    done = subprocess.run(
        [sys.executable, "-c", FIRST_USE_WITHOUT_DESCRIPTORS], env=keys, capture_output=True, text=True, check=False
    )
    assert "Too many open files" in done.stdout and done.stdout.endswith("recovered\n"), done.stderr
