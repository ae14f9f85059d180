"""Counts that an accepted loss left too low carry no mark."""

from tests.backup import story
from tests.backup.story import DAY
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, clicks, give_up_all_files, polls
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import MINUTE, ok, save


@known_bug("windows and invoices don't name accepted losses")
def test_windows_and_invoices_are_marked_after_an_accepted_loss(start_cluster):
    cluster, lost = start_cluster(*QUICK), story.days_ago(5)
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1"}))
    save(cluster, clicks(100, lost))
    give_up_all_files(cluster, lost)

    def fields(start):
        period = {"advertiser": "a1", "from": start, "to": start + MINUTE, "dry_run": True}
        invoice = wait_until(lambda: ok(cluster.post("/v1/invoices", period)), "an invoice")
        assert invoice["total"] == "0.00"
        (window,) = ok(polls(cluster, start))["windows"]
        return [{name for name, value in each.items() if value} for each in (window, invoice)]

    (window, invoice), (sound_window, sound_invoice) = fields(lost), fields(lost - 2 * DAY)
    require(window - sound_window - {"through", "version"}, "100 saved clicks are served as an unmarked exact zero")
    require(invoice - sound_invoice, "100 saved clicks are invoiced at 0.00 with no mark")
