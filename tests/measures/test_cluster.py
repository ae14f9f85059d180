"""A user adds types, sums, views and prices to a running cluster, and finds them in every interface."""

import csv
import io
import json
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from fractions import Fraction
from pathlib import Path
from random import Random

import pyarrow.parquet as pq
import pytest

from kestrel.client import Client
from kestrel.counting.epoch import Epoch, FineSum, Rules
from kestrel.errors import Conflict
from kestrel.times import format_minute, parse_minute
from tests.cluster import Cluster, event, wait_until
from tests.measures.model import Event, Json, Model, as_lines, counts_of, decimal, draw

FLAGS = "--partitions", "1", "--lateness", "1s", "--ahead", "1s"
FIELDS = {"impression": "price", "conversion": "revenue"}
SUMS = {kind: FineSum(field) for kind, field in FIELDS.items()}
VIEWS = {"geo": ("country", "device")}
RATES = {"cpc": "0.4", "prices": {"conversion": {"each": "5", "of_sum": "0.1"}, "impression": {"of_sum": "0.001"}}}


class User:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.client, self.random = cluster, Client(cluster.gateways, cluster.admin_token), Random(1)
        self.start = self.now - 30
        self.span = "--from", format_minute(self.start), "--to", format_minute(self.start + 6)
        self.log: list[Event] = []
        self.epoch_of: Callable[[int], Epoch] = lambda _: Epoch(1)

    @property
    def now(self) -> int:
        return int(time.time() // 60)

    @property
    def model(self) -> Model:
        return Model(self.log, self.epoch_of, 5)

    def run(self, *arguments: str) -> str:
        done = self.cluster.cli(*arguments)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def send(self, minutes: list[int], node: int = 0) -> None:
        events = [draw(self.random, self.random.choice(minutes)) for _ in range(100)]
        events = [each | {"time": min(each["time"], int(time.time() * 1000))} for each in events]
        headers = {"Content-Type": "application/x-ndjson"}

        def send_the_rest() -> bool:
            outcome = self.cluster.post("/v1/events", as_lines(events), node=node, headers=headers).json()
            assert not outcome["rejected"]
            again = {*outcome["refused"], *outcome["unconfirmed"]}
            self.log += [each for at, each in enumerate(events) if at not in again]
            events[:] = [events[at] for at in sorted(again)]
            return not events

        wait_until(send_the_rest, "the events to be taken")

    def order(self, **body: object) -> int:
        reply = self.cluster.post("/v1/epochs", body)
        assert reply.status == 202, reply.body
        path = f"/v1/epochs/{reply.json()['epoch']}"
        wait_until(lambda: self.cluster.get(path).json()["state"] == "active", "the epoch", 150)
        return reply.json()["epoch"]

    def agrees(self, windows: list[Json], view: str = "") -> bool:
        model, spans = self.model, [(parse_minute(each["start"]), parse_minute(each["end"])) for each in windows]
        return [*map(counts_of, windows)] == [model.window("a", *span, view) for span in spans]

    def check(self, view: str = "", start: int = 0) -> None:
        span = (start or self.start) * 60_000, (self.now + 1) * 60_000

        def agrees(step: str) -> bool:
            return self.agrees(self.client.counts("a", *span, step=step, view=view or None)["windows"], view)

        wait_until(lambda: agrees("minute"), "the late events")
        assert agrees("total")


@pytest.fixture(scope="module", params=["plain", "spread"])
def user(request: pytest.FixtureRequest, start_shared_cluster: Callable[..., Cluster]) -> Iterator[User]:
    """Its history had no sums or views, until a replay gave them to all but its first two minutes."""
    user = User(start_shared_cluster(*FLAGS))
    assert user.cluster.send([event("early", type="conversion")]).status == 422
    assert "video_view" in user.run("cluster", "set", "--add-type", "conversion", "--add-type", "video_view")
    if request.param == "spread":
        user.run("cluster", "spread", "a", "--over", "3")
    for node in range(3):
        user.send([*range(user.start, user.start + 6), user.now], node)
    user.check()
    flags = "--sum", "impression=price", "--sum", "conversion=revenue", "--view", "geo=country,device"
    user.run("measure", *flags, "--from", format_minute(user.start + 2), "--yes")
    user.epoch_of = lambda minute: Epoch(2, sums=SUMS, views=VIEWS) if minute >= user.start + 2 else Epoch(1)
    with user.client:
        yield user


@pytest.mark.parametrize(
    ("path", "body", "cause"),
    [
        ("settings", {"add_types": ["Video"]}, "can't name a type"),
        ("settings", {"add_types": [f"t{number}" for number in range(13)]}, "may add 14 types"),
        ("epochs", {"sums": {"convresion": "price"}}, "--add-type"),
        ("epochs", {"sums": {"click": ""}}, "1 to 128 bytes"),
        ("epochs", {"sums": {"click": "user"}}, "holds no amount"),
        ("epochs", {"sums": {"click": "price,payout"}, "new_fields": True}, "only one field"),
        ("epochs", {"edit_sums": {"impression": "bid.price"}}, "The nearest that they have is 'price'"),
        ("epochs", {"edit_sums": {"click": "Price"}}, "The nearest that they have is 'price'"),
        ("epochs", {"edit_sums": {"video_view": "revenu"}}, "The nearest that they have is 'revenue'"),
        ("epochs", {"views": {"who": ["ip"]}}, "can't count by ip"),
        ("epochs", {"views": {"who": ["userAgent"]}}, "can't count by userAgent"),
        ("epochs", {"views": {"a/b": ["x"]}}, "can't name a view"),
        ("epochs", {"views": {"v": [*"abcd"]}}, "1 to 3"),
        ("epochs", {"views": {"v": ["a", "a"]}}, "twice"),
        ("epochs", {"views": {f"v{number}": ["a"] for number in range(9)}}, "may have 8 views"),
        ("epochs", {"views": {}, "undo": 2}, "does not go with"),
        ("advertisers/z/rates", {"currency": "USD", "prices": {"convresion": {"each": "1"}}}, "has only"),
        ("advertisers/z/rates", {"currency": "USD", "prices": {"click": {"each": "-1"}}}, "click.each"),
    ],
)
def test_a_bad_declaration_is_refused_with_its_cause(user: User, path: str, body: Json, cause: str) -> None:
    reply = user.cluster.request("PUT" if "rates" in path else "POST", f"/v1/{path}", body)
    assert (reply.status, cause in reply.json()["detail"]) == (422, True), reply.body


def test_counts_and_streams(user: User) -> None:
    user.check()
    user.check("geo", user.start + 2)
    with pytest.raises(Conflict, match=f"It can be read from {format_minute(user.start + 2)} on"):
        user.check("geo")
    with pytest.raises(Conflict, match="No minute has it, though some have geo;"):
        user.check("gep")
    listed = {"name": "geo", "fields": [*VIEWS["geo"]], "from": format_minute(user.start + 2), "to": None}
    assert user.cluster.get("/v1/views", token=user.cluster.token("advertiser", "a")).json() == {"views": [listed]}
    for view in "", "geo":
        windows, rounds = {}, 0
        with closing(user.client.reader("a").stream((user.start + 2) * 60_000, view=view or None)) as stream:
            for _, message in zip(range(100), stream, strict=False):
                windows |= {window["start"]: window for window in message["windows"]}
                if user.agrees([*windows.values()], view):
                    if (rounds := rounds + 1) == 3:
                        break
                    user.send([user.start + 3, user.now])
        assert rounds == 3


def test_the_feed_exports_and_audits(user: User, tmp_path: Path) -> None:
    assert user.agrees([each for each in user.client.changes()["windows"] if each["advertiser"] == "a"][:6])
    expected = user.model.tally(
        user.model.select(user.start + 2, user.start + 6, advertiser="a"), user.start + 2, user.start + 3
    )
    span = "--from", format_minute(user.start + 2), *user.span[2:]
    for view in (), ("--view", "geo"):
        user.run("export", "a", *span, *view, "-o", str(tmp_path / "counts.parquet"))
        total = sum(filter(None, pq.read_table(tmp_path / "counts.parquet")["conversion_sum"].to_pylist()))
        assert (total := decimal(Fraction(total))) == expected["types"]["conversion"]["sum"]
        assert total in user.run("counts", "a", *span, *view, "--top", "1").splitlines()[-2]
    rows = csv.DictReader(io.StringIO(user.run("export", "--changes", "--state", str(tmp_path / "state"))))
    assert {"impression_sum", "video_view_count"} <= {*rows.fieldnames}
    assert user.run("audit", *user.span).startswith("OK")


def test_an_invoice_bills_sums_once_their_missing_values_are_accepted(user: User, tmp_path: Path) -> None:
    flags = "--each", "conversion=5", "--of-sum", "impression=0.001", "--currency", "USD"
    user.run("invoice", "rates", "a", *flags)
    user.run("invoice", "rates", "a", "--cpc", "0.4", "--of-sum", "conversion=0.1", "--from", format_minute(user.start))
    refused = user.cluster.cli("invoice", "issue", "a", *user.span)
    assert refused.returncode
    assert "--accept-missing" in refused.stderr
    invoice, model = json.loads(user.run("invoice", "issue", "a", *user.span, "--accept-missing", "--json")), user.model
    assert len(invoice["lines"]) == 3
    for line in invoice["lines"]:
        verdicts = model.select(user.start, user.start + 6, advertiser="a", campaign=line["campaign"])
        assert line["amount"] == decimal(
            sum((model.cost(each, RATES) for each, valid in verdicts if valid), Fraction()), 2
        )
    assert "conversion at 5 each + 0.1 of the sum" in user.run("invoice", "show", invoice["id"])
    assert user.cluster.post(f"/v1/invoices/{invoice['id']}/verify").json()["ok"]
    user.run("invoice", "evidence", invoice["id"], "-o", str(tmp_path / "evidence.csv"))

    def adjustments(**more: str) -> list[Json]:
        late = event(f"late{len(user.log)}", "a", "c", type="conversion", time=(user.start + 4) * 60_000) | more
        user.log.append(late)
        user.cluster.post("/v1/events", as_lines([late]), headers={"Content-Type": "application/x-ndjson"})
        user.check()
        return user.client.invoice("a", (user.span[3], format_minute(user.start + 7)), dry_run=True)["adjustments"]

    (adjustment,) = adjustments(revenue="20")
    assert (adjustment["amount"], adjustment["types"]) == (
        "7.00",
        {"conversion": {"count": 1, "sum": "20.000000", "missing": 0}},
    )
    with pytest.raises(Conflict, match="no value: 1 from"):
        adjustments()


def test_a_restored_cluster_has_it_all_and_takes_added_types_at_once(user: User, start_cluster, tmp_path: Path) -> None:
    user.run("backup", backup := str(tmp_path / "backup"))
    restored = User(start_cluster(*FLAGS))
    restored.start, restored.log, restored.epoch_of = user.start, [*user.log], user.epoch_of
    with restored.client:
        restored.run("restore", backup, "--keep-tokens")
        restored.send([user.start + 3], node=2)
        restored.check("geo", user.start + 2)


def test_new_rules_keep_each_minutes_sums_and_views_also_through_a_takeover_and_an_undo(user: User) -> None:
    before, rules = user.epoch_of, Rules(("p1",), max_clicks_per_user=1)
    number = user.order(rules={"block_publishers": ["p1"], "max_clicks_per_user": 1}, replay_from=user.span[1])
    user.epoch_of = lambda minute: Epoch(3, rules, sums=before(minute).sums, views=before(minute).views)
    user.send([user.start + 1, user.start + 3, user.now])
    user.cluster.kill(user.cluster.leader(0))
    user.check()
    user.check("geo", user.start + 2)

    def ends() -> list[str | None]:
        return [each["to"] for each in user.client.call("GET", "/v1/views", query={"advertiser": "a"})["views"]]

    assert ends() == [None]
    user.order(sums={}, views={})
    assert ends()[0] is not None
    user.order(undo=number)
    assert ends() == [None]
    user.epoch_of = before
    user.check()
    user.check("geo", user.start + 2)
