"""An epoch's row says all that it changes, and nothing else."""

from playwright.sync_api import expect

from kestrel.times import parse_minute
from tests.backup import story
from tests.dashboard.pages import QUICK, events, minutes_ago, press, save
from tests.dashboard.test_orders import row
from tests.known_bugs.clusters import order

BAD = {"block_publishers": ["bad.example"]}


def test_a_replay_and_an_undo_list_the_past_blocks_that_they_lift(start_cluster, visit):
    cluster, start = start_cluster(*QUICK), minutes_ago(120)
    save(cluster, events(25, "a1", type="click", time=start, publisher="bad.example"))
    block = order(cluster, add=BAD, replay_from=start)
    order(cluster, remove=BAD)
    page = visit(cluster, "/admin", token=cluster.admin_token)
    lifted = {"rule": "block_publishers", "change": "removed", "values": ["bad.example"], "total": 1}
    for body, changes in [
        ({"rules": {"block_users": ["u7"]}, "replay_from": start}, [lifted]),
        ({"undo": block}, [lifted]),
        ({"add": {"block_users": ["u7"]}, "replay_from": start}, []),
    ]:
        number = order(cluster, "staged", activate=False, **body)
        assert cluster.get(f"/v1/epochs/{number}").json()["past_changes"] == changes
        press(row(page, number), "Rules")
        expect(dialog := page.get_by_role("dialog")).to_contain_text("The whole set")
        for place in row(page, number), dialog:
            assert ("block_publishers: − bad.example" in place.inner_text()) == bool(changes)  # noqa: RUF001
        press(dialog, "Close")
        assert cluster.post(f"/v1/epochs/{number}/cancel").status == 200


def test_a_replay_that_a_block_overtook_claims_only_history(start_cluster, visit):
    cluster = start_cluster(*QUICK)
    replay = order(cluster, "staged", add=BAD, replay_from=minutes_ago(60), activate=False)
    block = order(cluster, add={"block_users": ["u7"]})
    page = visit(cluster, "/admin", token=cluster.admin_token)
    press(row(page, replay), "Preview")
    expect(dialog := page.get_by_role("dialog")).to_contain_text("The replayed events")
    expect(dialog).not_to_contain_text("Current traffic")
    press(dialog, "Close")
    assert cluster.post(f"/v1/epochs/{replay}/activate", {"history_only": True}).status == 200
    story.reach(cluster, replay, "active")
    expect(row(page, replay)).to_contain_text("active")
    expect(row(page, replay)).to_contain_text(f"Only for the minutes before epoch {block} began")
    expect(row(page, block)).to_contain_text("u7")
    expect(row(page, block)).not_to_contain_text("bad.example")


def test_an_undo_that_cannot_reach_expired_minutes_asks_whether_to_undo_the_rest(start_cluster, visit):
    cluster, old = start_cluster(*QUICK), story.days_ago(30)
    save(cluster, events(5, "a1", type="click", time=old, publisher="bad.example"))
    block = order(cluster, add=BAD, replay_from=old)
    cut = cluster.cli("cluster", "set", "--retention", "10d", "--counts-retention", "400d", "--yes")
    assert cut.returncode == 0, cut.stderr
    page = visit(cluster, "/admin", token=cluster.admin_token)
    dialog = page.get_by_role("dialog")
    for answer in "Escape", "Stage the partial undo":
        press(row(page, block), "Undo")
        press(dialog, "Stage the undo")
        expect(dialog).to_contain_text(f"Undo epoch {block} only in part?")
        expect(page.locator("#failure")).to_be_hidden()
        assert len(cluster.get("/v1/epochs").json()["epochs"]) == block
        page.keyboard.press(answer) if answer == "Escape" else press(dialog, answer)
    expect(row(page, block + 1)).to_contain_text(f"Undoes epoch {block}")
    assert parse_minute(cluster.get(f"/v1/epochs/{block + 1}").json()["from"]) * 60_000 >= story.days_ago(10)
