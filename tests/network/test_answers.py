"""The whole network's counts, filtered views and breakdowns, on real nodes and against the plain definition."""

import csv
import http.client
import io
import json
import re
import time
from contextlib import closing
from pathlib import Path
from string import Template
from typing import Any
from urllib.parse import urlencode, urlsplit

import pytest

from kestrel import limits
from kestrel.client import Client
from kestrel.names import partition_of
from tests.cluster import Cluster, event
from tests.network.model import ADVERTISERS, NOTHING, History, Json, matching, ranked, tally, users_in, within
from tests.serving.reading import MINUTE, ok, save, this_minute

ALL = {"all": "true"}


class Stream:
    """It checks that no version falls, and that no exact window becomes provisional."""

    def __init__(self, cluster: Cluster, node: int = 0, headers: dict[str, str] | None = None, **query: Any) -> None:
        self._connection = http.client.HTTPConnection(urlsplit(cluster.gateways[node]).netloc, timeout=30)
        sent = {"Authorization": f"Bearer {cluster.admin_token}", **(headers or {})}
        self._connection.request("GET", f"/v1/counts/stream?{urlencode(query, doseq=True)}", headers=sent)
        self.response, self.windows = self._connection.getresponse(), dict[str, Json]()

    def close(self) -> None:
        self._connection.close()

    def next(self) -> Json:
        assert self.response.status == 200, self.response.read()
        first, data, _ = (self.response.readline() for _ in range(3))
        message: Json = json.loads(data.removeprefix(b"data: "))
        assert first == (f"id: {message['cursor']}\n".encode() if "cursor" in message else b"event: error\n")
        for window in message.get("windows", ()):
            before = self.windows.get(window["start"], window)
            assert int(window["version"]) >= int(before["version"])
            assert (before["kind"], window["kind"]) != ("exact", "provisional")
            self.windows[window["start"]] = window
        return message

    def until(self, check: Any) -> Json:
        deadline = time.monotonic() + 60
        while not check(message := self.next()):
            assert time.monotonic() < deadline, message
        return message


def counts_in(windows: Any, member: str = "advertisers") -> list[tuple[Any, Json]]:
    return [(window[member], window["other"]) for window in windows]


def expected_counts(events: list[Json], windows: Any, top: int) -> list[tuple[Json, Json]]:
    whole = {"start": min(each["start"] for each in windows), "end": max(each["end"] for each in windows)}
    listed = {name for (name,), _ in ranked(within(events, whole), ["advertiser"])[:top]}
    found = []
    for own in (within(events, window) for window in windows):
        rows = {name: tally(some) for (name,), some in ranked(own, ["advertiser"]) if name in listed}
        found.append((rows, tally([each for each in own if each["advertiser"] not in listed])))
    return found


@pytest.mark.parametrize("step", ["minute", "hour", "total"])
@pytest.mark.parametrize("top", [0, 4, None])
def test_the_networks_counts_equal_a_recount(history: History, step: str, top: int | None) -> None:
    query = ALL | history.range | {"step": step, "tz": "Asia/Kolkata"} | ({} if top is None else {"top": top})
    answer = ok(history.cluster.get("/v1/counts", query, node=len(step) % 3))
    assert counts_in(answer["windows"]) == expected_counts(
        history.events, answer["windows"], 100 if top is None else top
    )
    assert not answer["stale"] and "advertiser" not in answer
    for window in answer["windows"]:
        assert window["kind"] == ("exact" if window["end"] <= answer["exact_until"] else "provisional")
        assert window["epochs"] == [2] and window["version"].isdigit() and not {"cause", "through"} & {*window}


def test_a_version_is_the_sum_of_the_partitions_and_rises_with_an_amendment(history: History) -> None:
    cluster, minute = history.cluster, {"from": history.past["from"], "to": history.past["from"] + MINUTE}
    versions = []
    for _ in range(2):
        highest = [0] * 3
        for name in ADVERTISERS:
            (own,) = ok(cluster.get("/v1/counts", minute | {"advertiser": name}))["windows"]
            highest[partition_of(name, 3)] = max(highest[partition_of(name, 3)], own["version"])
        (window,) = ok(cluster.get("/v1/counts", ALL | minute))["windows"]
        versions.append(window["version"])
        assert (window["version"], window["versions"]) == (str(sum(highest)), highest)
        history.add(1, minute["from"], minute["to"])
    assert int(versions[0]) < int(versions[1])


def test_a_stream_follows_live_and_late_events_and_resumes_anywhere(history: History) -> None:
    cluster, start = history.cluster, history.past["to"] - 10 * MINUTE
    with (
        closing(Stream(cluster, **ALL, **{"from": start})) as listed,
        closing(Stream(cluster, 1, **ALL, top=0)) as total,
    ):
        assert len(listed.next()["windows"]) in (71, 72, 73, 74) and len(total.next()["windows"]) == 61
        history.add(40, history.now - 3 * MINUTE, history.now)
        history.add(5, start, start + 5 * MINUTE)
        for stream, top in (listed, 100), (total, 0):
            shown = stream.windows.values()
            last = stream.until(lambda _: counts_in(shown) == expected_counts(history.events, shown, top))  # noqa: B023
        assert len(last["windows"]) < 10 and not last["stale"]
        assert total.until(lambda message: not message["windows"])["as_of"] > last["as_of"]
    with closing(Stream(cluster, 2, {"Last-Event-ID": last["cursor"]}, **ALL, top=0, after=0)) as resumed:
        resumed.windows = total.windows
        assert len(resumed.next()["windows"]) == 61


def test_a_new_advertiser_joins_a_streams_top_in_a_message_with_every_window(history: History) -> None:
    with closing(Stream(history.cluster, **ALL, top=50)) as stream:
        stream.next()
        history.events.append(new := history.events[-1] | {"id": "new", "advertiser": "newcomer", "time": history.now})
        save(history.cluster, [new])
        message = stream.until(lambda each: any("newcomer" in window["advertisers"] for window in each["windows"]))
        assert len(message["windows"]) == len(stream.windows)


def test_csv_and_the_command_and_the_client_agree(history: History) -> None:
    cluster, query = history.cluster, history.past | {"step": "total", "top": 100}
    (window,) = ok(cluster.get("/v1/counts", ALL | query))["windows"]
    reply = cluster.get("/v1/counts", ALL | query | {"format": "csv"})
    rows = {row["advertiser"]: row for row in csv.DictReader(io.StringIO(reply.body.decode()))}
    assert rows.keys() == {*ADVERTISERS[:-1], "'" + ADVERTISERS[-1], ""} and reply.headers["Kestrel-Cursor"][0] == "n"
    assert rows["a0"]["impression_sum"] == window["advertisers"]["a0"]["types"]["impression"]["sum"]
    span = "--from", str(query["from"]), "--to", str(query["to"]), "--step", "total"
    assert json.loads(cluster.cli("counts", "--all", *span, "--json").stdout)["windows"] == [window]
    assert "advertiser" in (table := cluster.cli("counts", "--all", *span, "--top", "1").stdout) and "a0" in table
    with Client(cluster.gateways, cluster.admin_token) as client:
        reader = client.network_reader(0)
        assert reader.counts(query["from"], query["to"], step="total")["windows"] == [window]
        with closing(reader.stream(top=0)) as messages:
            assert len(next(messages)["windows"]) == 61 and reader.cursor.count("-") == 2


def test_an_empty_range_and_one_in_the_future_have_no_counts(history: History) -> None:
    later = history.now + 1440 * MINUTE
    assert ok(history.cluster.get("/v1/counts", ALL | {"from": history.now, "to": history.now}))["windows"] == []
    windows = ok(history.cluster.get("/v1/counts", ALL | {"from": later, "to": later + MINUTE}))["windows"]
    assert counts_in(windows) == [({}, NOTHING)]
    with closing(Stream(history.cluster, **ALL, **{"from": later})) as stream:
        assert stream.next()["windows"] == stream.next()["windows"] == []


def test_every_query_of_the_grafana_board_works_with_a_readers_token(history: History) -> None:
    cluster, board = history.cluster, json.loads((Path(__file__).parents[2] / "monitoring/business.json").read_text())
    ok(cluster.request("PUT", "/v1/advertisers/a0/rates", {"currency": "USD", "cpm": "1"}))
    history.add(100, now := this_minute(), now + 1)
    values = {each["name"]: each["current"]["value"] for each in board["templating"]["list"] if "current" in each}
    values |= {"url": "", "__from": history.past["from"] + 12_345, "__to": history.now + 678}
    panels = [each for panel in board["panels"] for each in (panel, *panel.get("panels", ()))]
    targets = [target for panel in panels for target in panel.get("targets", ())]
    for target in targets:
        reply = cluster.get(Template(target["url"]).substitute(values), token=cluster.token("reader"), timeout=120)
        assert reply.status == 200, reply.body
        if target["type"] == "csv":
            row = next(csv.DictReader(io.StringIO(reply.body.decode())))
        else:  # Its selector adds up each advertiser's campaigns.
            row = (first := reply.json()["advertisers"][0]) | first["campaigns"]["c1"] | {"state": "live"}
            doubts = {"stale", "unknown", "unavailable_partitions"}
            assert doubts <= reply.json().keys() & set(re.findall(r"[ \[](\w+)[ .]", target["root_selector"]))
            assert "state" in [column["selector"] for column in target["columns"]]
        assert {column["selector"] for column in target["columns"]} <= row.keys()
    assert len(targets) >= 8


def test_a_long_answer_comes_whole_and_grafanas_times_are_widened(history: History) -> None:
    end = history.range["to"]
    query = ALL | {"from": end - limits.WINDOWS_IN_ANSWER * MINUTE + 59_999, "to": end - 59_999, "align": "true"}
    windows = ok(history.cluster.get("/v1/counts", query))["windows"]
    assert len(windows) == limits.WINDOWS_IN_ANSWER
    assert counts_in(windows[-181:]) == expected_counts(history.events, windows[-181:], 100)
    lines = history.cluster.get("/v1/counts", query | {"format": "csv", "top": 0}).body.splitlines()
    assert len(lines) == 1 + len(windows) and all(line.endswith(b",false") for line in lines[1:])


@pytest.mark.parametrize(
    ("query", "status", "cause"),
    [
        ({"advertiser": "a1"}, 422, "takes no advertiser"),
        ({"view": "geo"}, 422, "takes no view"),
        ({"after": "17"}, 422, "not a cursor of the whole network"),
        ({"after": "n1-1"}, 503, "another cluster"),
        ({"after": "nffffffffff-1-1"}, 503, "discard it"),
        ({"top": 10**6}, 422, "at most"),
        ({"from": 0}, 422, "at most"),
        ({"from": 1}, 422, "whole minute"),
    ],
)
def test_a_bad_question_is_refused_with_its_cause(history: History, query: Json, status: int, cause: str) -> None:
    for path, span in ("/v1/counts", history.range), ("/v1/counts/stream", {}):
        reply = history.cluster.get(path, ALL | span | query)
        assert reply.status == status and cause in reply.json()["detail"], reply.body


# Views

FILTERS = [["country:DE"], ["country:DE", "country:", "device:tv"], ["country:a:b", "country:49"], ["country:de"]]


def expected_rows(events: list[Json], windows: Any, top: int | None) -> list[tuple[Any, Json]]:
    fields = ["country", "device", "campaign"]
    whole = {"start": min(each["start"] for each in windows), "end": max(each["end"] for each in windows)}

    def text(key: Any) -> str:
        return json.dumps(key, separators=(",", ":"))

    best = sorted(ranked(within(events, whole), fields), key=lambda item: (-len(item[1]), text(item[0])))[:top]
    found = []
    for groups in (dict(ranked(within(events, window), fields)) for window in windows):
        rows = {key: {"key": [*key], **tally(groups.pop(key))} for key, _ in best if key in groups}
        found.append((rows, tally([each for some in groups.values() for each in some])))
    return found


def rows_in(windows: Any) -> list[tuple[Any, Json]]:
    return [({tuple(row["key"]): row for row in rows}, other) for rows, other in counts_in(windows, "rows")]


@pytest.mark.parametrize("where", FILTERS)
@pytest.mark.parametrize("more", [{}, {"top": 2}, {"top": 0, "step": "hour"}, {"campaign": "c2", "step": "total"}])
def test_a_filtered_view_has_only_matching_events(history: History, where: list[str], more: Json) -> None:
    query = history.range | {"advertiser": "a0", "view": "geo", "where": where} | more
    windows = ok(history.cluster.get("/v1/counts", query))["windows"]
    events = matching(history.events, [*where, "advertiser:a0", *(["campaign:c2"] if "campaign" in more else [])])
    assert rows_in(windows) == expected_rows(events, windows, more.get("top"))


@pytest.mark.parametrize("top", [None, 0])
def test_a_filtered_stream_has_only_matching_events(history: History, top: int | None) -> None:
    query = {"advertiser": "a0", "view": "geo", "where": FILTERS[1], "from": history.past["to"] - 20 * MINUTE}
    with closing(Stream(history.cluster, **query, **({} if top is None else {"top": top}))) as stream:
        stream.next()
        history.add(200, history.now - MINUTE, history.now)
        events, shown = matching(history.events, [*FILTERS[1], "advertiser:a0"]), stream.windows.values()
        stream.until(lambda _: rows_in(shown) == expected_rows(events, shown, top))


def test_the_commands_filter_a_view(history: History) -> None:
    flags = "a0", "--view", "geo", "--where", "country=FR", "--from", str(history.past["from"]), "--step", "total"
    for command in "counts", "export":
        text = history.cluster.cli(command, *flags).stdout
        assert "FR" in text and "DE" not in text


# Breakdowns


def expected_group(events: list[Json], by: list[str], listed: Any, counts_users: bool) -> Json:
    def reach(some: list[Json]) -> Json:
        return {"users": users_in(some)} if counts_users else {}

    groups = ranked(events, by)
    rows = [dict(zip(by, key, strict=True)) | tally(some) | reach(some) for key, some in groups if key in listed]
    other = tally([each for key, some in groups if key not in listed for each in some])
    return {"rows": rows, "other": other, **reach(events)}


@pytest.mark.parametrize(
    ("by", "more"),
    [
        ("country", {}),
        ("rule,type", {"top": 3}),
        ("field.clicks,field.rule,nobody_sends_this", {"where": ["rule:", "rule:block_servers", "field.device:tv"]}),
        ("id,time", {"top": 5, "where": ["advertiser:a1", "advertiser:a2", "user:"]}),
        ("advertiser", {"distinct": "user", "top": 4}),
        ("publisher", {"distinct": "user", "top": 0}),
        ("country,device", {"step": "hour", "tz": "Asia/Kathmandu", "top": 5, "distinct": "user"}),
        ("publisher", {"step": "minute", "where": ["type:conversion"]}),
        ("advertiser", {"step": "total", "top": 0, "where": ["country:nowhere"], "distinct": "user"}),
    ],
)
def test_a_breakdown_equals_a_recount(history: History, by: str, more: Json) -> None:
    answer = ok(history.cluster.get("/v1/breakdown", history.past | {"by": by} | more, timeout=120))
    past = [each for each in history.events if each["time"] < history.past["to"]]
    events, fields = matching(past, more.get("where", ())), by.split(",")
    listed = {key for key, _ in ranked(events, fields)[: more.get("top", 100)]}
    assert (answer.pop("kind"), answer.pop("epochs")) == ("exact", [2]) and answer.pop("as_of")
    if "step" not in more:
        assert answer == expected_group(events, fields, listed, "distinct" in more)
        return
    assert [*answer] == ["windows"] and len(answer["windows"]) in {"hour": (2, 3), "minute": (120,), "total": (1,)}[
        more["step"]
    ]
    for window in answer["windows"]:
        span = {"start": window["start"], "end": window["end"]}
        assert window == span | expected_group(within(events, window), fields, listed, "distinct" in more)


def test_the_command_breaks_down_over_time_and_leaves_no_users_on_disk(history: History) -> None:
    cluster, span = history.cluster, ("--from", str(history.past["from"]), "--to", str(history.past["to"]))
    flags = "--by", "kind,device", "--where", "country=DE", "--step", "total", "--distinct", "user", *span
    events = matching((each for each in history.events if each["time"] < history.past["to"]), ["country:DE"])
    rows = [*csv.DictReader(io.StringIO(cluster.cli("breakdown", *flags, "--format", "csv").stdout))]
    assert [row["rank"] for row in rows] == ["1", "2", "other", "all"] and rows[-1]["users"] == str(users_in(events))
    assert rows[0]["kind"] == "exact" and rows[0]["field.kind"] == "" and rows[0]["start"]
    table = cluster.cli("breakdown", *flags).stdout.splitlines()
    assert "users" in table[0] and str(users_in(events)) in table[-2].split()
    assert not [*cluster.dir.glob("n*/breakdowns/*")]


@pytest.mark.parametrize(
    ("path", "query", "cause"),
    [
        ("/v1/breakdown", {"by": "clicks"}, "write field.clicks"),
        ("/v1/breakdown", {"by": "country,field.country"}, "twice"),
        ("/v1/breakdown", {"by": "country,"}, "1 to 128 bytes"),
        ("/v1/breakdown", {"by": "a,b,c,d,e,f,g,h,i"}, "8 fields at most"),
        ("/v1/breakdown", {"by": "country", "where": "country=DE"}, "not FIELD:VALUE"),
        ("/v1/breakdown", {"by": "country", "distinct": "ip"}, "use user"),
        ("/v1/breakdown", {"by": "id", "top": 1000, "step": "minute", "days": 7}, "ask for top=109 or less"),
        ("/v1/counts", {"advertiser": "a0", "where": "country:DE"}, "give view too"),
        ("/v1/counts", {"advertiser": "a0", "view": "geo", "where": "publisher:p1"}, "filtered by 'publisher'"),
    ],
)
def test_a_bad_filter_or_field_is_refused_with_its_cause(history: History, path: str, query: Json, cause: str) -> None:
    span = {"from": history.past["to"] - query.get("days", 0) * 1440 * MINUTE} if "days" in query else {}
    asked = history.past | span | {name: value for name, value in query.items() if name != "days"}
    reply = history.cluster.get(path, asked, timeout=120)
    assert reply.status == 422 and cause in reply.json()["detail"], reply.body


def test_a_minute_that_has_overflowed_cannot_be_filtered(history: History) -> None:
    """It comes last, since the model doesn't have its events."""
    cluster, query = history.cluster, {"advertiser": "wide", "view": "geo", "where": "device:tv"}
    with closing(Stream(cluster, **query)) as stream:
        stream.next()
        for minute in history.now - MINUTE, history.past["from"]:
            save(cluster, [event(f"w{n}", "wide", time=minute, country=f"c{n}", device="tv") for n in range(10_001)])
            reply = cluster.get("/v1/counts", query | {"from": minute, "to": minute + MINUTE})
            assert reply.status == 409 and "over 10,000 keys" in reply.json()["detail"]
        assert stream.until(lambda message: "status" in message)["status"] == 409
    assert cluster.get("/v1/counts/stream", query | {"from": history.past["from"]}).status == 409
    after = {"from": history.past["from"] + MINUTE, "to": history.past["to"], "step": "total"}
    assert counts_in(ok(cluster.get("/v1/counts", query | after))["windows"], "rows") == [([], NOTHING)]
