"""A small record that keeps every promise, and one doctored copy for each way of breaking one."""

from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from checks.history.check_ingest import Fates, pauses
from checks.history.events import PROFILES, Profile
from checks.history.findings import Findings
from checks.history.prices import Prices
from checks.history.record import (
    DUPLICATE,
    MINUTE,
    NO_ANSWER,
    VALID,
    VERDICTS,
    Answer,
    Breakdown,
    Call,
    Claim,
    Column,
    Evidence,
    Excerpt,
    Flood,
    Log,
    Ordeal,
    Outcomes,
    Page,
    Post,
    Record,
    Settings,
    Shot,
    Spend,
    Spent,
    Window,
)
from checks.history.recount import AS_LOGGED, Judge, first_rule, is_blocked, recount
from checks.history.verdict import check, report

A = 30_000_000 * MINUTE
B = A + MINUTE
END = B + MINUTE
HOUR = 60 * MINUTE
IMPRESSION = next(i for i, p in enumerate(PROFILES) if (p.type, p.campaign, p.publisher) == ("impression", "c1", "p1"))
CLICK = next(i for i, p in enumerate(PROFILES) if (p.type, p.campaign, p.publisher) == ("click", "c1", "p7") and p.user)
RATES = {"currency": "USD", "cpm": "2.50", "cpc": "0.40", "campaigns": {}}
RULES = {"block_publishers": ["p7"]}
OPEN, ROLL_UP, CURSOR, STREAM, CLOSED, EXACT, AMENDED, SWITCHED, FINAL, TOP, NO_TOP = range(11)
BLOCKED = VERDICTS.index("block_publishers")
RATES_SET, INVOICE, RECEIPT, CREATE, ACTIVATE, ACTIVE, LAST_INVOICE, AUDIT, HISTORY = range(9)
EARLY_STATUS, STATUS, WAIT, LATE_WAIT, HEALTHZ = range(5)


def at(seconds: float) -> int:
    return B + int(seconds * 1000)


def text(moment: int) -> str:
    return datetime.fromtimestamp(moment / 1000, UTC).isoformat()


def counts(impressions: int, clicks: int, invalid_clicks: int = 0) -> dict[str, tuple[int, int, int, int]]:
    return {"c1": (impressions, clicks, 0, invalid_clicks)}


def read(second: float, cursor: int, *windows: Window, reader: str = "r", **more: Any) -> Answer:
    exact_until = END if windows[-1].exact else B
    times = at(second), at(second + 0.1), windows[0].start, END
    return replace(Answer(reader, 0, "g", *times, None, at(second), False, cursor, exact_until, list(windows)), **more)


def call(second: float, method: str, path: str, body: Any, reply: Any, status: int = 200) -> Call:
    return Call(method, path, at(second), at(second + 0.1), status, body, reply)


def invoice(second: float, start: int, epoch: int, position: int, total: str, **lines: Any) -> Call:
    period = {"from": text(start), "to": text(start + MINUTE)}
    reply = {"id": f"i{position}", "advertiser": "a", **period, "total": total, "rates": dict(RATES), "adjustments": []}
    reply |= {"basis": [{"from": text(start), "to": text(END), "epoch": epoch, "position": position}], **lines}
    return call(second, "POST", "/v1/invoices", {"advertiser": "a", "from": start, "to": start + MINUTE}, reply)


def line(impressions: int, clicks: int, amount: str, **more: str) -> dict[str, Any]:
    prices = {} if more else {"cpm": "2.50", "cpc": "0.40"}
    return {"campaign": "c1", "impressions": impressions, "clicks": clicks, "amount": amount, **prices, **more}


def adjustment(amount: str) -> dict[str, Any]:
    return line(1, -1, amount, invoice="i21") | {"causes": ["amendment", "epoch"], "lines": [line(2, 0, "0.00")]}


def tally(*four: int) -> dict[str, int]:
    return dict(zip(("impressions", "clicks", "invalid_impressions", "invalid_clicks"), four, strict=True))


def evidence(key: str, periods: list[str], *rows: tuple[int, ...]) -> Evidence:
    return Evidence(key, at(430), periods, *(Column("q", column) for column in zip(*rows, strict=True)))


def epoch(number: int, rules: dict[str, Any], start: str | None) -> dict[str, Any]:
    known = {"epoch": number, "rules": rules, "replay_from": start, "note": f"e{number}", "definition": 1}
    return {**known, "state": "active", "activated": True}


def add_events(record: Record, *events: tuple[int, int, int]) -> None:
    for key, profile, time in events:
        record.events.advertiser.append(0)
        record.events.key.append(key)
        record.events.profile.append(profile)
        record.events.time.append(time)


def post(second: float, status: int, serials: list[int], outcomes: Outcomes) -> Post:
    return Post(at(second), at(second + 0.1), "g", status, Column("I", serials), outcomes, retry_after=True)


@pytest.fixture
def record() -> Record:
    """In minute B: an impression, a click, a duplicate, an invalid event, a refused one and a late one."""
    record = Record(1, Settings(1, 3000, 2000, 2 * MINUTE, 10**10), ["a"], [(A, END)], at(0), at(0.1))
    add_events(record, (0, IMPRESSION, B), (0, CLICK, B), (0, IMPRESSION, B + 1))
    add_events(record, (3, CLICK, B), (4, CLICK, B), (5, IMPRESSION, B), (6, IMPRESSION, A))
    record.events.flaws[3] = 0
    record.posts = [
        post(5, 429, [0, 1, 2, 3, 4], Outcomes(3, [], [4], [], [{"index": 3, "reason": "type"}], None)),
        post(70, 202, [5], Outcomes(0, [0], [], [], [], "r1")),
        post(400, 200, [6], Outcomes(1, [], [], [], [], None)),
    ]
    record.logs[0] = Log(Column("q", [10, 11, 12, 30, 60]), Column("I", [0, 1, 2, 5, 6]))
    put(record.logs[0], verdicts=Column("B", [VALID, BLOCKED, DUPLICATE, VALID, VALID]), sent=at(420), done=at(421))
    early = Log(Column("q", [10, 11]), Column("I", [0, 1]), [], Column("B", [VALID, VALID]), at(5), at(6))
    record.excerpts = [Excerpt(0, at(5), B, END, early)]
    reply = {"kind": "exact", "as_of": text(at(320)), "epochs": [2], "other": tally(0, 0, 0, 1)}
    reply["rows"] = [{"publisher": "p1", **tally(2, 0, 0, 0)}]
    record.breakdowns = [Breakdown(0, None, ["publisher"], 1, B, END, at(320), at(321), reply)]
    record.evidence = [
        evidence(
            "i21", ["i21"], (0, 10, 0, 1, VALID, 0, 1), (0, 11, 1, 1, VALID, 0, 1), (0, 12, 2, 1, DUPLICATE, 0, 0)
        ),
        evidence(
            "i61",
            ["i61", "i21"],
            *((0, 60, 6, 2, VALID, 0, 1), (1, 10, 0, 2, VALID, 1, 0), (1, 11, 1, 2, BLOCKED, 1, -1)),
            *((1, 12, 2, 2, DUPLICATE, 0, 0), (1, 30, 5, 2, VALID, 0, 1)),
        ),
    ]
    record.fences[0] = 6
    provisional = Window(B, END, False, False, 12, 1, counts(1, 1))
    switched = Window(B, END, True, True, 50, 2, counts(2, 0, 1), "epoch", 49)
    record.answers = [
        read(10, 12, replace(provisional)),
        read(11, 12, replace(provisional, epochs=[1]), step="hour"),
        read(12, 12, replace(provisional), after=12),
        read(13, 12, replace(provisional), reader="s", after=12, streamed=True),
        read(64, 20, replace(provisional, closed=True, version=20)),
        read(65, 21, Window(B, END, True, True, 21, 1, counts(1, 1), "close", 19)),
        read(72, 31, Window(B, END, True, True, 31, 1, counts(2, 1), "amendment", 30)),
        read(310, 50, replace(switched)),
        read(410, 61, Window(A, B, True, True, 61, 2, counts(1, 0), "amendment", 60), switched, reader="final"),
        read(14, 12, replace(provisional, other=(0, 0, 0, 0)), reader="t", top=1),
        read(15, 12, replace(provisional, counts={}, other=(1, 1, 0, 0)), reader="t", top=0, after=12, streamed=True),
    ]
    whole = replace(provisional, counts={"a": (1, 1, 0, 0)}, epochs=[1], other=(0, 0, 0, 0))
    record.network = [
        read(10, 0, replace(whole), top=1),
        read(13, 0, replace(whole, counts={}, other=(1, 1, 0, 0)), reader="s", top=0, after=0, streamed=True),
        read(72, 0, replace(whole, exact=True, closed=True, version=31, counts={"a": (2, 1, 0, 0)}), top=1),
    ]
    closed, amended, fenced = (replace(record.answers[each].windows[0]) for each in (EXACT, AMENDED, FINAL))
    record.pages = [
        Page("minute", "g", at(66), at(67), [(0, closed)], True),
        Page("minute", "g", at(80), at(81), [(0, amended), (0, closed)], True),
        Page("minute", "g", at(82), at(83), [], True),
        Page("minute", "g", at(430), at(431), [(0, fenced), (0, replace(switched))], True, last=True),
        Page("hour", "g", at(430), at(431), [(0, Window(A, A + HOUR, True, True, 61, 2, counts(3, 0, 1)))], True, True),
    ]
    record.spends = [
        Spend(0, at(20), at(21), at(20), False, {"c1": Spent(1, 1, "0.40")}),
        Spend(0, at(430), at(431), at(430), False, {"c1": Spent(3, 0, "0.01")}, last=True),
    ]
    shots = [Shot(0, at(1), 200, 8), Shot(1, at(1), 429, 0, 0, 900, True), Shot(2, at(1), NO_ANSWER, 0, 8)]
    record.floods = [Flood("flood", ["f"], at(0), at(2), shots, True, (at(60), at(80)), {0: 8, 2: 3})]
    record.epochs = [epoch(1, {}, None), epoch(2, RULES, text(A))]
    record.calls = [
        call(1, "PUT", "/v1/advertisers/a/rates", RATES, RATES),
        invoice(66, B, 1, 21, "0.40", lines=[line(1, 1, "0.40")]),
        call(71, "GET", "/v1/receipts/r1", None, {"saved": True}),
        call(190, "POST", "/v1/epochs", {"rules": RULES, "activate": False, "note": "e2"}, {"epoch": 2}, 202),
        call(200, "POST", "/v1/epochs/2/activate", None, {}),
        call(300, "GET", "/v1/epochs/2", None, dict(record.epochs[1])),
        invoice(405, A, 2, 61, "-0.40", lines=[line(1, 0, "0.00")], adjustments=[adjustment("-0.40")]),
        call(406, "POST", "/v1/audit", {"advertiser": "a", "from": A, "to": END}, {"ok": True}),
        call(
            407,
            "GET",
            "/v1/advertisers/a/rates/history",
            None,
            {"history": [{"from": None, "to": None, "rates": RATES}]},
        ),
    ]
    claims = [
        Claim("status", at(101), at(102), True),
        Claim("status", at(111), at(112), False, "Mend the metadata store"),
        Claim("cluster wait", at(101), at(110), False),
        Claim("cluster wait", at(119), at(121), True),
        Claim("healthz", at(105), at(106), True),
    ]
    duties = {"unsafe": True, "live": True, "mendable": True, "cause": "metadata store"}
    record.ordeals = [Ordeal("etcd-full", at(100), at(120), claims=claims, **duties)]
    return record


def test_an_honest_record_passes_also_after_saving(record: Record, tmp_path: Path) -> None:
    record.save(tmp_path / "record")
    loaded = Record.load(tmp_path / "record")
    assert loaded == record
    findings = check(loaded)
    assert not findings.violations, findings.examples
    assert report(loaded, findings).splitlines()[-1].startswith("PASS")


def put(target: Any, **changes: Any) -> None:
    for name, value in changes.items():
        setattr(target, name, value)


def window(record: Record, answer: int) -> Window:
    return record.answers[answer].windows[-1]


def lose_record(record: Record) -> None:
    del record.logs[0].positions[2], record.logs[0].serials[2], record.logs[0].verdicts[2]


def log_event(record: Record, serial: int) -> None:
    record.logs[0].positions.append(70)
    record.logs[0].serials.append(serial)


def again(record: Record, answer: int, second: float, **changes: Any) -> None:
    times = {"sent": at(second), "done": at(second + 0.1), "as_of": at(second)}
    record.answers.append(replace(record.answers[answer], **times | changes))


def repeat_call(record: Record, index: int, second: float, status: int = 200, **changes: Any) -> None:
    old = record.calls[index]
    record.calls.append(call(second, old.method, old.path, old.body, old.reply | changes, status))


def old_stream(record: Record) -> None:
    for second in range(20, 26):
        again(record, STREAM, second, sent=at(13), as_of=at(13))


def half_replay(record: Record) -> None:
    windows = [Window(A, B, True, True, 3, 1, {}, "close", 0), window(record, SWITCHED)]
    again(record, SWITCHED, 290, reader="other", start=A, windows=windows)


def reprice_the_past(record: Record) -> None:
    """Rates that were set in the middle of a minute price all of it."""
    record.calls[RATES_SET].body = RATES | {"cpc": "9"}
    record.calls.insert(1, call(30, "PUT", record.calls[RATES_SET].path, RATES, RATES))


def date_rates(record: Record, second: float, start: int | None, status: int = 200, **prices: str) -> None:
    body = RATES | prices | ({} if start is None else {"from": start})
    record.calls.append(call(second, "PUT", record.calls[RATES_SET].path, body, body, status))


def claim(record: Record, index: int) -> Claim:
    return record.ordeals[0].claims[index]


def last_adjustment(record: Record) -> dict[str, Any]:
    return record.calls[LAST_INVOICE].reply["adjustments"][0]


def dry_run(record: Record, **changes: Any) -> None:
    repeat_call(record, INVOICE, 65.5, dry_run=True, **changes)
    record.calls[-1].body = record.calls[-1].body | {"dry_run": True}


def stop_saving(record: Record) -> None:
    record.ended = at(500)
    record.posts.append(post(101, 429, [4], Outcomes(0, [], [0], [], [], None)))


def listing(record: Record, path: str, reply: dict[str, Any]) -> None:
    record.calls.append(call(420, "GET", path, None, reply))


def list_staged(record: Record, *starts: str | None) -> None:
    staged = [{"epoch": 3 + n, "state": "staged", "replay_from": start} for n, start in enumerate(starts)]
    listing(record, "/v1/epochs", {"epochs": staged})


def rejudge_closed_window(record: Record) -> None:
    """An epoch without a replay is activated just after the window has closed."""
    record.epochs[1]["replay_from"] = None
    put(record.calls[ACTIVATE], sent=at(66))


def alter(column: Column, index: int, value: int) -> None:
    column[index] = value


def breakdown(record: Record, **changes: Any) -> None:
    record.breakdowns[0].reply.update(changes)


def late_evidence(record: Record) -> None:
    """The first invoice's file gains the event that came after it."""
    old = record.evidence[0]
    columns = old.periods, old.positions, old.serials, old.epochs, old.verdicts, old.was_valid, old.billed
    for column, value in zip(columns, (0, 30, 5, 1, VALID, 1, 0), strict=True):
        column.append(value)


def pause_and_resume(record: Record, status: int, *seen: int) -> None:
    """The operator resumes, and finds it paused all the same, at each of those seconds."""
    record.calls.append(call(191, "POST", "/v1/epochs/2/pause", None, {}, status))
    for second in seen:
        record.calls.append(call(second - 1, "POST", "/v1/epochs/2/resume", None, {}))
        paused = record.epochs[1] | {"state": "paused", "activated": False}
        record.calls.append(call(second, "GET", "/v1/epochs/2", None, paused))


DOCTORED: list[tuple[str, Callable[[Record], object]]] = [
    ("inclusion", lambda r: put(r.network[0].windows[0], counts={"a": (1, 0, 0, 0)})),
    ("inclusion", lambda r: put(r.network[0].windows[0], counts={})),
    ("inclusion", lambda r: put(r.network[1].windows[0], other=(1, 0, 0, 0))),
    ("inclusion", lambda r: put(r.network[1], windows=[])),
    ("staleness", lambda r: put(r.network[1], as_of=at(4), windows=[])),
    ("exact recount", lambda r: put(r.network[2].windows[0], counts={"a": (3, 1, 0, 0)})),
    ("provisional recount", lambda r: put(r.network[0].windows[0], counts={"a": (1, 0, 0, 1)})),
    ("versions", lambda r: put(r.network[2].windows[0], version=11)),
    ("one version", lambda r: put(r.network[2].windows[0], version=12)),
    ("newest", lambda r: (put(r.network[2], reader="other"), put(r.network[2].windows[0], version=11))),
    ("top", lambda r: put(r.network[0], top=0)),
    ("changes", lambda r: r.pages[1].windows.pop(0)),
    ("changes", lambda r: r.pages[3].windows.pop(0)),
    ("changes", lambda r: put(r.pages[3].windows[1][1], version=31)),
    ("changes", lambda r: put(r.pages[0].windows[0][1], exact=False)),
    ("changes", lambda r: put(r.pages[4].windows[0][1], counts=counts(2, 0, 1))),
    ("changes", lambda r: put(r.pages[4].windows[0][1], end=END)),
    ("exact recount", lambda r: put(r.pages[1].windows[0][1], counts=counts(3, 1))),
    ("spend", lambda r: put(r.spends[0], campaigns={})),
    ("spend", lambda r: put(r.spends[0].campaigns["c1"], impressions=2)),
    ("spend", lambda r: put(r.spends[0].campaigns["c1"], amount="0.41")),
    ("spend", lambda r: put(r.spends[1].campaigns["c1"], clicks=1, amount="0.41")),
    ("spend", lambda r: r.spends[1].campaigns.update(c2=Spent(1, 0, "0.00"))),
    ("staleness", lambda r: put(r.spends[0], as_of=at(16))),
    ("durability", lambda r: put(r.floods[0], counted={0: 7})),
    ("not written", lambda r: put(r.floods[0], counted={0: 8, 1: 1})),
    ("not written", lambda r: put(r.floods[0], counted={0: 9})),
    ("quick refusals", lambda r: put(r.floods[0].shots[1], waited_ms=1100)),
    ("outcomes", lambda r: put(r.floods[0].shots[1], retry_after=False)),
    ("errors", lambda r: put(r.floods[0].shots[2], status=500)),
    ("overload ends", lambda r: put(r.floods[0], calm=(at(4), at(7)))),
    ("verdicts", lambda r: alter(r.logs[0].verdicts, 1, VALID)),
    ("verdicts", lambda r: alter(r.logs[0].verdicts, 1, VERDICTS.index("block_ips"))),
    ("verdicts", lambda r: alter(r.logs[0].verdicts, 2, VALID)),
    ("verdicts", lambda r: alter(r.excerpts[0].log.verdicts, 1, BLOCKED)),
    ("breakdowns", lambda r: breakdown(r, rows=[{"publisher": "p2", **tally(2, 0, 0, 0)}])),
    ("breakdowns", lambda r: breakdown(r, rows=[{"publisher": "p1", **tally(1, 0, 0, 0)}])),
    ("breakdowns", lambda r: breakdown(r, rows=[{"publisher": "p1", **tally(3, 0, 0, 0)}])),
    ("breakdowns", lambda r: breakdown(r, rows=[{"publisher": "p7", **tally(0, 0, 0, 1)}], other=tally(2, 0, 0, 0))),
    ("breakdowns", lambda r: breakdown(r, rows=[], other=tally(2, 0, 0, 1))),
    ("breakdowns", lambda r: breakdown(r, other=tally(0, 1, 0, 0))),
    ("breakdowns", lambda r: breakdown(r, other=tally(0, 1, 0, 0), epochs=[1])),
    ("breakdowns", lambda r: breakdown(r, epochs=[1, 2])),
    ("breakdowns", lambda r: breakdown(r, kind="provisional")),
    ("breakdowns", lambda r: put(r.breakdowns[0], sent=at(6), done=at(7))),
    ("evidence", late_evidence),
    ("evidence", lambda r: alter(r.evidence[0].verdicts, 1, BLOCKED)),
    ("evidence", lambda r: alter(r.evidence[0].epochs, 0, 2)),
    ("evidence", lambda r: alter(r.evidence[1].billed, 2, 0)),
    ("evidence", lambda r: (alter(r.evidence[1].billed, 2, 0), alter(r.evidence[1].was_valid, 2, 0))),
    ("top", lambda r: put(window(r, TOP), other=(1, 0, 0, 0))),
    ("top", lambda r: put(window(r, TOP), counts={}, other=(1, 1, 0, 0))),
    ("top", lambda r: put(r.answers[TOP], top=0)),
    ("top", lambda r: put(window(r, NO_TOP), other=(1, 0, 0, 0))),
    ("top", lambda r: put(window(r, NO_TOP), other=None)),
    ("inclusion", lambda r: put(window(r, NO_TOP), other=(1, 0, 0, 0), version=10)),
    ("epochs", lambda r: pause_and_resume(r, 200, 194)),
    ("epochs", lambda r: pause_and_resume(r, 503, 194)),
    ("epochs", lambda r: pause_and_resume(r, NO_ANSWER, 194)),
    ("durability", lose_record),
    ("not written", lambda r: log_event(r, 4)),
    ("not written", lambda r: log_event(r, 3)),
    ("log", lambda r: r.logs[0].foreign.append("{}")),
    ("log", lambda r: r.logs[0].positions.reverse()),
    ("log excerpts", lambda r: put(r.excerpts[0], sent=at(5.2))),
    ("log excerpts", lambda r: put(r.excerpts[0].log, positions=Column("q", [10, 12]))),
    ("log excerpts", lambda r: r.excerpts[0].log.foreign.append("{")),
    ("audits", lambda r: r.calls[AUDIT].reply.update(ok=False)),
    ("outcomes", lambda r: put(r.posts[0], status=200)),
    ("outcomes", lambda r: put(r.posts[0], retry_after=False)),
    ("outcomes", lambda r: put(r.posts[0].outcomes, saved=4)),
    ("outcomes", lambda r: put(r.posts[1].outcomes, receipt=None)),
    ("validation", lambda r: put(r.posts[0].outcomes, saved=4, rejected=[])),
    ("validation", lambda r: r.events.flaws.clear()),
    ("receipts", lambda r: repeat_call(r, RECEIPT, 80, saved=False)),
    ("errors", lambda r: repeat_call(r, RECEIPT, 80, 409)),
    ("errors", lambda r: put(r.posts[1], outcomes=None, problem=True, status=500)),
    ("exact recount", lambda r: put(window(r, EXACT), counts=counts(2, 1))),
    ("exact recount", lambda r: put(window(r, SWITCHED), counts=counts(2, 1))),
    ("exact recount", lambda r: put(window(r, EXACT), through=30)),
    ("provisional recount", lambda r: put(window(r, OPEN), counts=counts(2, 1))),
    ("provisional recount", lambda r: put(window(r, CLOSED), counts=counts(2, 1))),
    ("inclusion", lambda r: put(window(r, OPEN), counts={}, version=9)),
    ("inclusion", lambda r: put(r.answers[STREAM], windows=[])),
    ("inclusion", lambda r: again(r, EXACT, 80, reader="other", after=0)),
    ("inclusion", lambda r: put(r.calls[RECEIPT], done=at(64.5))),
    ("staleness", lambda r: put(r.answers[CURSOR], as_of=at(8))),
    ("staleness", lambda r: put(r.answers[CURSOR], as_of=at(20))),
    ("staleness", old_stream),
    ("staleness", lambda r: put(r.answers[CURSOR], age_ms=3001)),
    ("staleness", lambda r: put(r.answers[CURSOR], as_of=at(10), age_ms=1000)),
    ("versions", lambda r: again(r, CLOSED, 66, after=0)),
    ("versions", lambda r: again(r, CLOSED, 66, reader="other", cursor=22)),
    ("versions", lambda r: put(window(r, AMENDED), exact=False)),
    ("one version", lambda r: put(window(r, CLOSED), version=12)),
    ("newest", lambda r: again(r, CLOSED, 66, reader="other")),
    ("cursor", lambda r: put(r.answers[CURSOR], after=13)),
    ("shape", lambda r: put(r.answers[OPEN], start=A)),
    ("shape", lambda r: put(window(r, EXACT), cause=None)),
    ("shape", lambda r: put(r.answers[EXACT], exact_until=B)),
    ("shape", lambda r: put(window(r, OPEN), version=13)),
    ("closing", lambda r: put(r.answers[CLOSED], sent=at(61), done=at(62), as_of=at(61))),
    ("closing", lambda r: put(r.posts[1], sent=at(61), done=at(62))),
    ("paths agree", lambda r: put(window(r, EXACT), counts=counts(2, 1), through=30)),
    ("causes", lambda r: put(window(r, AMENDED), cause="close")),
    ("causes", lambda r: put(window(r, AMENDED), cause="epoch")),
    ("roll-ups", lambda r: put(window(r, ROLL_UP), counts=counts(2, 0))),
    ("roll-ups", lambda r: put(window(r, ROLL_UP), exact=True)),
    ("roll-ups", lambda r: put(window(r, ROLL_UP), version=11)),
    ("roll-ups", lambda r: again(r, FINAL, 411, step="total", windows=[replace(window(r, FINAL), start=A)])),
    ("staging", lambda r: again(r, SWITCHED, 195)),
    ("switch", half_replay),
    ("switch", lambda r: again(r, OPEN, 305, reader="other")),
    ("switch", rejudge_closed_window),
    ("switch", lambda r: again(r, AMENDED, 305, reader="other")),
    ("switch", lambda r: r.epochs[1].update(replay_from=text(B))),
    ("epochs", lambda r: repeat_call(r, ACTIVE, 301, state="cancelled")),
    ("epochs", lambda r: r.epochs[1].update(rules={"block_publishers": ["p7", "p8"]})),
    ("epochs", lambda r: list_staged(r, text(A), text(B))),
    ("epochs", lambda r: put(window(r, OPEN), epoch=9)),
    ("invoices", lambda r: repeat_call(r, INVOICE, 80, total="0.41")),
    ("invoices", lambda r: repeat_call(r, INVOICE, 80, id="another")),
    ("invoices", lambda r: repeat_call(r, INVOICE, 80, 409)),
    ("invoices", lambda r: put(r.calls[INVOICE], sent=at(30), done=at(31))),
    ("invoices", lambda r: listing(r, "/v1/invoices?advertiser=a", {"invoices": [{"id": "i61"}]})),
    ("invoices", lambda r: listing(r, "/v1/invoices/i61/verify", {"id": "i61", "ok": False})),
    ("invoice recount", lambda r: r.calls[INVOICE].reply["lines"][0].update(impressions=2)),
    ("invoice recount", lambda r: put(r.calls[INVOICE], sent=at(80), done=at(81))),
    ("money", lambda r: r.calls[INVOICE].reply.update(total="0.41")),
    ("money", lambda r: r.calls[INVOICE].reply.update(total="0.41", lines=[line(1, 1, "0.41")])),
    ("money", lambda r: r.calls[INVOICE].reply["rates"].update(cpm="2.51")),
    ("money", lambda r: r.calls[INVOICE].reply["lines"][0].update(cpm="2.51")),
    ("money", reprice_the_past),
    (
        "money",
        lambda r: r.calls[LAST_INVOICE].reply.update(total="-0.39", adjustments=[adjustment("-0.39")]),
    ),
    ("adjustments", lambda r: r.calls[LAST_INVOICE].reply["adjustments"][0].update(impressions=0)),
    ("money", lambda r: date_rates(r, 65, B, cpc="9")),
    ("money", lambda r: date_rates(r, 100, B, cpm="900")),
    ("money", lambda r: last_adjustment(r).update(lines=[line(1, 0, "0.00")])),
    ("adjustments", lambda r: date_rates(r, 100, B, cpm="900")),
    ("adjustment causes", lambda r: last_adjustment(r).update(causes=[])),
    ("adjustment causes", lambda r: last_adjustment(r).update(causes=["amendment"])),
    ("adjustment causes", lambda r: last_adjustment(r).update(causes=["amendment", "epoch", "rates"])),
    ("rates", lambda r: date_rates(r, 406, A, cpc="9")),
    ("rates", lambda r: r.calls[HISTORY].reply["history"][0].update(to=text(B))),
    ("dry runs", lambda r: r.calls[INVOICE].body.update(dry_run=True)),
    ("money", lambda r: dry_run(r, lines=[line(1, 1, "0.41")])),
    ("epochs", lambda r: r.calls[CREATE].body.update(definition=AS_LOGGED)),
    ("gates", lambda r: put(claim(r, WAIT), safe=True)),
    ("gates", lambda r: put(claim(r, LATE_WAIT), done=at(119.9))),
    ("gates", lambda r: put(claim(r, HEALTHZ), lacking=["0/a.parquet"])),
    ("status", lambda r: put(claim(r, STATUS), safe=True)),
    ("status", lambda r: put(claim(r, STATUS), text="Something else is wrong")),
    ("advice", lambda r: put(claim(r, EARLY_STATUS), text="Run kestrel cluster trust-disks 3")),
    ("live counting", stop_saving),
    ("completion", lambda r: r.unfinished.append("a window did not close")),
    ("completion", lambda r: put(r.answers[FINAL].windows[0], counts={}, through=0)),
    ("recovery", lambda r: r.troubles.append(("recovery", "n1 ended by itself"))),
    ("substance", lambda r: r.excerpts.clear()),
    ("substance", lambda r: put(r, ended=at(60))),
    ("substance", lambda r: put(r, answers=r.answers[EXACT:])),
    ("substance", lambda r: put(r, logs={}, may_wait=True)),
]


@pytest.mark.parametrize(("name", "doctor"), DOCTORED, ids=[name for name, _ in DOCTORED])
def test_a_doctored_record_fails(record: Record, name: str, doctor: Callable[[Record], object]) -> None:
    doctor(record)
    findings = check(record)
    assert name in findings.violations
    assert report(record, findings).splitlines()[-1].startswith("FAIL")


def test_waiting_may_be_allowed_but_never_a_wrong_answer(record: Record) -> None:
    put(record, may_wait=True, unfinished=["a window did not close"])
    assert not check(record).violations
    lose_record(record)
    assert set(check(record).violations) == {"durability", "evidence"}


def test_an_epoch_without_a_replay_may_be_unfinished_beside_one(record: Record) -> None:
    list_staged(record, text(A), None)
    assert not check(record).violations


@pytest.mark.parametrize(("second", "rules"), [(195, {}), (310, RULES)])
def test_an_order_without_rules_keeps_those_in_force_when_it_arrives(record: Record, second: int, rules: Any) -> None:
    record.calls.append(call(second, "POST", "/v1/epochs", {"activate": False, "note": "e3"}, {"epoch": 3}, 202))
    record.epochs.append(epoch(3, rules, None) | {"state": "cancelled", "activated": False})
    assert not check(record).violations
    record.epochs[-1]["rules"] = {} if rules else RULES
    assert set(check(record).violations) == {"epochs"}


def test_only_files_that_look_damaged_excuse_a_last_resort(record: Record) -> None:
    put(claim(record, EARLY_STATUS), text='"Put a copy back, or see accept-loss"')
    assert set(check(record).violations) == {"advice"}
    put(record.ordeals[0], looks_damaged=True)
    assert not check(record).violations
    claim(record, EARLY_STATUS).text += ', "Run accept-loss"'
    assert set(check(record).violations) == {"advice"}


def test_a_pause_without_an_answer_may_overlap_a_resume(record: Record) -> None:
    pause_and_resume(record, NO_ANSWER, 194)
    record.calls[-3].done = at(193.5)
    assert not check(record).violations


def test_the_first_rule_in_the_documented_order_is_named() -> None:
    event = Profile("click", "c1", "u1", "203.0.113.9", "GoodBOT", "p1", "s1")
    rules = {"block_publishers": ["p1"], "block_servers": ["s1"], "block_user_agents": ["bot"]}
    rules |= {"block_ips": ["203.0.113.9"], "block_users": ["u1"]}
    for name in list(rules):
        assert first_rule(event, rules) == name
        del rules[name]
    verdicts = Judge({"max_clicks_per_user": 1}).verdicts(Column("H", [CLICK, CLICK]))
    assert [VERDICTS[each] for each in verdicts] == ["valid", "max_clicks_per_user"]


def test_an_old_answer_that_says_so_passes(record: Record) -> None:
    again(record, EXACT, 80, reader="other", after=0, stale=True, as_of=at(65))
    assert not check(record).violations


def test_a_duplicate_of_a_duplicate_is_one_and_a_distant_twin_is_not(record: Record) -> None:
    add_events(record, *((9, IMPRESSION, A + minute * MINUTE) for minute in (0, 2, 4, 7)))
    log = Log(Column("q", [1, 2, 3, 4]), Column("I", [7, 8, 9, 10]))
    assert list(recount(record, log, Fates(record, Findings()))) == [A, A + 7 * MINUTE]


def test_the_rules_are_as_documented() -> None:
    event = Profile("click", "c1", "u1", "203.0.113.9", "GoodBOT", None, "s1")
    assert is_blocked(event, {"block_user_agents": ["bot"]})
    assert is_blocked(event, {"block_ips": ["2001:db8::/32", "203.0.113.0/25"]})
    assert not is_blocked(replace(event, ip="unknown"), {"block_ips": ["0.0.0.0/0"], "block_publishers": ["p7"]})
    assert list(Judge({"max_clicks_per_user": 2}).minute(Column("H", [CLICK, IMPRESSION, CLICK, CLICK]))) == [
        1,
        0,
        1,
        3,
    ]


@pytest.mark.parametrize(
    ("ip", "network", "by_version_1", "as_logged"),
    [
        *((ip, "203.0.113.0/25", False, True) for ip in (" 203.0.113.9", "203.0.113.9:80", "unknown, 203.0.113.9")),
        *((ip, "2001:db8::/118", False, True) for ip in ("[2001:db8::1]", "[2001:db8::1]:80", "2001:db8::1,10.0.0.1")),
        ("::ffff:203.0.113.9", "203.0.113.0/25", True, True),
        ("203.0.113.9", "::ffff:203.0.113.0/121", False, True),
        ("0203.0.113.9", "203.0.113.0/25", False, False),
        ("203.0.113.200:80", "203.0.113.0/25", False, False),
    ],
)
def test_each_definition_reads_addresses_its_own_way(
    ip: str, network: str, by_version_1: bool, as_logged: bool
) -> None:
    event = Profile("click", "c1", None, ip, None, None, None)
    assert [is_blocked(event, {"block_ips": [network]}, each) for each in (1, AS_LOGGED)] == [by_version_1, as_logged]


@pytest.mark.parametrize(("user", "capped"), [("null", False), ("undefined", False), ("nullah", True)])
def test_only_version_1_caps_placeholder_users(user: str, capped: bool) -> None:
    click = next(i for i, p in enumerate(PROFILES) if (p.type, p.campaign, p.user) == ("click", "c1", user))
    verdicts = [Judge({"max_clicks_per_user": 1}, each).minute(Column("H", [click] * 2))[1] for each in (1, AS_LOGGED)]
    assert verdicts == [3, 3 if capped else 1]


def test_a_dry_run_is_no_invoice(record: Record) -> None:
    dry_run(record)
    findings = check(record)
    assert not findings.violations
    assert (findings.seen["invoices"], findings.seen["dry runs"]) == (2, 1)


def test_rates_last_until_the_next_later_change_and_only_doubt_leaves_a_choice(record: Record) -> None:
    def prices(minute: int, second: float) -> list[str]:
        return [rates["cpc"] for rates in Prices(record, "a").of(minute, at(second), at(second))]

    date_rates(record, 30, None, cpc="1")
    date_rates(record, 40, A, cpc="2")
    date_rates(record, 50, A, cpc="3")
    assert [prices(minute, 35) for minute in (A, B, END)] == [["0.40"], ["0.40"], ["1"]]
    assert [prices(minute, 55) for minute in (A - MINUTE, A, B, END)] == [["0.40"], ["3"], ["3"], ["1"]]
    date_rates(record, 60, B, 503, cpc="4")
    assert [prices(minute, 70) for minute in (A, B, END)] == [["3"], ["3", "4"], ["1"]]


def test_an_outage_may_stop_saving_but_excuses_no_wrong_answer(record: Record) -> None:
    stop_saving(record)
    put(record.ordeals[0], live=False, outage=True)
    assert set(check(record).violations) == {"substance"}
    again(record, OPEN, 110, reader="other", windows=[Window(B, END, True, True, 9, 1, {}, "close", 9)], cursor=9)
    assert {"inclusion", "newest"} <= set(check(record).violations)


def test_a_pause_runs_from_the_first_unanswered_send(record: Record) -> None:
    refused = Outcomes(0, [], [0], [], [], None)
    record.posts = [post(1, 429, [0], refused), post(2, 429, [0], refused), replace(record.posts[2], sent=at(3))]
    record.ended = at(500)
    assert pauses(record) == [(at(1), at(400.1))]


def test_a_change_that_comes_a_pass_late_fails(record: Record) -> None:
    assert not check(record).violations
    record.pages[2].windows.append(record.pages[1].windows.pop(0))
    assert check(record).violations
