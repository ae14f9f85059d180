"""With every copy of one file of the books lost, nobody in its partition has spend."""

from tests.billing.test_lost_books import lose_the_books_of_big
from tests.known_bugs.clusters import QUICK
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import ok


@known_bug("a partition's spend is computed from all its books at once")
def test_an_advertiser_with_nothing_in_a_lost_file_has_spend(start_cluster):
    lose_the_books_of_big(cluster := start_cluster(*QUICK))
    rates = {"currency": "USD", "campaigns": {"c": {"cpc": "1"}}}
    ok(cluster.request("PUT", "/v1/advertisers/other/rates", rates))
    require(within(10, lambda: ok(cluster.get("/v1/spend", {"advertiser": "other"}))["advertisers"]), "it is unknown")
