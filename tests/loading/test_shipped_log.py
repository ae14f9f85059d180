"""`kestrel send` of a rotated log does not count shipped pixels again."""

import json
from urllib.parse import quote
from uuid import uuid4

import pytest

from kestrel.cli.main import main
from kestrel.client.transport import Transport
from kestrel.errors import Unconfirmed
from kestrel.names import clean_name
from tests.cluster import event, wait_until
from tests.serving.reading import ok, save, this_minute


def test_sending_a_shipped_log_counts_nothing_twice(start_cluster, tmp_path):
    cluster, log = start_cluster("--partitions", "1"), tmp_path / "kestrel.ndjson.1"
    events = [event(f"e{n}", "Acme\u00a0Ltd") for n in range(10)]
    save(cluster, events[:5])
    log.write_text("".join(json.dumps(each) + "\n" for each in events))
    result = cluster.cli("send", log)
    assert result.returncode != 0 and "--verbatim" in result.stderr, result.stderr
    assert cluster.cli("send", "--verbatim", log).returncode == 0
    names = [each["advertiser"] for each in ok(cluster.get("/v1/advertisers"))["advertisers"]]
    assert names == ["Acme\u00a0Ltd"]


@pytest.mark.parametrize("name", ["Acme\u00a0Ltd", " acme", "Cafe\u0301"])
def test_an_ingest_token_cleans_only_names_that_were_not_shipped(shared_cluster, tmp_path, monkeypatch, capsys, name):
    log, token = tmp_path / "kestrel.ndjson.1", shared_cluster.token("ingest")
    monkeypatch.setenv("KESTREL_URL", shared_cluster.gateways[0])
    monkeypatch.setenv("KESTREL_TOKEN", token)
    log.write_text(json.dumps(shipped := event("e1", name)) + "\n")
    assert main(["send", str(log)]) == 0
    save(shared_cluster, [shipped])
    assert main(["send", str(log)]) != 0 and "--verbatim" in capsys.readouterr().err
    assert shared_cluster.get("/v1/uncleaned-name", {"advertiser": "acme"}, token=token).status == 422


def test_a_cleaned_name_needs_no_list_of_all_advertisers(start_cluster, tmp_path, monkeypatch):
    def call(transport, request, *more, real=Transport.call):
        assert request.path != "/v1/advertisers", "that waits for every partition"
        return real(transport, request, *more)

    monkeypatch.setattr(Transport, "call", call)
    cluster, log = start_cluster("--partitions", "1"), tmp_path / "events.ndjson"
    log.write_text(json.dumps(event("e", "a1 ")) + "\n")
    assert main(["send", str(log), "--dir", str(cluster.dir)]) == 0


@pytest.mark.parametrize("kind", ["admin", "ingest"])
def test_a_shipped_event_with_a_padded_id_counts_once(shared_cluster, tmp_path, monkeypatch, capsys, kind):
    monkeypatch.setenv("KESTREL_URL", shared_cluster.gateways[0])
    monkeypatch.setenv("KESTREL_TOKEN", shared_cluster.token(kind))
    log, name, minute = tmp_path / "kestrel.ndjson.1", uuid4().hex, this_minute()
    events = [event(each, name, time=minute) for each in (" e1", "e2\u00a0", "e3", " e4\t", "e5")]
    save(shared_cluster, events[:3])
    log.write_text("".join(json.dumps(each) + "\n" for each in events))
    if kind == "ingest":
        assert main(["send", str(log)]) != 0 and "--verbatim" in capsys.readouterr().err
    for _ in range(2):
        assert main(["send", str(log), *["--verbatim"] * (kind == "ingest")]) == 0
    lines = shared_cluster.get("/v1/log", {"advertiser": name, "from": minute, "to": minute + 60_000}).body.splitlines()
    counted = [each["event"]["id"] for each in map(json.loads, lines) if each["verdict"] != "duplicate"]
    assert counted == [" e1", "e2\u00a0", "e3", " e4\t" if kind == "ingest" else "e4", "e5"]


def test_a_padded_id_with_an_impossible_time_is_only_rejected(shared_cluster, tmp_path):
    log, rejects = tmp_path / "events.ndjson", tmp_path / "rejects"
    log.write_text("".join(json.dumps(event(" e1", time=time)) + "\n" for time in (1_100_000_000_000, 9 * 10**12)))
    assert main(["send", str(log), "--rejects", str(rejects), "--dir", str(shared_cluster.dir)]) == 1
    assert len(rejects.read_text().splitlines()) == 2


@pytest.mark.parametrize(("between", "too_old"), [(0, 0), (1, 0), (0, 1)])
def test_padded_ids_of_many_minutes_take_few_requests(shared_cluster, tmp_path, monkeypatch, between, too_old):
    def lines(transport, request, *rest, real=Transport.lines):
        asked.append(request)
        return real(transport, request, *rest)

    log, name, start, asked = tmp_path / "events.ndjson", uuid4().hex, this_minute() - 130 * 60_000, []
    events = [event(f"e{n} ", name, time=start + n * 120_000) for n in range(64)]
    save(shared_cluster, events[::3] + [event(f"other{n}", name, time=start + 60_000) for n in range(7000 * between)])
    old = [event("old ", name, time=1_100_000_000_000)] * too_old
    log.write_text("".join(json.dumps(each) + "\n" for each in events + old))
    monkeypatch.setattr(Transport, "lines", lines)
    assert main(["send", str(log), "--rejects", str(tmp_path / "rejects"), "--dir", str(shared_cluster.dir)]) == too_old
    assert len(asked) == 1
    span = {"advertiser": name, "from": start, "to": this_minute()}
    ids = {json.loads(line)["event"]["id"] for line in shared_cluster.get("/v1/log", span).body.splitlines()}
    assert {each for each in ids if each[0] == "e"} == {f"e{n}" + " " * (n % 3 == 0) for n in range(64)}


def test_padded_ids_of_many_advertisers_take_one_request(shared_cluster, tmp_path, monkeypatch):
    def lines(transport, request, *rest, real=Transport.lines):
        asked.append(request)
        return real(transport, request, *rest)

    log, name, minute, asked = tmp_path / "events.ndjson", uuid4().hex, this_minute(), []
    events = [event("e ", f"{name}-{number}", time=minute) for number in range(100)]
    save(shared_cluster, events[::3])
    log.write_text("".join(json.dumps(each) + "\n" for each in events))
    monkeypatch.setattr(Transport, "lines", lines)
    assert main(["send", str(log), "--dir", str(shared_cluster.dir)]) == 0
    assert len(asked) == 1
    for number, each in enumerate(events):
        span = {"advertiser": each["advertiser"], "from": minute, "to": minute + 60_000}
        ids = [json.loads(line)["event"]["id"] for line in shared_cluster.get("/v1/log", span).body.splitlines()]
        assert ids == (["e"] if number % 3 else ["e ", "e "])


@pytest.mark.parametrize(("apart", "is_duplicate"), [(-5, True), (1, True), (5, True), (6, False)])
def test_a_padded_retry_in_another_minute_keeps_its_id(shared_cluster, tmp_path, apart, is_duplicate):
    log, name, minute = tmp_path / "events.ndjson", uuid4().hex, this_minute() - 7 * 60_000
    save(shared_cluster, [event("e ", name, time=minute + 59_999)])
    log.write_text(json.dumps(event("e ", name, time=(time := minute + apart * 60_000))) + "\n")
    assert main(["send", str(log), "--dir", str(shared_cluster.dir)]) == 0
    record = shared_cluster.get("/v1/log", {"advertiser": name, "from": time, "to": time + 60_000}).json()
    assert (record["event"]["id"], record["verdict"]) == (("e ", "duplicate") if is_duplicate else ("e", "valid"))


@pytest.mark.parametrize("known_by", ["live counts", "exact counts", "rates", "nothing"])
def test_an_ingest_token_gives_a_campaign_no_twin(shared_cluster, tmp_path, monkeypatch, capsys, known_by):
    monkeypatch.setenv("KESTREL_URL", shared_cluster.gateways[0])
    monkeypatch.setenv("KESTREL_TOKEN", shared_cluster.token("ingest"))
    name, minute = uuid4().hex, this_minute() - 5 * 3_600_000 * (known_by == "exact counts")
    campaign = "spring " if known_by.endswith("counts") else "spring"
    save(shared_cluster, [event("e", name, campaign, time=minute), event("e", f"{name}2", "spring ", time=minute)])
    if known_by == "rates":
        rates = {"currency": "USD", "cpm": "1", "campaigns": {"spring ": {"cpm": "5"}}}
        ok(shared_cluster.request("PUT", f"/v1/advertisers/{name}/rates", rates))
    if known_by == "exact counts":
        span = {"advertiser": name, "from": minute, "to": minute + 60_000}
        wait_until(lambda: any(each["campaigns"] for each in ok(shared_cluster.get("/v1/counts", span))["windows"]))
    campaigns = [*(f"c{n} " for n in range(20)), "spring ", "long" + " " * 100]
    lines = [json.dumps(event(f"e{n}", name, each)) + "\n" for n, each in enumerate(campaigns)]
    (log := tmp_path / "events.ndjson").write_text("".join(lines))
    status = main(["send", str(log)])
    is_refused = known_by != "nothing"
    assert (status, "knows the campaign 'spring '" in capsys.readouterr().err) == (is_refused, is_refused)


@pytest.mark.parametrize("campaigns", ['["spring"]', '["a ", "spring"]', "[]", "a ", "[1]", json.dumps(["a "] * 9)])
def test_an_ingest_token_may_ask_only_of_a_few_odd_campaigns(shared_cluster, campaigns):
    query = {"advertiser": "acme", "campaigns": campaigns}
    assert shared_cluster.get("/v1/uncleaned-name", query, token=shared_cluster.token("ingest")).status == 422


@pytest.mark.parametrize("form", ["ndjson", "csv", "set"])
@pytest.mark.parametrize("known_by", ["counts", "rates", "nothing"])
@pytest.mark.parametrize("field", ["advertiser", "campaign"])
def test_a_name_with_counts_or_rates_as_written_is_not_cleaned(shared_cluster, tmp_path, capsys, field, known_by, form):
    row = event("e1", uuid4().hex, time=this_minute())
    row[field] += "e\u0301"
    rates = {"currency": "USD", "cpm": "1", "campaigns": {row["campaign"]: {"cpm": "5"}}}
    if known_by == "rates":
        ok(shared_cluster.request("PUT", f"/v1/advertisers/{quote(row['advertiser'])}/rates", rates))
    other = {} if known_by == "counts" else {field: clean_name(row[field])}
    save(shared_cluster, [{**row, "id": "e0", **other}])
    flags = ["--set", f"{field}={row.pop(field)}"] if form == "set" else []
    table = f"{','.join(row)}\n{','.join(map(str, row.values()))}\n"
    (log := tmp_path / "log").write_text(table if form == "csv" else json.dumps(row) + "\n")
    status = main(["send", str(log), *flags, "--dir", str(shared_cluster.dir)])
    assert (status, f"knows the {field}" in capsys.readouterr().err) == (
        (0, False) if known_by == "nothing" else (1, True)
    )


def test_a_search_that_breaks_off_is_repeated_until_the_timeout(shared_cluster, tmp_path, monkeypatch):
    async def lines(transport, request, *rest, real=Transport.lines):
        async for line in real(transport, request, *rest):
            yield line
        if breaks:
            raise breaks.pop()

    log, breaks = tmp_path / "events.ndjson", [Unconfirmed("the gateway stopped answering")] * 2
    log.write_text(json.dumps(event("e ", uuid4().hex)) + "\n")
    monkeypatch.setattr(Transport, "lines", lines)
    assert main(["send", str(log), "--dir", str(shared_cluster.dir)]) == 0 and not breaks
    breaks += [Unconfirmed("the gateway stopped answering")] * 1000
    assert main(["send", str(log), "--timeout", "1s", "--dir", str(shared_cluster.dir)]) == 1
