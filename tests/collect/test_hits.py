"""Which answer and which event a link gets."""

import json
import random
from ipaddress import ip_network

import jwt
import msgspec
import pytest
from jwt.algorithms import HMACAlgorithm
from jwt.utils import base64url_encode

from kestrel.collect.hits import Links, Outcome, Request
from kestrel.collect.tickets import read_keys
from kestrel.errors import Invalid
from kestrel.times import format_time
from tests.collect.collector import KEY

NOW = 1_799_064_000_000
CLAIMS = {"id": "t1", "advertiser": "acme", "campaign": "spring", "time": NOW - 5000, "exp": NOW // 1000 + 60}


def signed(payload, header=b'{"alg":"HS256"}', key=KEY):
    """Also what no library would write."""
    text = base64url_encode(header) + b"." + base64url_encode(payload)
    return text + b"." + base64url_encode(HMACAlgorithm(HMACAlgorithm.SHA256).sign(text, key.encode()))


def ticket(**claims):
    return signed(json.dumps({name: each for name, each in (CLAIMS | claims).items() if each is not ...}).encode())


def hit(token, kind=b"click", method=b"GET", headers=None, peer="192.0.2.1"):
    links = Links([b"an earlier key" * 3, KEY.encode()], [ip_network("10.0.0.0/8"), ip_network("fd00::/8")])
    return links.hit(Request(method, b"/t/%b/%b" % (kind, token), headers or {}, peer), NOW)


def event_of(found):
    return json.loads(msgspec.json.encode(found.event))


def test_the_event_has_the_tickets_fields_and_time():
    token = ticket(
        url="https://shop.example/", iat=1, nbf=1, type="x", seen=1, types=["click"], query=[], slot={"a": 1}
    )
    found = hit(token, headers={b"user-agent": b"Mozilla \xff"})
    added = {"type": "click", "seen": NOW, "ip": "192.0.2.1", "user_agent": "Mozilla \ufffd", "slot": {"a": 1}}
    assert event_of(found) | {"exp": CLAIMS["exp"]} == CLAIMS | added and "exp" not in found.event
    assert found.answer == (302, b"Location: https://shop.example/\r\n", b"")


def test_claims_keep_their_digits_and_win_over_the_request():
    payload = json.dumps(CLAIMS | {"ip": "a", "user_agent": "b"})[:-1] + ', "price": 123456789.123456789}'
    found = hit(signed(payload.encode()), headers={b"user-agent": b"c"})
    assert b'"ip":"a","user_agent":"b","price":123456789.123456789' in msgspec.json.encode(found.event)


def test_each_type_has_its_answer():
    token = ticket(types=["impression", "click", "view"], time=format_time(NOW))
    assert [hit(token, kind).answer.status for kind in (b"impression", b"click", b"view", b"x")] == [200, 204, 204, 403]
    assert hit(ticket(), b"view").answer.status == 403


@pytest.mark.parametrize(
    "token",
    [
        *(ticket(**{name: each}) for name in CLAIMS for each in (..., None, "", True, [])),
        *(ticket(url=each) for each in ("javascript:alert(1)", "//a.example", "https://", "https://a/\r\nX: y", 1)),
        *(ticket(**each) for each in ({"id": "é" * 65}, {"time": NOW // 1000}, {"exp": NOW}, {"user": 1.5})),
        *(ticket(**each) for each in ({"types": "click"}, {"query": "a"}, {"time": "noon"}, {"pad": "x" * 20_000})),
        ticket(exp=NOW // 1000 + 31 * 86_400),
        ticket(id="\ud800"),
        *(signed(json.dumps(CLAIMS).encode(), each) for each in (b'{"alg":"none"}', b'{"alg":"HS512"}', b"[]", b"{")),
        signed(json.dumps(CLAIMS).encode(), b'{"alg":"HS256","crit":["b64"],"b64":false}'),
        signed(json.dumps(CLAIMS).encode(), key="x" * 32),
        signed(json.dumps(CLAIMS).encode()[:-1] + b',"a":"\xff"}'),
        signed(b"[]"),
        jwt.encode(CLAIMS, None, "none").encode(),
        ticket().rpartition(b".")[0],
        b"",
    ],
    ids=lambda _: "",
)
def test_a_bad_ticket_gets_403_and_no_redirect(token):
    found = hit(token)
    assert (found.outcome, found.answer.status, found.event) == (Outcome.BAD_TICKET, 403, None)
    assert b"Location" not in found.answer.headers


def test_what_counts_nothing_still_gets_its_redirect():
    url = "https://shop.example/größe 1?a=%20"
    found = [hit(ticket(url=url), method=b"HEAD"), hit(ticket(url=url), headers={b"sec-purpose": b"prefetch"})]
    found += [hit(ticket(url=url, exp=NOW // 1000)), hit(ticket(url=url, nbf=NOW // 1000 + 600))]
    location = b"Location: https://shop.example/gr%C3%B6%C3%9Fe%201?a=%20\r\n"
    assert {(each.answer, each.event) for each in found} == {((302, location, b""), None)}


def test_only_a_link_that_is_prefetched_as_a_page_is_refused():
    token, page = ticket(url="https://shop.example/"), {b"sec-fetch-mode": b"navigate"}
    found = hit(token, headers=page | {b"sec-purpose": b"prefetch;prerender"})
    assert (found.answer.status, found.event) == (503, None)
    assert hit(token, headers={b"sec-fetch-mode": b"no-cors", b"sec-purpose": b"prefetch"}).answer.status == 302
    assert hit(token, headers=page).event


def test_parameters_become_only_the_fields_that_the_ticket_allows():
    names = ["price", "long", "slot", "id", "time", "type", "seen", "user", "ip", "publisher", "url", "exp"]
    query = "&".join(["price=1.5", "long=a" + "%C3%A9" * 100, "other=1", *(f"{name}=x" for name in names)])
    found = hit(ticket(query=names, slot="top") + b"?" + query.encode())
    assert event_of(found) == event_of(hit(ticket(slot="top"))) | {"price": "1.5", "long": "a" + "é" * 63}


@pytest.mark.parametrize(
    ("peer", "forwarded", "visitor"),
    [
        ("192.0.2.1", b"198.51.100.7", "192.0.2.1"),
        ("10.0.0.1", b"203.0.113.9, 198.51.100.7, 10.0.0.2", "198.51.100.7"),
        ("10.0.0.1", b"198.51.100.7:4711", "198.51.100.7"),
        ("fd00::1", b"[2001:DB8::1]:80,::ffff:10.0.0.2", "2001:db8::1"),
        ("10.0.0.1", b"10.0.0.3, 10.0.0.2", "10.0.0.3"),
        ("10.0.0.1", b"198.51.100.7, unknown", "10.0.0.1"),
        ("10.0.0.1", b"", "10.0.0.1"),
    ],
)
def test_only_trusted_proxies_name_the_visitor(peer, forwarded, visitor):
    assert hit(ticket(), headers={b"x-forwarded-for": forwarded}, peer=peer).event["ip"] == visitor


def mutated(data, rng):
    data = bytearray(data)
    for _ in range(rng.randint(1, 3)):
        at = rng.randrange(len(data) + 1)
        odd = rng.choice([b"", b"=", b".", b"\0", b"\xff", b'"', b"%", b"\\ud800", b"\\r", b"9" * 400, b"[" * 3000])
        data[at : at + rng.randrange(3)] = rng.choice([odd, rng.randbytes(1)])
    return bytes(data)


def test_fuzzed_tickets_never_count():
    rng, token = random.Random(1), ticket()
    assert all(
        hit(each).event is None for each in {mutated(token, rng) for _ in range(5000)} - {token} if b"?" not in each
    )


def test_fuzzed_claims_parameters_and_headers_give_one_valid_event_or_403():
    rng, counted = random.Random(2), 0
    payload = json.dumps(CLAIMS | {"url": "https://shop.example/a", "query": ["a"], "slot": [1]}).encode()
    for _ in range(5000):
        token = signed(mutated(payload, rng), rng.choice([b'{"alg":"HS256"}'] * 3 + [mutated(b'{"alg":"HS256"}', rng)]))
        headers = {name: mutated(b"[::1]:80, 10.0.0.2", rng) for name in (b"x-forwarded-for", b"user-agent")}
        found = hit(token + b"?" + mutated(b"a=%C3%A9&b", rng), headers=headers, peer="10.0.0.1")
        if found.answer.status != 403:
            assert found.answer.headers.count(b"\n") == found.answer.headers.count(b"\r") <= 1
            counted += found.event is not None and event_of(found)["type"] == "click"
    assert counted > 100


def test_a_key_file_is_read_as_people_save_it(tmp_path):
    (path := tmp_path / "keys").write_bytes(f"\ufeff{KEY} \r\n\r\n{KEY}2".encode())
    assert read_keys(path) == [KEY.encode(), KEY.encode() + b"2"]
    for content, cause in (b"\n", "holds no key"), (f"{KEY}\nshort".encode(), "line 2"), (b"\xff" * 40, "not UTF-8"):
        path.write_bytes(content)
        with pytest.raises(Invalid, match=cause):
            read_keys(path)
