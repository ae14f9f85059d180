"""Dated rates through the commands, the client and the API of one real cluster, and the files that hold them."""

from pathlib import Path

import msgspec
import pytest

from kestrel.cli.main import main
from kestrel.cli.ratesfile import Edit, Notation, read_edits
from kestrel.cli.ratesplan import make_plan
from kestrel.client import Access, AsyncClient, Client
from kestrel.errors import Conflict, Expired, Invalid
from kestrel.times import format_minute
from tests.cli.test_commands import DAY_MS, TODAY, as_json, fail, succeed
from tests.cluster import event
from tests.serving.reading import save

DAYS = [TODAY + n * DAY_MS for n in range(-6, 0)]
DATES = [format_minute(day // 60_000)[:10] for day in DAYS]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster("--partitions", "2")


@pytest.fixture
def client(cluster):
    with Client(Access.from_dir(cluster.dir)) as client:
        yield client


@pytest.fixture(autouse=True)
def scratch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def click_daily(cluster, advertiser, campaign="c1"):
    noons = [day + DAY_MS // 2 for day in DAYS]
    save(cluster, [event(f"k{n}", advertiser, campaign, type="click", time=at) for at in noons for n in range(10)])


def issue(cluster, advertiser, first, end, *more):
    return as_json(cluster, "invoice", "issue", advertiser, "--from", DATES[first], "--to", DATES[end], *more)


def test_a_price_change_reaches_the_past_only_by_its_date(cluster):
    click_daily(cluster, "acme")
    succeed(cluster, "invoice", "rates", "acme", "--currency", "USD", "--cpc", "0.40")
    shown = succeed(cluster, "invoice", "rates", "acme", "--cpc", "4.00").splitlines()
    assert [row.split()[-2] for row in shown[2:]] == ["0.40", "4.00"]
    assert as_json(cluster, "invoice", "rates", "acme")["cpc"] == "4.00"

    trial = issue(cluster, "acme", 0, 2, "--dry-run")
    assert as_json(cluster, "invoice", "list", "acme")["invoices"] == []
    first = issue(cluster, "acme", 0, 2)
    line = {"campaign": "c1", "impressions": 0, "clicks": 20, "amount": "8.00", "cpm": "0", "cpc": "0.40"}
    assert (first["lines"], trial["lines"], trial["dry_run"], "dry_run" in first) == ([line], [line], True, False)

    succeed(cluster, "invoice", "rates", "acme", "--cpc", "0.50", "--from", DATES[1])
    history = as_json(cluster, "invoice", "rates", "acme", "--history")["history"]
    assert [each["rates"]["cpc"] for each in history] == ["0.40", "0.50", "4.00"]
    assert [each["from"] for each in history[1:]] == [each["to"] for each in history[:-1]]
    second = issue(cluster, "acme", 2, 3)
    (adjustment,) = second["adjustments"]
    assert (adjustment["invoice"], adjustment["causes"], adjustment["amount"]) == (first["id"], ["rates"], "1.00")
    assert [(each["cpc"], each["amount"]) for each in adjustment["lines"]] == [("0.40", "4.00"), ("0.50", "5.00")]
    assert (second["total"], issue(cluster, "acme", 0, 2, "--dry-run")) == ("6.00", first)
    assert f"adjusts {first['id']} (rates)" in succeed(cluster, "invoice", "show", second["id"])
    for invoice in first, second:
        assert succeed(cluster, "invoice", "verify", invoice["id"]).startswith("OK")


def test_a_change_of_currency(cluster, client):
    click_daily(cluster, "mover")
    client.set_rates("mover", {"currency": "USD", "cpc": "1"})
    dollars = client.invoice("mover", (DAYS[0], DAYS[1]))
    with pytest.raises(Conflict, match=dollars["id"]):
        client.set_rates("mover", {"currency": "JPY"}, DAYS[0])
    with pytest.raises(Expired):
        client.set_rates("mover", {"currency": "USD"}, TODAY - 200 * DAY_MS)
    with pytest.raises(Invalid, match="whole minute"):
        client.set_rates("mover", {"currency": "USD"}, TODAY + 1)
    client.set_rates("mover", {"currency": "JPY", "cpc": "150"}, DAYS[2])
    assert [each["minor_unit"] for each in client.rate_history("mover")["history"]] == [2, 0]
    with pytest.raises(Conflict, match="from USD to JPY"):
        client.invoice("mover", (DAYS[1], DAYS[3]))

    save(cluster, [event("late", "mover", type="click", time=DAYS[0])])
    trial = client.invoice("mover", (DAYS[2], DAYS[3]), dry_run=True)
    assert len(as_json(cluster, "invoice", "list", "mover")["invoices"]) == 1
    yen = client.invoice("mover", (DAYS[2], DAYS[3]))
    assert (yen["total"], yen["adjustments"], yen["other_currencies"]) == ("1500", [], trial["other_currencies"])
    other = as_json(cluster, "invoice", "show", yen["other_currencies"][0]["id"])
    assert (other["currency"], other["total"], other["lines"]) == ("USD", "1.00", [])
    assert [(each["invoice"], each["causes"]) for each in other["adjustments"]] == [(dollars["id"], ["amendment"])]
    assert succeed(cluster, "invoice", "verify", other["id"]).startswith("OK")
    assert client.invoice("mover", (DAYS[1], DAYS[2]))["total"] == "10.00"


def test_one_file_sets_the_rates_of_many_advertisers_or_of_none(cluster, client):
    table = f"""Price list

Advertiser;From;Currency;TZ;Campaign;CPC;Notes
many1;{DATES[2]};;;;2;
many1;{DATES[0]};USD;Asia/Tokyo;;1;
many1;{DATES[0]};;;spring ;0.10;
many2;;EUR;;;3;by phone
"""
    Path("bad.csv").write_text(table + "many3;;EUR;;;$0.40;\n")
    assert "line 8: the cpc is" in fail(cluster.cli("invoice", "rates", "--file", "bad.csv"))
    assert cluster.get("/v1/advertisers/many1/rates").status == 404
    Path("prices.csv").write_text(table)
    assert "2 advertisers" in succeed(cluster, "invoice", "rates", "--file", "prices.csv")
    history = client.rate_history("many1")["history"]
    assert history[-1]["from"] == format_minute(DAYS[2] // 60_000 - 9 * 60)
    spring = {"spring": {"cpc": "0.10"}}
    assert history[-1]["rates"] == {"currency": "USD", "tz": "Asia/Tokyo", "cpm": "0", "cpc": "2", "campaigns": spring}
    succeed(cluster, "invoice", "rates", "--file", "prices.csv")
    assert client.rate_history("many1")["history"] == history

    Path("bad.csv").write_text("advertiser,currency,cpc\nMany1,USD,5\n")
    assert "looks like 'many1'" in fail(cluster.cli("invoice", "rates", "--file", "bad.csv"))

    Path("prices.toml").write_text(f'[many1]\ncurrency = "USD"\ncpm = 2.50\nfrom = {DATES[4]}\n')
    succeed(cluster, "invoice", "rates", "--file", "prices.toml")
    replaced = {"currency": "USD", "tz": "Asia/Tokyo", "cpm": "2.50", "cpc": "0", "campaigns": {}}
    assert as_json(cluster, "invoice", "rates", "many1") == replaced


def load(cluster, table, *more):
    Path("prices.csv").write_text(table)
    return cluster.cli("invoice", "rates", "--file", "prices.csv", *more)


def test_first_rates_apply_only_from_their_date(cluster):
    click_daily(cluster, "new")
    shown = cluster.cli("invoice", "rates", "new", "--currency", "USD", "--cpc", "1", "--from", DATES[1])
    assert "has no price" in shown.stderr
    first = issue(cluster, "new", 0, 2)
    assert [(line["clicks"], line.get("cpc"), line["amount"]) for line in first["lines"]] == [
        (10, None, "0.00"),
        (10, "1", "10.00"),
    ]
    succeed(cluster, "invoice", "evidence", first["id"], "-o", "records.csv")
    assert Path("records.csv").stat().st_mode & 0o777 == 0o600
    assert "ends at" in cluster.cli("invoice", "rates", "new", "--cpc", "2", "--from", DATES[0]).stderr
    second = issue(cluster, "new", 2, 3)
    assert [(each["amount"], each["causes"]) for each in second["adjustments"]] == [("20.00", ["rates"])]
    for invoice in first, second:
        assert succeed(cluster, "invoice", "verify", invoice["id"]).startswith("OK")


def test_first_rates_may_lie_in_the_future(cluster):
    click_daily(cluster, "soon")
    succeed(cluster, "invoice", "rates", "soon", "--currency", "EUR", "--cpc", "1", "--from", "2100-01-01")
    assert cluster.get("/v1/advertisers/soon/rates").status == 404
    assert issue(cluster, "soon", 0, 2)["total"] == "0.00"


def test_a_correction_outlasts_a_later_change_of_another_price(cluster):
    click_daily(cluster, "fixed")
    first = f"advertiser,from,currency,campaign,cpc\nfixed,{DATES[0]},USD,,0.40\nfixed,{DATES[2]},,launch,0.55\n"
    assert load(cluster, first + f"fixed,{DATES[4]},,,0.70\n").returncode == 0
    notes = load(cluster, f"advertiser,from,cpc\nfixed,{DATES[0]},0.30\n").stderr
    assert f"also holds after {DATES[2]}" in notes and f"ends at {DATES[4]}" in notes
    assert [(line["clicks"], line["cpc"]) for line in issue(cluster, "fixed", 0, 5)["lines"]] == [
        (40, "0.30"),
        (10, "0.70"),
    ]
    dated = {"currency": "USD", "cpc": "9", "from": DAYS[1]}
    assert cluster.request("PUT", "/v1/advertisers/fixed/rates", dated).json()["until"].startswith(DATES[2])


def test_a_campaign_that_looks_like_a_priced_or_an_active_one_is_refused(cluster):
    click_daily(cluster, "twins", "spring")
    assert load(cluster, "advertiser,currency,campaign,cpc\ntwins,USD,,1\ntwins,,launch,2\n").returncode == 0
    assert "looks like 'launch'" in load(cluster, "advertiser,campaign,cpc\ntwins,Launch,3\n").stderr
    for unseen in "launch\u200b", "laun\xadch", "laun\0ch":
        assert "looks like 'launch'" in load(cluster, f"advertiser,campaign,cpc\ntwins,{unseen},3\n").stderr
    assert "looks like 'spring'" in fail(cluster.cli("invoice", "rates", "twins", "--campaign", "Spring", "--cpc", "3"))
    assert "looks like 'twins'" in fail(cluster.cli("invoice", "rates", "Twins", "--currency", "USD", "--cpc", "3"))
    assert list(as_json(cluster, "invoice", "rates", "twins")["campaigns"]) == ["launch"]
    assert load(cluster, "advertiser,campaign,cpc\ntwins,Launch,3\n", "--verbatim").returncode == 0
    assert load(cluster, "advertiser,campaign,cpc\ntwins,launch,4\n").returncode == 0
    assert load(cluster, "advertiser,campaign,cpc\ntwins,launch\0,5\n").returncode == 0  # Cleaned, as by an import.
    assert as_json(cluster, "invoice", "rates", "twins")["campaigns"].keys() == {"launch", "Launch"}


def test_a_file_that_one_advertiser_refuses_sets_nobody(cluster, client):
    click_daily(cluster, "billed")
    for name in "sound", "billed":
        client.set_rates(name, {"currency": "USD", "cpc": "0.40"})
    client.invoice("billed", (DAYS[0], DAYS[1]))
    for row, cause in (f"{DATES[0]},EUR,0.50", "bills"), ("2001-01-01,USD,0.50", "expired"):
        done = load(cluster, f"advertiser,from,currency,cpc\nsound,{DATES[0]},USD,0.99\nbilled,{row}\n")
        assert done.returncode == 1 and cause in done.stderr
        assert [each["rates"]["cpc"] for each in client.rate_history("sound")["history"]] == ["0.40"]


def test_a_command_that_another_overtakes_keeps_both_prices(cluster, client, monkeypatch):
    client.set_rates("raced", {"currency": "USD", "cpc": "0.10"})
    read_history = AsyncClient.rate_history

    async def overtaken(self, advertiser):
        monkeypatch.setattr(AsyncClient, "rate_history", read_history)
        answer = await read_history(self, advertiser)
        succeed(cluster, "invoice", "rates", "raced", "--campaign", "video", "--cpc", "0.70", "--tz", "Asia/Tokyo")
        return answer

    monkeypatch.setattr(AsyncClient, "rate_history", overtaken)
    words = ["--campaign", "search", "--cpc", "0.55", "--from", DATES[1], "--dir", str(cluster.dir)]
    assert main(["invoice", "rates", "raced", *words]) == 0
    history = client.rate_history("raced")["history"]
    assert history[1]["from"] == format_minute(DAYS[1] // 60_000 - 9 * 60)
    assert history[-1]["rates"]["campaigns"] == {"video": {"cpc": "0.70"}, "search": {"cpc": "0.55"}}


def test_finance_may_edit_rates(cluster):
    with Client(cluster.gateways, cluster.token("finance")) as finance:
        finance.call("PATCH", "/v1/advertisers/own/rates", {"edits": [{"currency": "USD", "cpc": "1"}]})
        assert finance.call("GET", "/v1/advertisers/own/rates")["cpc"] == "1"


def test_a_flag_cannot_give_the_prices_of_a_file_another_currency():
    with pytest.raises(Invalid, match="its prices are in USD"):
        Edit("a", None, {"currency": "USD", "cpc": "1"}, True, "the file", {"currency": "JPY"}).checked()


def read(name, text, advertiser=None, verbatim=False, **notation):
    Path(name).write_text(text, "utf-8")
    return msgspec.to_builtins(make_plan(read_edits(name, advertiser, verbatim, Notation(**notation)), None).edits)


def test_a_table_takes_the_amounts_and_dates_that_events_do():
    def edit(row, **notation):
        (found,) = read(
            "a.csv", f"advertiser;currency;tz;from;cpm;cpc;daily_budget\na;EUR;Asia/Tokyo;{row}\n", **notation
        )
        return found["from"], found["cpm"], found["cpc"], found["budgets"]["day"]

    meant = "2027-01-31T15:00:00Z", "1.125", "0.40", "5000"
    assert edit("2027-02-01;1.125;0.40;5000") == edit("1 Feb 2027;1,125;0,40;5 000") == meant
    assert edit("2027-02-01;1.125;0.40;5,000") == edit("2027-02-01;1,125;0,40;5.000") == meant
    assert edit("01.02.2027;1,125;0,40;5.000", decimal="comma", time_format="%d.%m.%Y") == meant
    assert edit("2027/1/31 15:00 UTC;1.125;0.40;5,000", decimal="point") == meant
    assert edit("2027-02-01;1.125;0.40;5.000", decimal="point")[3] == "5.00"
    (two,) = read("a.csv", "advertiser,currency,cpm,cpc\na,JPY,2,50\n", decimal="point")
    assert (two["cpm"], two["cpc"]) == ("2", "50")


def test_two_cells_are_two_amounts_if_the_flag_says_so_or_the_row_reads_no_other_way(tmp_path):
    path, meant = str(tmp_path / "a.csv"), {"day": "12", "total": "500"}
    for text, notation in [
        ("advertiser,currency,daily_budget,total_budget\na,USD,12,500\n", {"decimal": "point"}),
        ("advertiser,daily_budget,total_budget,currency\na,12,500,USD\n", {}),
        ('advertiser,currency,daily_budget,total_budget\na,USD,"12","500"\n', {}),
    ]:
        assert read(path, text, **notation)[0]["budgets"] == meant


def test_no_budget_or_credit_is_taken_for_a_thousandth(cluster, client):
    succeed(cluster, "invoice", "rates", "grouped", "--currency=EUR", "--cpc=0,40")
    for words in ["rates", "grouped", "--daily-budget=5.000"], ["credit", "grouped", "5.000", "--id=t"]:
        assert "may be 5000 or 5.0000; pass --decimal" in fail(cluster.cli("invoice", *words))
        assert "5000" in succeed(cluster, "invoice", *words, "--decimal=comma")
    with pytest.raises(Invalid, match="if its point groups thousands, write 5000"):
        client.call("PATCH", "/v1/advertisers/grouped/rates", {"edits": [{"budgets": {"day": "5.000"}}]})
    with pytest.raises(Invalid, match="if its point groups thousands, write -5000"):
        client.call("POST", "/v1/advertisers/grouped/credits", {"id": "u", "amount": "-5.000"})


def test_an_export_refuses_an_unknown_advertiser_and_writes_a_repeated_one_once(cluster):
    click_daily(cluster, "exported")
    words = "--from", DATES[0], "--to", DATES[1], "--step=day"
    assert "no advertiser named 'Exported'" in fail(cluster.cli("export", "Exported", *words))
    assert len(succeed(cluster, "export", "exported", "exported", *words).splitlines()) == 2


def test_a_name_from_an_export_loses_the_apostrophe_that_guards_it(cluster):
    text = "advertiser,currency,campaign,cpc\na,USD,'-20% sale,1\na,,'80s,2\n"
    assert list(read("a.csv", text)[0]["campaigns"]) == ["-20% sale", "'80s"]
    assert list(read("a.csv", text, verbatim=True)[0]["campaigns"]) == ["'-20% sale", "'80s"]
    click_daily(cluster, "guarded", "=sale")
    words = "--currency", "USD", "--campaign", "'=sale", "--cpc", "1"
    assert "looks like '=sale'" in fail(cluster.cli("invoice", "rates", "guarded", *words))


@pytest.mark.parametrize("title", ["Prices 2027,,", "Prices, January 2027", "Exported,2027-01-01,", 'The "new" list'])
def test_a_title_is_not_taken_for_a_row(title):
    table = "advertiser,currency,cpc,notes\na,USD,1,\n"
    assert read("a.csv", f"{title}\n{table}") == read("a.csv", table)


def test_numbers_are_read_exactly_and_names_are_cleaned():
    text = '{"currency": "USD", "cpm": 0.1, "cpc": 1, "campaigns": {"cafe\\u0301 ": {"cpc": 1234567890.123456789012}}}'
    (rates,) = read("a.json", text, "a")
    assert (rates["cpm"], rates["cpc"]) == ("0.1", "1")
    assert rates["campaigns"] == {"caf\xe9": {"cpc": "1234567890.123456789012"}}
    assert list(read("a.json", text, "a", verbatim=True)[0]["campaigns"]) == ["cafe\u0301 "]


@pytest.mark.parametrize(
    ("name", "text", "cause"),
    [
        ("a.csv", "advertiser,currency,cpc\n", "no rates"),
        ("a.csv", "a,USD,1\n", "no header"),
        ("a.csv", "advertiser;cpc;daily_budget\na;0.40;5.000\n", "line 2: the daily_budget '5.000' is ambiguous"),
        ("a.csv", "advertiser;cpm;cpc\na;1.500;0,40\n", "the cpm '1.500' is ambiguous"),
        ("a.csv", "advertiser,daily_budget,total_budget\na,10,000\n", "line 2: a comma splits 10,000"),
        ("a.csv", "advertiser,daily_budget,total_budget\na,1,500\n", "1,500 may be one daily_budget"),
        ("a.csv", "advertiser,cpc,daily_budget,total_budget\na,0.40,12,500\n", "12,500 may be one daily_budget"),
        ("a.csv", "advertiser,daily_budget,total_budget,cpc\na,120,500.50,none\n", "120,500.50 may be one daily"),
        ("a.csv", "advertiser,currency,cpm,cpc\na,EUR,2,50\n", "2,50 may be one cpm"),
        ("a.csv", "advertiser,currency,cpc,note\na,EUR,0,4\n", "0,4 may be one cpc"),
        ("a.csv", "advertiser,currency,cpc,from\na,EUR,1,01/02/2027\n", "line 2: from: .* is ambiguous"),
        ("a.csv", "advertiser,currency,cpc,from\na,EUR,1,2027-02-01 14-10\n", "minutes or in an offset"),
        ("a.csv", 'advertiser,currency,campaign,cpc\na,USD,"4,711",1\n', "spreadsheet"),
        ("a.csv", "advertiser,currency,cppc\na,USD,1\n", "cppc"),
        ("a.csv", "advertiser,currency,cpc\na,USD,0,40\n", "line 2 has a cell without a column"),
        ("a.csv", "advertiser,currency,cpc\na,USD,1\na,USD,2\n", "line 3 has cpc '2'"),
        ("a.csv", "advertiser,currency,cpc\n,USD,1\n", "no advertiser"),
        ("a.csv", "advertiser,currency,cpc\n1.00002E+19,USD,1\n", "spreadsheet"),
        ("a.csv", "advertiser,currency,cpc\nacme,USD,1\nACME,USD,2\n", "looks like"),
        ("a.csv", "advertiser,currency,campaign,cpc\na,USD,x,1\na,USD,x.,2\n", "looks like"),
        ("a.csv", "advertiser,currency,cpm,cpc\na,USD,,1\n", "line 2: cpm is empty"),
        ("a.csv", "advertiser,currency,cpc,cpm\na,USD,1,\n", "line 2: cpm is empty"),
        ("a.csv", "advertiser,currency,cpc,cpm\na,USD,1\n", "line 2 has 3 cells for 4 columns"),
        ("a.csv", "advertiser,currency,campaign,cpm,cpc\na,USD,,1,1\na,USD,2.75,0.40\n", "line 3 has 4 cells"),
        ("a.csv", "advertiser,currency,cpc,campaign\na,USD,1\n", "line 2 has 3 cells"),
        ("a.csv", "advertiser,campaign,cpm,cpc,notes\na,2.75,0.40,\n", "line 2 has 4 cells"),
        ("a.csv", "Prices\nacme,USD,1\nadvertiser,currency,cpc\nb,USD,1\n", "line 2 is a row above the header"),
        ("a.csv", "acme;;x;0.5\nadvertiser;currency;campaign;cpc\nb;USD;;1\n", "line 1 is a row above the header"),
        ("a.json", '{"a": {"currency": "USD", "cpm": " "}}', "write a price"),
        ("a.csv", "advertiser,currency,campaign,cpc\na,USD,,1\na,,x,$2\n", "line 3: the cpc is"),
        ("a.csv", "advertiser,cpc\na,1\n", "needs a currency"),
        ("a.json", '{"currency": "USD"}', "name the advertiser"),
        ("a.json", '{"a": {"currency": "USD", "campaigns": {"x": {}, "x ": {}}}}', "two spellings"),
        ("a.json", '{"a": {"currency": "USD", "campaigns": ["x"]}}', "campaigns"),
        ("a.json", '{"a": {"currency": "USD", "cpc": true}}', "cpc"),
        ("a.toml", '[a]\ncurrency = "USD"\ncpc = nan', "write a price"),
        ("a.toml", "# nothing", "no rates"),
    ],
)
def test_a_doubtful_file_is_refused_with_its_cause(name, text, cause):
    with pytest.raises(Invalid, match=cause):
        read(name, text)
