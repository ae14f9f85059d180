"""Both rows mislead after a block overtakes a replay."""

from playwright.sync_api import expect

from tests.backup import story
from tests.dashboard.pages import minutes_ago
from tests.dashboard.test_orders import row
from tests.known_bugs.clusters import QUICK, order
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import ok


@known_bug("a replay of history alone is taken for the base of the next epoch")
def test_a_blocks_row_does_not_claim_to_lift_the_replay_that_it_overtook(start_cluster, visit):
    cluster, edit = start_cluster(*QUICK), {"block_publishers": ["bot.example"]}
    replay = order(cluster, "staged", add=edit, replay_from=minutes_ago(60), activate=False)
    block = order(cluster, add={"block_users": ["u7"]})
    ok(cluster.post(f"/v1/epochs/{replay}/activate", {"history_only": True}))
    story.reach(cluster, replay, "active")
    shown = row(visit(cluster, "/admin", token=cluster.admin_token), block)
    expect(shown).to_contain_text("u7")
    require("bot.example" not in shown.inner_text(), shown.inner_text())
