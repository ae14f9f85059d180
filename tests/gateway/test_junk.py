"""Bodies of very many invalid events are answered in full, away from ordinary requests."""

import gzip
import json

import pytest

from kestrel.ingest.bodies import is_junk
from tests.cluster import event


@pytest.mark.parametrize("array", [False, True])
def test_every_invalid_item_is_listed_and_the_valid_ones_are_saved(start_cluster, array):
    cluster = start_cluster("--partitions", "1")
    items = [json.dumps(event("first")), *["1"] * 100_000, json.dumps(event("last"))]
    body = (f"[{','.join(items)}]" if array else "\n".join(items)).encode()
    assert is_junk(body, array)
    headers = {"Content-Encoding": "gzip", "Content-Type": "application/json" if array else "application/x-ndjson"}
    reply = cluster.request("POST", "/v1/events", gzip.compress(body), headers=headers)
    assert (reply.status, reply.json()["saved"]) == (422, 2)
    assert [each["index"] for each in reply.json()["rejected"]] == list(range(1, 100_001))


def test_the_shortest_valid_events_are_not_junk():
    events = [{"id": n, "type": "click", "advertiser": 1, "campaign": 1, "time": 1767225600000} for n in range(999)]
    lines = [json.dumps(each, separators=(",", ":")) for each in events]
    assert not is_junk("\n".join(lines).encode(), False)
    assert not is_junk(f"[{','.join(lines)}]".encode(), True)
    assert not is_junk(json.dumps(events, indent=1).encode(), True)
