import json
from datetime import UTC, datetime, timedelta, timezone
from random import Random

import pytest

from kestrel import limits
from kestrel.counting.columns import Columns
from kestrel.counting.decode import Router, count_lines, partition_of
from kestrel.errors import Invalid
from tests.counting.traffic import NOW, columns_of, event, random_event, rows_of


def line(raw: bytes = b"", **fields) -> bytes:
    """An event, with `raw` spliced in as further members."""
    text = json.dumps(event(**fields)).encode()
    return text[:-1] + b", " + raw + b"}" if raw else text


def decode(body: bytes, array: bool = False):
    router = Router(1)
    events, rejected = router.add(body, array)
    accepted = Columns.from_rows(b"".join(chunk.rows for chunk in router.drain())).to_arrow().to_pylist()
    assert events == len(accepted) + len(rejected)
    return accepted, rejected


@pytest.mark.parametrize(
    "body",
    [
        b"%s\n%s",
        b"%s\n%s\n",
        b"\xef\xbb\xbf%s\r\n%s\r\n",
        b"\n \t\r\n%s\n\n  %s \n \n",
        b"\xef\xbb\xbf\n%s\n%s",
        b"%s\n\xef\xbb\xbf%s",
        b"%s\r\n\xef\xbb\xbf\r\n\xef\xbb\xbf%s\n\xef\xbb\xbf",
    ],
)
def test_lines_as_people_save_them(body):
    body %= line(id="1"), line(id="2")
    assert decode(body) == decode(json.dumps([event(id="1"), event(id="2")], indent=2).encode(), array=True)
    assert count_lines(body) == 2


@pytest.mark.parametrize(
    ("body", "array"), [(b"", False), (b"\r\n", False), (b"[]", True), (b"\xef\xbb\xbf [ ]", True)]
)
def test_empty_bodies(body, array):
    assert decode(body, array) == ([], [])


BAD_BYTES = [b"\xff", b"\xc0\x80", b"\xed\xa0\x80", b"\xf4\x90\x80\x80", b"\xe2"]
UNACCEPTABLE = [
    (line(id=None), "id is missing"),
    (line(campaign=""), "campaign is missing or empty"),
    (b"{}", "id is missing"),
    (line(id="é" * 65), "id is 130 bytes long"),
    (line(advertiser=10**128), "advertiser is 129 bytes long"),
    (line(id=1.5), "id is a number with a fraction"),
    (line(user=True), "user is true or false"),
    (line(ip=["1.2.3.4"]), "ip is an array or object"),
    (line(type="Click"), 'type "Click" is unknown'),
    (line(type="é" * 500), "is unknown"),
    (line(time=1767225600), "time 1767225600 looks like seconds; send milliseconds"),
    (line(time=1767225600.25), "looks like seconds"),
    (line(time=NOW * 1000), "looks like microseconds"),
    (line(time=NOW * 1_000_000), "looks like nanoseconds"),
    (line(time=10**40), "too far in the future"),
    (line(time=1e300), "too far in the future"),
    (line(time=-1), "before 1970"),
    (line(time="0000-01-01T00:00:00Z"), "before 1970"),
    (line(time="9999-01-01T00:00:00Z"), "too far in the future"),
    (line(time="2027-01-04T12:00:00"), "has no offset"),
    (line(time="2027-01-04T12:00:00+010"), "write it like +01:00"),
    (line(time="2027-01-04T12:00:00+01:000"), "write it like +01:00"),
    (line(time="2027-01-04T12:00:00+0160"), "write it like +01:00"),
    (line(time="2027-01-04T12:00:00+"), "write it like +01:00"),
    (line(time="2027-01-04T12:00:00 CET"), "neither"),
    (line(time="2027-02-29T12:00:00Z"), "not a real date"),
    (line(time="2027-01-04T24:00:00Z"), "not a real date"),
    (line(time="2027-01-04"), "neither epoch milliseconds nor RFC 3339"),
    (line(time="2027-01-04T12:00:00Z\0"), "neither"),
    (line(time=f"{NOW}."), "neither"),
    (line(time=True), "neither"),
    (line(b'"\\u0069d": "2"'), "id appears twice"),
    (line(id="\ud800"), "surrogate"),
    (line(user="\ud800", campaign="\udc00\ud800"), "campaign is not valid"),
    *((line(advertiser="?").replace(b"?", bad), "advertiser is not valid UTF-8") for bad in BAD_BYTES),
    (line(type="click?").replace(b"?", b"\xff"), "is unknown"),
    (line(b'"x": "\xff\t"'), "control character"),
    (line(b'"x": "\t"'), "control character"),
    (line(b'"x": ' + b"[" * limits.EVENT_NESTING + b"]" * limits.EVENT_NESTING), "nested too deeply"),
    (line(b'"x": ' + b'["]",' * 10_000 + b"0" + b"]" * 10_000), "nested too deeply"),
    (line(user="u" * limits.EVENT_BYTES), f"shorten it to {limits.EVENT_BYTES} bytes"),
    (b"[" + line() + b"]", "must be a JSON object"),
    (b"null", "must be a JSON object"),
]
MALFORMED = [
    line()[:-1],
    line()[:20],
    line() + line(),
    line() + b" x",
    b"{'id': 1}",
    b"[" * 100_000,
    *(line(b'"x": ' + bad) for bad in (b"NaN", b"01", b"1.", b"-", b"1e", b"tru", b'"\\x"', b'"\\u12"', b"1,", b"[1}")),
]


@pytest.mark.parametrize(("bad", "reason"), UNACCEPTABLE, ids=range(len(UNACCEPTABLE)))
@pytest.mark.parametrize("array", [False, True])
def test_a_bad_event_is_rejected_alone(bad, reason, array):
    body = (b"[%s,%s,%s]" if array else b"%s\n\n%s\n%s") % (line(id="before"), bad, line(id="after"))
    accepted, [(index, given)] = decode(body, array)
    assert [each["id"] for each in accepted] == ["before", "after"]
    assert index == 1 and reason in given


@pytest.mark.parametrize("bad", MALFORMED, ids=range(len(MALFORMED)))
def test_bad_syntax_rejects_a_line_but_fails_an_array(bad):
    accepted, [(index, reason)] = decode(b"\n".join([line(), bad, line()]))
    assert (len(accepted), index) == (2, 1) and "on each line" in reason
    with pytest.raises(Invalid, match="not valid JSON at byte"):
        decode(b"[%s,%s]" % (line(), bad), array=True)


@pytest.mark.parametrize(
    ("body", "array", "cause"),
    [
        (line()[:-1] + b"\n", True, "not valid JSON"),
        (b'{\n"events": [\n%s\n' % line(), True, "not valid JSON"),
        (b"[%s,]" % line(), True, "expected a value"),
        (b"[%s] []" % line(), True, "more follows"),
        (line().decode().encode("utf-16"), False, "UTF-16"),
        (b"\x1f\x8b\x08", False, "Content-Encoding"),
        (line() + b"\n0" * limits.EVENTS_IN_BODY, False, "split it"),
    ],
    ids=range(7),
)
def test_a_failed_body_adds_nothing(body, array, cause):
    router = Router(1)
    router.add(line(), False)
    with pytest.raises(Invalid, match=cause):
        router.add(body, array)
    router.add(line(), False)
    [chunk] = router.drain()
    assert (chunk.rows, chunk.ordinals.tolist()) == (rows_of([event(), event()]), [0, 1])


@pytest.mark.parametrize(
    ("sent", "kept"),
    [
        *((bad, bad.decode(errors="replace")) for bad in BAD_BYTES),
        (rb"deal \uD83D", "deal \ufffd"),
        (rb"\udc00\ud83e\ud83e\udd85\udd85", "\ufffd\ufffd🦅\ufffd"),
        (rb"\\ud83e\udd85\\\ud800", "\\ud83e\ufffd\\\ufffd"),
    ],
)
@pytest.mark.parametrize("array", [False, True])
def test_bad_text_outside_the_required_fields_is_replaced(sent, kept, array):
    flawed = line(b'"user_agent": "%s", "%s": {"id": "%s"}' % (sent, sent, sent), id="\ufffd")
    body = (b"\xef\xbb\xbf[%s,%s,0,%s]" if array else b"%s\n%s\n0\n%s") % (flawed, line(id="clean"), flawed)
    accepted, rejected = decode(body, array)
    assert [(each["id"], each["user_agent"]) for each in accepted] == [
        ("\ufffd", kept),
        ("clean", None),
        ("\ufffd", kept),
    ]
    assert json.loads(accepted[0]["extra"]) == {kept: {"id": kept}} and [index for index, _ in rejected] == [2]


def test_json_may_also_be_one_object_or_lines():
    for body in line(), json.dumps(event(), indent=2).encode(), line().replace(b", ", b",\n"):
        assert decode(body, array=True) == decode(line())
    for body in b"", b"%s\n%s\n" % (line(), line()), b"%s\n%s" % (line()[:20], line()):
        assert decode(body, array=True) == decode(body)


def test_values_arrive_intact():
    unknown = {"n": 2**80, "deep": {"id": [None, 1.5, "🦅"]}, "": "", "extra": "\0"}
    sent = event(id=2**70, advertiser=-5, campaign='\0"\\/\b\f\n\r\té🦅', user=None, ip="", server="s", **unknown)
    for ascii_only in (True, False):
        [got], _ = decode(json.dumps([sent], ensure_ascii=ascii_only, indent="\t").encode(), array=True)
        extra = got.pop("extra")
        assert json.loads(extra) == unknown and "\n" not in extra
        absent = dict.fromkeys(["user", "ip", "user_agent", "publisher"])
        assert got == event(id=str(2**70), advertiser="-5", campaign=sent["campaign"], server="s", **absent)


@pytest.mark.parametrize("field", ["user_agent", "unknown"])
def test_the_limits_themselves_are_allowed(field):
    deepest = json.loads("[" * (limits.EVENT_NESTING - 1) + "]" * (limits.EVENT_NESTING - 1))
    fields = {"id": "é" * 64, "deep": deepest}
    padding = "x" * (limits.EVENT_BYTES - len(line(**fields, **{field: ""})))
    [got], _ = decode(line(**fields, **{field: padding}))
    assert (got["user_agent"] or json.loads(got["extra"])["unknown"]) == padding


@pytest.mark.parametrize(
    ("sent", "milliseconds"),
    [
        (b'"1800000000123"', 1800000000123),
        (b"1800000000123.9", 1800000000123),
        (b"1.800000000123E+12", 1800000000123),
        (b"18e11", 1800000000000),
        (b"18000000001239e-1", 1800000000123),
        (b'"1970-01-01t00:00:01.5z"', 1500),
        (b'"1970-01-01 00:00:00.123999999999-00:01"', 60_123),
        (b'"1970-01-01T01:30:01.000+0130"', 1000),
        (b'"1970-01-01 00:00:01-02"', 7_201_000),
        (b'"1970-01-01 00:00:01.5 UTC"', 1500),
        (b'"2016-12-31T23:59:60.5Z"', 1483228799999),
    ],
)
def test_forms_of_time(sent, milliseconds):
    [got], _ = decode(line(time="T").replace(b'"T"', sent))
    assert got["time"] == milliseconds


def test_rfc_3339_agrees_with_datetime():
    random = Random(1)
    times = [random.randrange(10 ** random.choice([12, 13, 14])) for _ in range(5000)]
    moments = [datetime(1970, 1, 1, tzinfo=UTC) + timedelta(milliseconds=time) for time in times]
    texts = [m.astimezone(timezone(timedelta(minutes=random.randint(-1439, 1439)))).isoformat() for m in moments]
    assert columns_of([event(time=text) for text in texts]).time.tolist() == times


@pytest.mark.parametrize("max_bytes", [1, 1000, 10**9])
def test_routing_keeps_order_and_ordinals(max_bytes):
    random, router = Random(2), Router(5)
    for _ in range(2):
        events = [random_event(random, NOW, 1000) if random.random() < 0.9 else {} for _ in range(300)]
        for start in range(0, len(events), 30):
            router.add(json.dumps(events[start : start + 30]).encode(), array=True)
        chunks = router.drain(max_bytes)
        expected = sorted((partition_of(str(each["advertiser"]), 5), i) for i, each in enumerate(events) if each)
        assert [(chunk.partition, i) for chunk in chunks for i in chunk.ordinals.tolist()] == expected
        for chunk in chunks:
            held = [events[i] for i in chunk.ordinals]
            times = [each["time"] for each in held]
            assert (chunk.count, chunk.min_time, chunk.max_time) == (len(held), min(times), max(times))
            assert chunk.rows == rows_of(held) and (chunk.size <= max_bytes or chunk.count == 1)
