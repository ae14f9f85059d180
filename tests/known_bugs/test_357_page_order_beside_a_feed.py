"""The page takes any 412 for its own resend, so an unrelated order makes it fail, and say that an answer was lost."""

from tests.dashboard.test_orders import epochs, press
from tests.known_bugs.expecting import known_bug, require, within


@known_bug("after a 412 for a numbered version, the page only asks whether its order holds")
def test_a_feeds_order_does_not_fail_the_operators(start_cluster, visit):
    cluster, fed = start_cluster("--partitions", "1"), []
    page = visit(cluster, "/admin", token=cluster.admin_token)

    def feed_first(route):
        if route.request.headers.get("if-version", "").isdecimal() and not fed:
            fed.append(cluster.post("/v1/epochs", {"add": {"block_users": ["feed"]}}).status)
        route.continue_()

    page.route("**/v1/epochs", feed_first)
    page.click("#edit-list")
    page.fill("#draft [name=values]", "p7")
    press(page, "Stage the change")
    is_staged = within(10, lambda: page.wait_for_timeout(100) or len(epochs(cluster)) == 3)
    assert fed == [202]
    require(is_staged, "the operator's order was not taken")
