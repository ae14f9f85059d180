"""Smaller misstatements on the operators' page."""

from playwright.sync_api import expect

from tests.dashboard.pages import press
from tests.dashboard.test_orders import edit_list
from tests.known_bugs.clusters import QUICK, order
from tests.known_bugs.expecting import known_bug, require


@known_bug("the form is not reset")
def test_the_form_reopens_on_blocking(start_cluster, visit):
    cluster = start_cluster(*QUICK)
    order(cluster, add={"block_publishers": ["bot"]})
    page = visit(cluster, "/admin", token=cluster.admin_token)
    edit_list(page, "Unblock", "bot")
    expect(dialog := page.get_by_role("dialog")).to_be_hidden()
    press(page, "Block or unblock")
    require(dialog.get_by_label("Action").input_value() != "remove", "it opens on Unblock")
