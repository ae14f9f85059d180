"""An import through a real gateway of 0.5.0 fits its columns, or stops at amounts that need it."""

import json
import sys
from types import SimpleNamespace

import pytest

from kestrel.cli.main import main
from tests import cluster as clusters
from tests.loading.test_sources import Importer
from tests.serving.reading import ok
from tests.upgrade.conftest import install
from tests.upgrade.test_finishing import switch


@pytest.fixture(scope="module")
def upgrading(start_shared_cluster):
    """Only node 0 runs this release."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(clusters, "KESTREL", [install(5).python, "-m", "kestrel"])
        cluster = start_shared_cluster("--partitions", "1")
    sums = "--sum", "click=winPrice", "--sum", "impression=price"
    assert cluster.cli("replay", *sums, "--from", "1h", "--yes").returncode == 0
    switch(cluster, 0, sys.executable)
    return cluster


class Prices(Importer):
    @property
    def time(self):
        """In a closed minute, so that no replay waits for it."""
        return self.minute - 1_800_000

    def send(self, column, value, *flags, kind="click", token="ingest", nodes=(1, 2), name="log.csv"):
        """Imports one event, always with the same id. Returns the error, which is empty on success."""
        self._monkeypatch.setenv("KESTREL_URL", ",".join(self.cluster.gateways[node] for node in nodes))
        self._monkeypatch.setenv("KESTREL_TOKEN", self.cluster.token(token))
        row = {"id": "e", "type": kind, "advertiser": self.name, "campaign": "c", "time": self.time, column: value}
        lines = [row.keys(), row.values()]
        text = "\n".join(",".join(map(json.dumps, line)) for line in lines) if name == "log.csv" else json.dumps(row)
        status = main(["import", self.write([text, "\n"], name, header=""), *flags])
        return self._capsys.readouterr().err * bool(status)

    def sum(self, kind="click"):
        query = {"advertiser": self.name, "from": self.time, "to": self.time + 60_000, "step": "total"}
        return float(ok(self.cluster.get("/v1/counts", query))["windows"][0]["campaigns"]["c"]["types"][kind]["sum"])


@pytest.fixture
def prices(upgrading, tmp_path, monkeypatch, capsys):
    return Prices(upgrading, tmp_path, monkeypatch, capsys)


def test_an_admin_token_is_enough_to_fit(prices):
    assert not prices.send("Win Price", "1,234.75", token="admin") and prices.sum() == 1234.75


@pytest.mark.parametrize("turn", range(3))
def test_one_upgraded_gateway_is_enough_whichever_is_asked_first(prices, monkeypatch, turn):
    monkeypatch.setattr("kestrel.client.gateways.random", SimpleNamespace(randrange=lambda _: turn))
    assert not prices.send("Win Price", "1,234.75", nodes=(0, 1, 2)) and prices.sum() == 1234.75


def test_otherwise_amounts_that_need_fitting_are_refused_and_their_ids_stay_free(prices):
    assert "'winPrice' has amounts, and would be sent as 'winprice'" in prices.send("winPrice", "2.5")
    for name in "log.csv", "log.ndjson":
        assert "'Win Price' has amounts" in prices.send("Win Price", "2.5", name=name)
        assert "'price' has '1,234.75'" in prices.send("price", "1,234.75", name=name)
        assert "would be dropped" in prices.send("price", "2.5", "--drop-unmapped", name=name)
        assert "would be dropped" in prices.send("price", "2.5", "--map", "id=id+price", name=name)
    assert not prices.send("winPrice", "2.5", "--map", "winPrice=winPrice") and prices.sum() == 2.5


def test_columns_that_need_no_fitting_are_sent(prices):
    assert not prices.send("Price", "2.5", kind="impression") and prices.sum("impression") == 2.5
    assert not prices.send("winPrice", 3.5, name="log.ndjson") and prices.sum() == 3.5
    assert not prices.send("Page Title", "News")
