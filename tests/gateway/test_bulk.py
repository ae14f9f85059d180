"""Long bodies are admitted by their heads, and refused without being read."""

import contextlib
import gzip
import socket
import ssl
from functools import partial
from types import SimpleNamespace

import pytest

from kestrel import limits
from kestrel.cluster.config import TlsFiles
from kestrel.http import connection
from kestrel.http.api import Sender
from kestrel.ingest import admission, bulk
from kestrel.ingest.bulk import Bulk
from kestrel.load.window import Window
from tests.gateway.harness import eventually, request
from tests.gateway.stage import Stage, event, ndjson
from tests.launch.certificates import make_certificates
from tests.net.test_encryption import break_writing


def body(name, events=300):
    return ndjson(*(event(f"{name}{number}", 2, note="x" * 1000) for number in range(events)))


def post(name, events=300, **headers):
    return request("POST", "/v1/events", body(name, events), **headers)


@pytest.fixture(params=["plain", "tls"])
def stage(request, tmp_path):
    files = TlsFiles(**make_certificates(tmp_path)) if request.param == "tls" else None
    stage = Stage(files and files.server_context())
    with stage.running() as stage.web:
        stage.connect = lambda: stage.web.connect(files and ssl.create_default_context(cafile=files.ca))
        yield stage
        for client in stage.web.clients:
            client.close()
        eventually(lambda: not stage.server.connections and not stage.server.incoming_bytes)


@contextlib.contextmanager
def shut_window():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Bulk, "admit", lambda *_: None)
        patch.setattr(bulk, "REFUSE_AFTER_S", 0.02)
        yield


@pytest.mark.parametrize("stage", ["plain"], indirect=True)
@pytest.mark.parametrize("events", [300, 3000])
def test_a_refused_body_is_skipped_and_its_connection_goes_on(stage, monkeypatch, events):
    client, parsed, accept = stage.connect(), [], connection.accept_head
    monkeypatch.setattr(connection, "accept_head", lambda *given: parsed.append(1) or accept(*given))
    with shut_window():
        for extra in range(3):
            answer = client.send(post("refused", events + extra)).read()
            assert (answer.status, answer.headers["retry-after"]) == (429, "1") and "wrote none" in answer.detail
        assert len(parsed) == 1
        client.send(post("refused", events) + post("small", 1))
        assert [client.read().status for _ in range(2)] == [429, 200]
    assert client.send(post("saved", events)).read().json["saved"] == events
    assert stage.written[2] == ["small0", *(f"saved{number}" for number in range(events))]


@pytest.mark.parametrize("stage", ["tls"], indirect=True)
@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("events", [100, 8000])
def test_under_tls_a_refusal_ends_the_connection_and_nothing_more_is_decrypted(stage, monkeypatch, is_first, events):
    client, turned_away = stage.connect(), []
    assert is_first or client.send(post("first", 1)).read().status == 200
    eventually(lambda: stage.server.connections)
    [served], parsed = stage.server.connections, []
    monkeypatch.setattr(stage.server, "note_turned_away", turned_away.append)
    monkeypatch.setattr(
        served, "on_input", lambda data: parsed.append(len(data)) or type(served).on_input(served, data)
    )
    refused = post("refused", events)
    with shut_window():
        if not is_first:  # Otherwise one read might take the whole body, and leave nothing to refuse.
            client.send(refused[:-1])
            eventually(lambda: turned_away)
        answer = client.send((refused if is_first else refused[-1:]) + post("behind", 1)).read()
    assert (answer.status, answer.headers["connection"]) == (429, "close") and "wrote none" in answer.detail
    assert client.is_ended() and turned_away == ["127.0.0.1"] and sum(parsed) < 140_000
    assert stage.written[2] == ["first0"] * (not is_first)


@pytest.mark.parametrize("stage", ["plain"], indirect=True)
def test_a_request_inside_a_refused_body_is_not_carried_out(stage):
    """The client has joined the batch, whose pass takes any read that is exactly one request."""
    client, inner = stage.connect(), post("inner", 1)
    for _ in range(3):
        assert client.send(post("outer", 1)).read().status == 200
    with shut_window():
        assert client.send(request("POST", "/v1/events", inner * 400).removesuffix(inner * 400)).read().status == 429
    [served] = stage.server.connections
    client.send(inner)
    eventually(lambda: served.unwanted_bytes < 400 * len(inner) or len(stage.written[2]) > 3)
    client.send(inner * 399)
    assert client.send(post("outer", 1)).read().status == 200
    assert stage.written[2] == ["outer0"] * 4


def test_a_client_that_asks_first_is_refused_before_it_sends_its_body(stage):
    head = post("a", Expect="100-continue").removesuffix(body("a"))
    with shut_window():
        assert stage.connect().send(head).read().status == 429
    client = stage.connect().send(head)
    assert client.read_head().status == 100 and client.send(body("a")).read().status == 200


def test_a_short_body_that_unzips_to_a_long_one_needs_a_place_too(stage):
    zipped = request("POST", "/v1/events", gzip.compress(body("a", 3000)), Content_Encoding="gzip")
    client = stage.connect()
    with shut_window():
        assert client.send(zipped).read().status == 429 and not stage.written
    assert client.send(zipped).read().json["saved"] == 3000


def test_stalled_uploads_lose_their_places_and_are_still_saved(stage, monkeypatch):
    monkeypatch.setattr(bulk, "REFUSE_AFTER_S", 600)
    whole = post("slow", 3000)
    stalled = [stage.connect().send(whole[:1000]) for _ in range(4)]
    assert stage.connect().send(post("quick")).read().status == 200
    assert [client.send(whole[1000:]).read().status for client in stalled] == [200] * 4


@pytest.mark.parametrize("is_overloaded", [False, True])
def test_only_in_overload_does_work_end_for_a_sender_that_may_have_left(monkeypatch, is_overloaded):
    monkeypatch.setattr(Bulk, "is_overloaded", lambda *_: is_overloaded)
    monkeypatch.setattr(limits, "INGEST_DEADLINE_S", 60)
    (stage := Stage()).paused.add("y")
    with stage.running() as web:
        client = web.connect().send(post("a", 3000))
        eventually(lambda: stage.submits)
        client.socket.shutdown(socket.SHUT_WR)
        stage.move(2, "z")
        answer = client.read().json
    assert answer["saved"] == len(stage.written[2]) == 3000 - len(answer["refused"])
    assert (answer["saved"] < 1000) if is_overloaded else answer["saved"] == 3000


def test_a_light_senders_long_bodies_pass_a_heavy_ones_which_are_refused_within_a_second():
    queue, now, served, refused = Bulk(), 0.0, [], {}
    for number in range(420):
        upload = SimpleNamespace(is_over=False, is_held=True, waited_s=float, has_left=bool)
        upload.head = SimpleNamespace(sender=Sender("heavy" if number < 400 else "light", number))
        upload.proceed = partial(served.append, number)
        upload.refuse = lambda _, number=number: refused.update({number: now})
        queue.add(upload, 100_000, now)
    while queue.has_waiting:
        queue.admit(0, 1, now := now + 0.01)
        queue.release(served[-1])
        queue.refuse_overdue(now)
    assert set(range(400, 420)) <= set(served) and len(refused) > 350 and max(refused.values()) < 1


def test_light_senders_share_one_place_beyond_a_full_window():
    queue, served = Bulk(), []
    for number in range(203):
        upload = SimpleNamespace(is_over=False, is_held=False, has_left=bool, waited_s=float)
        upload.head = SimpleNamespace(sender=Sender("heavy" if number < 200 else "light", number))
        upload.proceed = partial(served.append, number)
        queue.add(upload, 100_000, now := number / 200)
        queue.admit(0, 1, now)
        queue.refuse_overdue(now)
        if number >= 190:
            queue.admit_light(now)
    assert served == [0, 200]
    queue.release(200)
    queue.admit_light(now)
    assert served == [0, 200, 201]


def test_under_tls_a_sender_is_turned_away_once_refused_bodies_have_cost_too_much(stage, monkeypatch, request):
    client = stage.connect()
    assert {client.send(post(f"first{number}-", 1)).read().status for number in range(3)} == {200}
    monkeypatch.setattr(Window, "room", 0)
    monkeypatch.setattr(admission, "REFUSE_AFTER_S", -1)
    monkeypatch.setattr(admission, "MOST_WASTE", 100_000)
    answers = [client.send(post("refused", events)).read() for events in (40, 40, 12, 12, 40)]
    assert {answer.status for answer in answers} == {429} and len(stage.written[2]) == 3
    is_tls = request.node.callspec.params["stage"] == "tls"
    assert [answer.headers.get("connection") == "close" for answer in answers] == [False] * 4 + [is_tls]
    assert [len(answer.json.get("refused", ())) for answer in answers] == [40, 40, 12, 12, 40]


@pytest.mark.parametrize("stage", ["tls"], indirect=True)
def test_a_connection_whose_answers_can_no_longer_be_encrypted_ends(stage):
    """Bug 1750."""
    client = stage.connect()
    assert client.send(post("first", 1)).read().status == 200
    [served] = stage.server.connections
    stage.web.do(lambda: break_writing(served.tls))
    assert client.send(post("second", 1)).is_ended()
