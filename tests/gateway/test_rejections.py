"""What an operator can learn about rejected events, and how shippers get a success in spite of them."""

import asyncio
import gzip
import json
from datetime import timedelta

import pytest

from kestrel.counting.decode import Router
from kestrel.http.messages import Caller
from kestrel.ingest import rejections
from kestrel.ingest.rejections import SENDERS_FOR_A_CAUSE, TEXT_BYTES, Rejections, causes_of, text_in_body
from kestrel.times import now_ms
from tests.cluster import event, wait_until

NDJSON = {"Content-Type": "application/x-ndjson"}


def lines(events):
    return "\n".join(map(json.dumps, events)).encode()


def samples(cluster, sender):
    answers = cluster.get("/v1/refusals").json()["answers"]
    return {s["cause"]: s for answer in answers for s in answer["samples"] if s["forwarded_for"] == sender}


def post(cluster, sender, body, target="/v1/events", headers=NDJSON, **options):
    return cluster.request("POST", target, body=body, headers=headers | {"X-Forwarded-For": sender}, **options)


@pytest.mark.parametrize("good", [2, 20_000], ids=["small", "large"])
def test_a_sample_says_who_sent_what_and_why(shared_cluster, good):
    cluster, token = shared_cluster, shared_cluster.token("ingest")
    invalid, ahead = event("bad", type="hover"), event("ahead", time=now_ms() + 86_400_000)
    seconds = event("seconds", time=1767225600)
    body = lines([event("first"), invalid, seconds, *(event(f"e{good}-{n}") for n in range(good)), ahead])
    reasons = [each["reason"] for each in post(cluster, f"s{good}", body, token=token).json()["rejected"]]
    found = samples(cluster, f"s{good}")
    assert [found[cause]["reason"] for cause in ("type", "time", "too_new")] == reasons
    assert json.loads(found["type"]["text"]) == invalid and json.loads(found["too_new"]["text"]) == ahead
    senders = {(each["address"], each["token"], each["rejected"]) for each in found.values()}
    assert senders == {("127.0.0.1", token.split(".")[2], 1)}


def test_requests_that_fail_whole_are_sampled_too(shared_cluster):
    cluster, body = shared_cluster, lines([event("e")])
    statuses = [
        post(cluster, "whole", b'[{"id": ', headers={"Content-Type": "application/json"}).status,
        post(cluster, "whole", body, token="a secret that must not be kept").status,
        post(cluster, "whole", body, token=cluster.token("advertiser", "a1")).status,
        post(cluster, "whole", body, headers={"Content-Type": "text/csv"}).status,
        post(cluster, "whole", body, "/v1/events?lenient=yes").status,
    ]
    found = samples(cluster, "whole")
    assert statuses == [400, 401, 403, 415, 422] and set(found) == {f"status {status}" for status in statuses}
    assert found["status 400"]["text"] == '[{"id":' and "text/csv" in found["status 415"]["reason"]
    assert {each["rejected"] for each in found.values()} == {None} and "must not be kept" not in str(found)
    assert sum(a["lately"]["failed_requests"] for a in cluster.get("/v1/refusals").json()["answers"]) == len(statuses)


@pytest.mark.parametrize("bad", [1, 5000])
@pytest.mark.parametrize("age_ms, status", [(0, 200), (3_600_000, 202)])
def test_a_lenient_request_succeeds_when_nothing_needs_sending_again(shared_cluster, bad, age_ms, status):
    body = gzip.compress(lines([event(f"lenient-{bad}-{age_ms}", time=now_ms() - age_ms)]) + b"\nnonsense" * bad)
    headers = NDJSON | {"Content-Encoding": "gzip"}
    lenient = post(shared_cluster, "shipper", body, "/v1/events?lenient=true", headers)
    assert lenient.status == status and len(lenient.json()["rejected"]) == bad
    assert post(shared_cluster, "shipper", body, "/v1/events?lenient=false", headers).status == 422


def test_the_sample_outlasts_a_crash(start_cluster):
    cluster = start_cluster()
    post(cluster, "before", b"nonsense", node=0)
    wait_until((cluster.node_dir(0) / "rejections.json").exists)
    before = samples(cluster, "before")
    cluster.kill(0)
    cluster.restart(0)
    assert before["syntax"]["text"] == "nonsense"
    wait_until(lambda: samples(cluster, "before") == before)


def test_each_cause_in_a_request_has_its_own_sample_and_count(tmp_path):
    bad_type, bad_time = event("a", type="hover"), event("b", time=1767225600)
    body = lines([event("good"), bad_type, bad_time, event("c", type="view"), event("d", time="x"), bad_type]) + b"\n{"
    kept, (events, invalid) = Rejections(tmp_path / "file"), Router(1).add(body, False)
    kept.note_invalid(Caller("sender"), causes_of(invalid), body, False, events)
    found = {each.cause: (each.rejected, each.text) for each in kept.samples()}
    assert found == {"type": (3, json.dumps(bad_type)), "time": (2, json.dumps(bad_time)), "syntax": (1, "{")}


def test_a_flood_is_bounded_and_hides_no_other_cause(tmp_path):
    kept, read = Rejections(tmp_path / "file"), []
    kept.note(Caller("rare"), "time", "why", 1, str)
    for number in range(10_000):
        kept.note(Caller(str(number)), "syntax", "why" * 1000, 1, lambda: read.append(1) or "text")
    assert len(kept.samples()) == SENDERS_FOR_A_CAUSE + 1 and len(read) < 100
    assert {each.cause for each in kept.samples(2)} == {"time", "syntax"}
    assert max(len(each.reason) for each in kept.samples()) == TEXT_BYTES + 1


async def test_old_samples_leave_the_disk_and_a_damaged_file_is_replaced(tmp_path, monkeypatch):
    (path := tmp_path / "file").write_text('{"format": 1, "sam')
    monkeypatch.setattr(rejections, "_TICK_S", 0.01)
    kept = Rejections(path)
    kept.note(Caller("a"), "time", "why", 1, lambda: "personal")
    running = asyncio.create_task(kept.run())
    await asyncio.to_thread(wait_until, lambda: "personal" in path.read_text())
    monkeypatch.setattr(rejections, "KEPT", timedelta(0))
    await asyncio.to_thread(wait_until, lambda: "personal" not in path.read_text())
    running.cancel()


@pytest.mark.parametrize(
    "body, array, events, index",
    [
        (b'\xef\xbb\xbf{"a": 0}\r\n\r\n  {"a": 1}\r\n{"a": 2}', False, 3, 1),
        (b'{"a": 0}\n\xef\xbb\xbf\n\xef\xbb\xbf{"a": 1}\n{"a": 2}', False, 3, 1),
        (b'\n[\n{"a": 0},\n {"a": 1}]', True, 2, 1),
        (b'{"a": 0}\n{"a": 1}', True, 2, 1),
        (b'{"a": 1}\n', True, 1, 0),
    ],
)
def test_an_event_is_found_in_every_form_of_body(body, array, events, index):
    assert text_in_body(body, array, events, index) == '{"a": 1}'
