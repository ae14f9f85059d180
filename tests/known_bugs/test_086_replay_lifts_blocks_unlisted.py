""" "New replay" lifts past blocks without listing them."""

from playwright.sync_api import expect

from tests.dashboard.pages import minutes_ago
from tests.dashboard.test_orders import row
from tests.known_bugs.clusters import QUICK, clicks, order
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save


@known_bug("a replay is compared only with the rules in force")
def test_a_staged_replay_lists_the_past_block_that_it_lifts(start_cluster, visit):
    cluster, start = start_cluster(*QUICK), minutes_ago(120)
    save(cluster, clicks(25, start, publisher="bad.example"))
    order(cluster, add={"block_publishers": ["bad.example"]}, replay_from=start)
    order(cluster, remove={"block_publishers": ["bad.example"]})
    number = order(cluster, "staged", rules={"block_users": ["u7"]}, replay_from=start, activate=False)
    staged = row(visit(cluster, "/admin", token=cluster.admin_token), number)
    expect(staged).to_contain_text("u7")
    require(within(3, lambda: "bad.example" in staged.inner_text()), f"its row says only {staged.inner_text()!r}")
