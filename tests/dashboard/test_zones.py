"""Days on the page are cut by the cluster's zone rules, whatever the browser's are."""

import random
from bisect import bisect_right
from datetime import UTC, datetime, timedelta
from urllib.request import Request, urlopen

import pytest
from playwright.sync_api import expect

from kestrel.dashboard.zones import offsets_of
from kestrel.serving.calendar import zone_named, zone_names
from tests.dashboard.pages import DAY, Dashboard, events, save, set_rates

OTHER_RULES = """{
  const Format = Intl.DateTimeFormat;
  const known = { "America/Vancouver": "America/Lima", "Etc/GMT+5": "Unknown/Zone" };
  Intl.DateTimeFormat = function (locale, options) {
    return new Format(locale, { ...options, timeZone: known[options?.timeZone] ?? options?.timeZone });
  };
}"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster("--partitions", "1")


@pytest.mark.parametrize("zone", ["America/Vancouver", "Etc/GMT+5"])
def test_a_day_is_the_clusters_where_the_browser_has_other_rules_or_none(cluster, visit, zone):
    advertiser, day = zone[:3], (datetime.now(UTC) - timedelta(days=3)).date()
    start = int(datetime(day.year, day.month, day.day, tzinfo=zone_named(zone)).timestamp()) * 1000
    later = day + timedelta(days=1)
    end = int(datetime(later.year, later.month, later.day, tzinfo=zone_named(zone)).timestamp()) * 1000
    for count, time in (1, start - 1), (2, start), (4, end - 1), (8, end):
        save(cluster, events(count, advertiser, time=time))
    set_rates(cluster, advertiser, cpm="1000", tz=zone)

    page = visit(cluster, token=cluster.token("advertiser", advertiser), **{"from": day, "to": day})
    expect(page.locator("body")).to_have_attribute("data-state", "signed-in")
    page.add_init_script(OTHER_RULES)
    page.reload()
    expect(page.locator("#coverage")).to_contain_text(f"00:00 ({zone})")
    Dashboard(page).expect_tiles(impressions="6")
    rows = Dashboard(page).csv("chart")
    assert (rows[0]["local_start"], rows[-1]["local_end"]) == (f"{day} 00:00:00", f"{later} 00:00:00")


def test_only_a_zone_has_offsets(cluster):
    assert cluster.get("/static/zones/Asia.Tokyo").json() == [[946_684_800_000, 9 * 3_600_000]]
    assert cluster.get("/static/zones/Asia.Nowhere").status == 404


def test_the_offsets_are_those_of_tzdata():
    """The named zones have the shortest stretches, half an hour of summer time, and a day that was skipped."""
    draw = random.Random(2103)
    named = ["America/Boa_Vista", "Asia/Gaza", "Africa/Casablanca", "Australia/Lord_Howe", "Pacific/Apia"]
    for name in named + draw.sample(sorted(zone_names()), 10):
        starts, offsets = zip(*offsets_of(zone := zone_named(name)), strict=True)
        days = range(starts[0], starts[0] + 100 * 365 * DAY, DAY)
        for time in *days, *starts, *(start - 1000 for start in starts[1:]):
            expected = datetime.fromtimestamp(time // 1000, zone).utcoffset()
            assert timedelta(milliseconds=offsets[bisect_right(starts, time) - 1]) == expected, (name, time)


def test_a_page_may_read_a_zone_from_another_gateway(cluster):
    """Bug 2296."""
    url, asking = f"{cluster.gateways[0]}/static/zones/Asia.Tokyo", {"Access-Control-Request-Method": "GET"}
    for request in Request(url, headers=asking, method="OPTIONS"), Request(url):
        with urlopen(request) as answer:
            assert answer.headers["Access-Control-Allow-Origin"] == "*"
