"""What the tests do to a page, and the data that they give it."""

import csv
import itertools
import re

from playwright.sync_api import expect

from kestrel.times import now_ms
from tests.cluster import event, wait_until

PATIENCE_MS = 60_000
CLOSING_MS = 150_000
"""For what needs a minute to end."""
MINUTE, HOUR, DAY = 60_000, 3_600_000, 86_400_000
QUICK = ("--partitions", "1", "--lateness", "2s", "--ahead", "1s")
PHONE = {"viewport": {"width": 360, "height": 740}, "is_mobile": True, "has_touch": True}

_ids = itertools.count()


def events(count, advertiser, campaign="c1", **fields):
    return [event(f"e{next(_ids)}", advertiser, campaign, **fields) for _ in range(count)]


def save(cluster, batch):
    """Returns once all are counted."""
    answer = wait_until(lambda: (reply := cluster.send(batch)).status in (200, 202) and reply.json(), "the events")
    if answer["receipt"]:
        wait_until(lambda: cluster.get(f"/v1/receipts/{answer['receipt']}").json().get("saved"), "the receipt")


def minutes_ago(minutes):
    return (now_ms() // MINUTE - minutes) * MINUTE


def set_rates(cluster, advertiser, **rates):
    assert cluster.request("PUT", f"/v1/advertisers/{advertiser}/rates", {"currency": "USD", **rates}).status == 200


def column(page, table, index=0):
    return page.locator(f"#{table} tbody td:nth-child({index + 1})")


def press(scope, name):
    scope.get_by_role("button", name=name, exact=True).click()


def fits_the_screen(page):
    return page.evaluate("document.documentElement.scrollWidth") <= page.viewport_size["width"]


class Dashboard:
    def __init__(self, page):
        self.page = page
        self.detail = page.locator("#detail")
        self.banner = page.locator("#banner")
        self.names = column(page, "campaigns")

    def tile(self, name):
        return self.page.locator(f"#tile-{name} strong")

    def expect_state(self, state):
        expect(self.page.locator("body")).to_have_attribute("data-freshness", re.compile(f"^({state})$"))

    def expect_tiles(self, timeout=None, **texts):
        for name, text in texts.items():
            expect(self.tile(name)).to_have_text(text, timeout=timeout)

    def select_last_window_with_traffic(self):
        """By keyboard."""
        chart = self.page.get_by_role("slider")
        chart.press("End")
        while chart.get_attribute("aria-valuetext").endswith(", 0"):
            assert chart.get_attribute("aria-valuenow") != "1", "no window has traffic"
            chart.press("ArrowLeft")

    def version(self):
        return int(self.page.locator("#detail-history dd").first.inner_text())

    def csv(self, what):
        with self.page.expect_download() as download:
            press(self.page, f"Save the {what} as CSV")
        with open(download.value.path(), encoding="utf-8-sig", newline="") as file:
            return list(csv.DictReader(file))
