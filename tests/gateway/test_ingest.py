import gzip
import json
import zlib

import pytest
import zstandard

from kestrel import limits
from kestrel.http.tokens import Signer
from kestrel.ingest.receipts import Receipts
from kestrel.load.window import Window
from kestrel.partition.submit import MOVED, Result
from tests.gateway.harness import SECRET, eventually, request
from tests.gateway.stage import Session, Stage, event, ndjson

COMPRESSORS = {"identity": bytes, "gzip": gzip.compress, "deflate": zlib.compress, "zstd": zstandard.compress}
NOTHING = {"saved": 0, "pending": [], "refused": [], "unconfirmed": [], "rejected": [], "receipt": None, "mark": None}


@pytest.fixture
def stage():
    return Stage()


@pytest.fixture
def web(stage):
    with stage.running() as handle:
        yield handle
        eventually(lambda: stage.dispatcher.queued_bytes == 0)


@pytest.fixture
def short_deadline(monkeypatch):
    monkeypatch.setattr(limits, "INGEST_DEADLINE_S", 0.3)


@pytest.fixture
def long_deadline(monkeypatch):
    """Longer than the client's patience, so that a test can't pass by waiting for it."""
    monkeypatch.setattr(limits, "INGEST_DEADLINE_S", 60)


def post(web, body, **headers):
    return web.connect().call("POST", "/v1/events", body, **headers)


def begin(web, *events):
    return web.connect().send(request("POST", "/v1/events", ndjson(*events)))


@pytest.mark.parametrize("coding", COMPRESSORS)
@pytest.mark.parametrize("array", [False, True])
@pytest.mark.parametrize("size", [0, 5, 40_000])
def test_every_form_of_body_is_saved_in_order(web, stage, coding, array, size):
    events = [event(n, n % 2) for n in range(size)]
    body = b"\xef\xbb\xbf" + (json.dumps(events).encode() if array else ndjson(*events))
    headers = {"Content_Type": "application/json; charset=utf-8" if array else "application/x-ndjson"}
    answer = post(web, COMPRESSORS[coding](body), Content_Encoding=coding, **headers)
    assert (answer.status, answer.json) == (200, NOTHING | {"saved": size})
    assert stage.written[1] == [str(n) for n in range(1, size, 2)]
    assert all(sum(part.size for part in parts) < 2 * limits.MIB for _, parts in stage.submits)


def test_requests_share_one_message_for_each_leader(web, stage):
    bodies = [ndjson(*(event(f"{n}-{k}", k % 3) for k in range(n))) for n in range(20)]
    client = web.connect().send(b"".join(request("POST", "/v1/events", body) for body in bodies))
    assert [client.read().json["saved"] for _ in bodies] == list(range(20))
    assert [(node, [part.partition for part in parts]) for node, parts in stage.submits] == [("x", [0, 1]), ("y", [2])]


def test_all_five_outcomes_and_the_status_that_comes_first(web, stage, short_deadline):
    stage.paused.add("y")
    events = [
        event(0),
        event(1, 1, campaign="pending"),
        event(2, type="view"),
        event(3, campaign="refused"),
        event(4, 2),
    ]
    client = web.connect().send(b"".join(request("POST", "/v1/events", ndjson(*events[:n])) for n in range(1, 6)))
    answers = [client.read() for _ in events]
    assert [answer.status for answer in answers] == [200, 202, 422, 429, 503]
    assert ["retry-after" in answer.headers for answer in answers] == [False, False, False, True, True]
    last = answers[-1].json
    assert (last["saved"], last["pending"], last["refused"], last["unconfirmed"]) == (1, [1], [3], [4])
    assert [rejection["index"] for rejection in last["rejected"]] == [2]


def test_times_out_of_range_are_rejected_with_the_cure(web):
    body = ndjson(event(0, campaign="too_old")) + b"\n\nnonsense\n" + ndjson(event(2, campaign="too_new"), event(3))
    answer = post(web, body).json
    assert answer["saved"] == 1 and [rejection["index"] for rejection in answer["rejected"]] == [0, 1, 2]
    assert "100d" in answer["rejected"][0]["reason"] and "sender's clock" in answer["rejected"][2]["reason"]


@pytest.mark.parametrize(
    ("body", "headers", "status"),
    [
        (ndjson(event(0)), {"Content_Type": "text/csv"}, 415),
        (b"[" + ndjson(event(0)), {"Content_Type": "application/json"}, 400),
        (b"[" + ndjson(event(0)) + b" " * 2_000_000, {"Content_Type": "application/json"}, 400),
        (gzip.compress(ndjson(event(0)))[:-1], {"Content_Encoding": "gzip"}, 400),
        (gzip.compress(ndjson(event(0)) + b"\n" * limits.MIB) * 5000, {"Content_Encoding": "gzip"}, 413),
        (zlib.compress(ndjson(event(0)))[:-1], {"Content_Encoding": "deflate"}, 400),
        (zstandard.compress(ndjson(event(0)))[:-1], {"Content_Encoding": "zstd"}, 400),
        (ndjson(event(0)), {"Content_Encoding": "zstd"}, 400),
        (zstandard.compress(ndjson(event(0)) + b"\n" * limits.MIB) * 5000, {"Content_Encoding": "zstd"}, 413),
    ],
    ids=["type", "array", "large array", "gzip", "bomb", "deflate", "zstd", "not zstd", "zstd bomb"],
)
def test_a_request_that_fails_as_a_whole_writes_nothing(web, stage, body, headers, status):
    answer = post(web, body, **headers)
    assert answer.status == status and answer.detail
    assert post(web, ndjson(event("next"))).json["saved"] == 1
    assert stage.written == {0: ["next"]}


def test_a_receipt_is_saved_once_every_partition_has_archived_it(web, stage):
    receipt = post(web, ndjson(event(0, campaign="pending"), event(1, 1, campaign="pending"), event(2, 2))).json[
        "receipt"
    ]
    assert receipt == Receipts(SECRET, None, "ours", str).issue(0, {(0, 0): (100, 100), (1, 0): (101, 101)})
    for stage.archived, saved in (99, False), (100, False), (101, True):
        assert web.connect().call("GET", f"/v1/receipts/{receipt}").json == {"saved": saved}
    assert web.connect().call("GET", f"/v1/receipts/{receipt[:-1]}").status == 404


@pytest.mark.parametrize("run", [1, 2**16], ids=["format 2", "format 3"])
def test_a_receipt_of_another_cluster_with_the_same_secret_is_never_saved(web, stage, run):
    stage.archived = 100
    names = "ours", "backed up", "wiped"
    ours, source, other = (Receipts(SECRET, None, name, str).issue(1, {(0, run): (7, 7)}) for name in names)
    format_1 = Signer(SECRET, "receipt").sign("r1.gQAH")
    statuses = [web.connect().call("GET", f"/v1/receipts/{each}").status for each in (ours, source, format_1, other)]
    assert statuses == [200, 200, 200, 409]


@pytest.mark.parametrize("tell_gateway", [True, False])
@pytest.mark.parametrize("fault", ["down", "paused"])
def test_events_are_held_through_a_takeover(web, stage, long_deadline, fault, tell_gateway):
    getattr(stage, fault).add("y")
    held = begin(web, event("held", 2), event("beside", 0))
    eventually(lambda: stage.written[0])
    assert post(web, ndjson(event("other", 1))).status == 200
    stage.move(2, "z", tell_gateway)
    assert held.read().json["saved"] == 2
    assert stage.written[2] == ["held"]


def test_a_dead_partition_holds_up_no_other_request_of_the_same_batch(web, stage, long_deadline):
    stage.paused.add("y")
    clients = [web.connect() for _ in range(2)]
    web.do(
        lambda: [
            c.send(request("POST", "/v1/events", ndjson(event(p, p)))) for c, p in zip(clients, (2, 0), strict=True)
        ]
    )
    assert clients[1].read().status == 200
    stage.move(2, "z")


def test_a_stuck_partition_does_not_keep_its_leaders_others_waiting(web, stage, long_deadline):
    stage.stuck.add(1)
    both = begin(web, event("a", 0), event("b", 1))
    eventually(lambda: post(web, ndjson(event("live", 0))).status == 200 and "a" in stage.written[0])
    stage.stuck.clear()
    stage.move(1, "z")
    assert both.read().json["saved"] == 2


def test_nor_does_it_when_they_share_a_message_and_nothing_follows(web, stage, long_deadline):
    stage.stuck.add(1)
    both = begin(web, event("a", 0), event("b", 1))
    eventually(lambda: "a" in stage.written[0])
    stage.stuck.clear()
    stage.move(1, "z")
    assert both.read().json["saved"] == 2


@pytest.mark.parametrize("leader", ["", "y"])
def test_events_that_never_left_are_refused(web, stage, short_deadline, leader):
    stage.down.add("y")
    stage.move(2, leader)
    answer = post(web, ndjson(event(0), event(1, 2)))
    assert (answer.status, answer.json) == (429, NOTHING | {"saved": 1, "refused": [1]})


@pytest.mark.parametrize("then", [None, Result("refused"), Result("not_leader")])
def test_an_event_that_may_have_been_written_is_never_refused_or_rejected(web, stage, short_deadline, then):
    stage.override = lambda node, part: Result("unconfirmed") if len(stage.submits) == 1 else then
    answer = post(web, ndjson(*(event(name, campaign=name) for name in ("refused", "too_old", "too_new"))))
    assert (answer.status, answer.json) == (503, NOTHING | {"unconfirmed": [0, 1, 2]})


@pytest.mark.parametrize(
    ("late", "status"), [("not_leader", 429), ("refused", 429), ("done", 503), ("unconfirmed", 503)]
)
def test_a_refusal_after_a_handover_waits_for_the_old_leaders_answer(web, stage, long_deadline, late, status):
    stage.paused.add("y")
    sending = begin(web, event(0, 2, campaign="refused"))
    eventually(lambda: stage.submits)
    stage.move(2, "z")
    eventually(lambda: stage.written[2])
    web.do(lambda: stage.sessions["y"].reply(stage.submits[0][1][0], Result(late)))
    assert sending.read().status == status


def test_events_are_sent_again_when_their_session_closes(web, stage, long_deadline):
    stage.paused.add("y")
    sending = begin(web, event("again", 2), event("doubtful", 2, campaign="refused"))
    eventually(lambda: stage.submits)
    web.do(stage.paused.clear)
    broken, stage.sessions["y"] = stage.sessions["y"], Session(stage, "y")
    broken.closed = True
    assert sending.read().json == NOTHING | {"saved": 1, "unconfirmed": [1]}


def test_a_refusal_is_unconfirmed_if_the_old_leader_never_answers(web, stage, short_deadline):
    stage.paused.add("y")
    sending = begin(web, event(0, 2, campaign="refused"))
    eventually(lambda: stage.submits)
    stage.move(2, "z")
    assert sending.read().json == NOTHING | {"unconfirmed": [0]}


def test_a_silent_partitions_queue_is_bounded(monkeypatch, long_deadline):
    monkeypatch.setattr(limits, "QUEUED_BYTES_PER_PARTITION", limits.MIB)
    stage = Stage()
    stage.down.add("y")
    with stage.running() as web:
        held = begin(web, *(event(n, 2, note="x" * 900) for n in range(900)))
        eventually(lambda: stage.dispatcher.queued_bytes)
        also_held = begin(web, *(event(n, 2, note="x" * 900) for n in range(900)))
        eventually(lambda: stage.dispatcher.queued_bytes > 1.25 * limits.MIB)
        assert post(web, ndjson(event(0), event(1, 2))).json == NOTHING | {"saved": 1, "refused": [1]}
        stage.down.clear()
        assert [held.read().status, also_held.read().status] == [200, 200]


def test_a_passing_shortage_refuses_nothing_and_a_lasting_one_all_beyond_the_credit(web, stage, long_deadline):
    def send(name, size):
        queued, asked = stage.dispatcher.queued_bytes, begin(web, event(name, 2, note="x" * size))
        eventually(lambda: stage.dispatcher.queued_bytes > queued)
        return asked

    stage.credit = 40_000
    assert post(web, ndjson(event("first", 2))).status == 200
    stage.paused.add("y")
    held = [send("within", 35_000), send("beyond", 30_000)]
    assert not stage.dispatcher.allowances(stage.ingest.now())
    assert post(web, ndjson(event("past twice", 2, note="x" * 20_000))).json["refused"] == [0]
    assert post(web, ndjson(event("would have fitted", 2, note="x" * 5000))).json["refused"] == [0]
    stage.move(2, "z")
    assert [each.read().status for each in held] == [200, 200]


def test_events_beyond_twice_a_leaders_credit_are_refused_at_once_and_only_those(web, stage, long_deadline):
    stage.credit = 50_000
    assert post(web, ndjson(event("first", 2))).status == 200
    stage.paused.add("y")
    held = begin(web, *(event(n, 2, note="x" * 900) for n in range(100)))
    eventually(lambda: stage.dispatcher.queued_bytes)
    heavy = ndjson(event(0), event(1, 2, note="x" * 20_000))
    assert post(web, heavy).json == NOTHING | {"saved": 1, "refused": [1]}
    stage.move(2, "z")
    assert held.read().json["saved"] == 100


def test_a_large_body_gives_up_on_a_dead_partition_only(web, stage, short_deadline):
    stage.down.add("y")
    answer = post(web, ndjson(*(event(n, n % 3, note="x" * 1000) for n in range(6000)))).json
    assert (answer["saved"], answer["refused"]) == (4000, list(range(2, 6000, 3)))


def test_an_overloaded_gateway_refuses_without_decoding(web, stage, monkeypatch):
    monkeypatch.setattr(Window, "room", 0)
    answer = post(web, ndjson(event(0)) + b" \r\n" + ndjson(event(1)).strip())
    assert (answer.status, answer.json) == (429, NOTHING | {"refused": [0, 1]})
    assert "overloaded" in post(web, b"[]", Content_Type="application/json").detail
    assert not stage.submits


def test_a_refused_connection_is_served_again(web, monkeypatch):
    client, body = web.connect(), ndjson(event(0))
    with monkeypatch.context() as overload:
        overload.setattr(Window, "room", 0)
        assert [client.call("POST", "/v1/events", body).status for _ in range(3)] == [429] * 3
    assert client.call("POST", "/v1/events", body).status == 200


@pytest.mark.parametrize(
    ("body", "status"),
    [
        (ndjson(event(0), event(1), event(2)).replace(b"\n", b""), 422),
        (ndjson(event(0), event(1), event(2)).replace(b"\n", b"", 1), 422),
        (json.dumps([event(0), event(1)]).encode(), 422),
        (json.dumps(event(0), indent=1).encode(), 422),
        (ndjson(event(0)) + b"nonsense", 200),
        (ndjson(event(0, type="view")), 200),
    ],
    ids=["run together", "partly run together", "array", "indented", "one broken line", "one invalid event"],
)
def test_lenient_never_hides_that_valid_events_went_unread(web, body, status):
    answer = web.connect().call("POST", "/v1/events?lenient=true", body, Content_Type="application/x-ndjson")
    assert answer.status == status and answer.json["rejected"]


@pytest.mark.parametrize(
    "headers", [{}, {"Content_Type": "text/plain"}, {"Content_Type": "application/x-www-form-urlencoded"}]
)
def test_a_body_of_no_stated_form_is_known_by_its_opening(web, headers):
    assert post(web, ndjson(event(1), event(2)), **headers).json["saved"] == 2
    assert post(web, b" \n" + json.dumps([event(3), event(4)]).encode(), **headers).json["saved"] == 2


@pytest.mark.parametrize(("other_reason", "seconds"), [(MOVED, "0"), ("queue", "1")])
def test_events_that_only_met_a_resize_may_come_again_at_once(web, stage, other_reason, seconds):
    stage.override = lambda node, part: Result("refused", reason=other_reason if part.partition else MOVED)
    answer = post(web, ndjson(event(0), event(1, 2)))
    assert (answer.status, answer.headers["retry-after"]) == (429, seconds)
