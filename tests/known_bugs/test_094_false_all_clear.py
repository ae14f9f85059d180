"""The operators' page gives a false all-clear when a gateway is down."""

from playwright.sync_api import expect

from tests.cluster import event
from tests.known_bugs.clusters import QUICK
from tests.known_bugs.expecting import known_bug, require


@known_bug("the card speaks for gateways that did not answer")
def test_the_card_gives_no_all_clear_without_a_gateway(start_cluster, visit):
    cluster = start_cluster(*QUICK)
    assert cluster.send([event(f"e{n}", type="hover") for n in range(3000)], node=2).status == 422
    page = visit(cluster, "/admin", token=cluster.admin_token)
    expect(page.locator("#rejections-alarm")).to_be_visible()
    cluster.kill(2)
    expect(page.locator("#refusals-note")).to_contain_text("2 of")
    card = page.locator("#rejections").inner_text()
    require("Nothing has been rejected in the last 7 days" not in card, card)
