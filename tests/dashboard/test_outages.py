"""The operators' page when it is needed most: its own gateway is dead, or the metadata store is."""

from playwright.sync_api import expect

from tests.dashboard.pages import Dashboard, events, press, save
from tests.dashboard.test_orders import edit_list, epochs, row


def test_orders_and_links_find_a_live_gateway(start_cluster, visit):
    cluster = start_cluster("--partitions", "1")
    save(cluster, events(3, "a1"))
    page = visit(cluster, "/admin", token=cluster.admin_token)
    link = page.get_by_role("link", name="a1")
    expect(link).to_be_visible()
    # Only orders fail at first, as if the gateway had died since the last poll.
    page.route(
        f"{cluster.gateways[0]}/v1/epochs",
        lambda route: route.abort() if route.request.method == "POST" else route.continue_(),
    )
    edit_list(page, "Block", "bot")
    expect(row(page, 2)).to_contain_text("staged")
    assert len(epochs(cluster)) == 2

    cluster.kill(0)
    expect(link).to_have_attribute("target", "_blank")
    assert "kst1" not in link.get_attribute("href")
    with page.expect_popup() as opened:
        link.click()
    Dashboard(opened.value).expect_tiles(impressions="3")

    cluster.kill(1, 2)
    edit_list(page, "Block", "farm")
    expect(page.locator("#draft-error")).to_have_text("No gateway answers, so the order was not sent.")


def test_refusals_do_not_drive_the_page_from_the_last_live_gateway(shared_cluster, visit):
    page, lost = visit(shared_cluster, "/admin", token=shared_cluster.admin_token), []
    expect(page.locator("#in-force")).to_have_text("Epoch 1 is in force")
    page.route("**/v1/epochs*", lambda route: route.fulfill(status=503, json={"detail": "no leader"}))
    for gateway in shared_cluster.gateways[1:]:
        page.route(f"{gateway}/**", lambda route: (lost.append(route.request.url), route.abort()))
    edit_list(page, "Block", "bot")
    for _ in range(8):
        expect(page.locator("#draft-error")).to_have_text("No leader.")
        press(page, "Stage the change")
    assert sum(url.endswith("/v1/epochs") for url in lost) <= 2


def test_a_slow_order_shows_progress_and_its_failure_outlives_the_form(shared_cluster, visit):
    page, held = visit(shared_cluster, "/admin", token=shared_cluster.admin_token), []
    page.route("**/v1/epochs", lambda route: held.append(route))
    edit_list(page, "Block", "bot")
    expect(page.get_by_role("dialog")).to_contain_text("Sending the order")
    press(page.get_by_role("dialog"), "Go back")
    expect(page.locator("#sending")).to_be_visible()
    while not held:
        page.wait_for_timeout(20)
    held[0].fulfill(status=503, json={"detail": "the metadata store is away"})
    expect(page.locator("#failure")).to_contain_text("The metadata store is away.")
    expect(page.locator("#sending")).to_be_hidden()


def test_a_cluster_with_no_partition_in_reach_is_not_merely_degraded(shared_cluster, visit):
    status = shared_cluster.status() | {"state": "degraded"}
    status["summary"]["partitions_available"] = 0
    page = visit(shared_cluster, "/admin", token=shared_cluster.admin_token)
    page.route("**/v1/status*", lambda route: route.fulfill(json=status))
    expect(page.locator("#summary strong.bad").first).to_have_text("unreachable")
