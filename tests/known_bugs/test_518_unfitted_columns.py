"""A column misses its sum if the import could not know the sum's field."""

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_old_gateways import Prices, prices, upgrading  # noqa: F401


@known_bug("the header's spelling is not kept, and a sum reads only the exact name")
def test_a_sum_that_is_declared_later_finds_the_column_of_its_name(start_cluster, tmp_path, monkeypatch, capsys):
    load = Prices(cluster := start_cluster("--partitions", "1"), tmp_path, monkeypatch, capsys)
    assert not load.send("winPrice", "2.5")
    assert cluster.cli("replay", "--sum", "click=winPrice", "--from", "1h", "--yes").returncode == 0
    total = load.sum()
    assert total in (0, 2.5)
    require(total == 2.5, "the price is missing")


@known_bug("0.5.0 names no fields to an ingest token, and nothing in this column looks wrong")
def test_a_plain_name_is_fitted_or_refused_through_a_gateway_of_0_5_0(prices):  # noqa: F811
    if error := prices.send("win_price", "2.5"):
        assert "win_price" in error
    else:
        total = prices.sum()
        assert total in (0, 2.5)
        require(total == 2.5, "the price is missing")
