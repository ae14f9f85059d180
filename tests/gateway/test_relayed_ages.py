"""Under TLS, `age_ms` includes an answer's wait in the relay."""

import gzip
import json
import random
from itertools import pairwise

import pytest

from kestrel.http import frames, relay
from kestrel.http.messages import Response
from kestrel.serving.render import Watermark, answer_opening, fresh_for_s
from kestrel.serving.rendered import Packer, Rendered
from tests.gateway.test_relay import open_feeds, pair  # noqa: F401

# ruff: noqa: F811

NAME = '"stale":false,"age_ms":1,'
WINDOWS = json.dumps(random.Random(1).randbytes(150_000).hex()).encode()
STAMPED_AT = 2.0**40


def opening(age_ms):
    return answer_opening(NAME) + Watermark(0, 0, 0, 0, 0).fields(age_ms)


def in_pieces(age_ms):
    packer = Packer(opening(age_ms))
    return packer.pack(WINDOWS, False) + packer.pack(b"]}", True)


FORMS = {
    "small": lambda age_ms: opening(age_ms) + b"]}",
    "large": lambda age_ms: opening(age_ms) + WINDOWS + b"]}",
    "gzip": lambda age_ms: Rendered(WINDOWS, b"", range(0), 0).gzip(opening(age_ms), b"1", b"]}"),
    "gzip in pieces": in_pieces,
}


def check(sent, received, waited_ms):
    before, after = (json.loads(each if each[:1] == b"{" else gzip.decompress(each)) for each in (sent, received))
    stated = before.pop("age_ms")
    assert max(stated, stated - 250 + waited_ms) <= after.pop("age_ms") <= min(3000, stated + waited_ms + 100)
    assert before == after


@pytest.mark.parametrize("waited_ms", [0, 400, 2000])
@pytest.mark.parametrize("form", FORMS)
def test_a_poll_and_a_message_state_their_wait(pair, monkeypatch, form, waited_ms):
    async def poll(_):
        return Response(body, fresh_until=fresh_until)

    body, fresh_until = FORMS[form](260), STAMPED_AT + fresh_for_s(260)
    pair.serving.api.route("GET", "/v1/poll", poll)
    [client], [feed] = open_feeds(pair, 1)
    monkeypatch.setattr(relay, "uptime", lambda: STAMPED_AT + waited_ms / 1000)
    check(body, pair.connect().call("GET", "/v1/poll").body, waited_ms)
    pair.web.do(lambda: feed.send(body, fresh_until=fresh_until))
    check(body, client.read_chunk(), waited_ms)


@pytest.mark.parametrize("form", FORMS)
def test_any_age_is_raised_wherever_its_frame_is_cut(form):
    draw = random.Random(1)
    for _ in range(100):
        waited_ms = draw.randrange(3250 - (age_ms := draw.randint(251, 3000)))
        frame = frames.header(len(body := FORMS[form](age_ms)), fresh_for_s(age_ms)) + body
        reader, cuts = frames.FrameReader(), [0, *sorted(draw.sample(range(1, 200), 20)), len(frame)]
        pieces = [each for a, b in pairwise(cuts) for each in reader.pieces(frame[a:b], waited_ms / 1000)]
        check(body, b"".join(frames.as_of(waited_ms / 1000, *each) for each in pieces), waited_ms)


@pytest.mark.parametrize(("waited_s", "age_ms"), [(1.5, 2250), (2.5, 3000), (3, 3750), (50, 50_750), (500, None)])
@pytest.mark.parametrize("form", FORMS)
def test_an_answer_behind_a_slow_clients_output_states_its_wait_too(pair, monkeypatch, form, waited_s, age_ms):
    async def poll(_):
        return Response(FORMS[form](500), fresh_until=STAMPED_AT + 2.5)

    def pass_on_after_congestion(end, data):
        end.other.on_congestion(False)
        pass_on(end, data)

    pass_on = relay._ServerEnd.pass_on
    pair.serving.api.route("GET", "/v1/poll", poll)
    monkeypatch.setattr(relay, "uptime", lambda: STAMPED_AT + waited_s)
    monkeypatch.setattr(relay._ServerEnd, "pass_on", pass_on_after_congestion)
    body = pair.connect().call("GET", "/v1/poll").body
    answer = json.loads(gzip.decompress(body) if "gzip" in form else body)
    assert (answer["age_ms"], answer["stale"]) == (age_ms, waited_s > 2.5)
