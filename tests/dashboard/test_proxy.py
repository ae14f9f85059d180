"""Both pages from far away: behind 100 ms of latency, under TLS, and behind a proxy that serves them under a path."""

import pytest
from playwright.sync_api import expect

from tests.dashboard.distant import distant
from tests.dashboard.pages import HOUR, Dashboard, events, minutes_ago, press, save, set_rates

OWN_CERTIFICATE = {"ignore_https_errors": True}


@pytest.fixture(scope="module")
def proxied(shared_cluster, tmp_path_factory):
    with distant(shared_cluster.gateways[0], tmp_path_factory.mktemp("proxy")) as stand_in:
        yield stand_in


def test_every_request_stays_under_the_proxys_path(shared_cluster, proxied, visit):
    """`visit` fails the test on any other request."""
    save(shared_cluster, events(3, "a1"))
    page = visit(proxied, "/admin", options=OWN_CERTIFICATE, token=shared_cluster.admin_token)
    expect(page.locator("#summary")).to_contain_text("3 / 3")
    page.get_by_role("link", name="a1").click()
    Dashboard(page).expect_tiles(impressions="3")
    save(shared_cluster, events(1, "a1"))
    Dashboard(page).expect_tiles(impressions="4")
    press(page, "Sign out")
    expect(page.get_by_label("Token", exact=True)).to_be_visible()
    assert page.url == f"{proxied.gateways[0]}/" and "kst1" not in page.evaluate("JSON.stringify(sessionStorage)")


@pytest.mark.parametrize("priced", [1, 5])
def test_small_campaigns_own_prices_cost_no_read_for_each_window(shared_cluster, proxied, visit, priced):
    """It counts reads, since a busy machine can stretch any time. One campaign is read by name, and five with all."""
    name, times = f"wide{priced}", [minutes_ago(20) - hours * HOUR for hours in range(150)]
    set_rates(shared_cluster, name, cpc="1", campaigns={f"small{n}": {"cpc": "10"} for n in range(priced)})
    save(shared_cluster, [each for n in range(200) for each in events(151, name, f"large{n}", time=times[0])])
    save(shared_cluster, [events(1, name, f"small{n}", type="click", time=at)[0] for n in range(100) for at in times])
    page = visit(proxied, options=OWN_CERTIFICATE, token=shared_cluster.token("advertiser", name), range="7d")
    reads = []
    page.on("request", lambda request: reads.append(request.url) if "/v1/counts" in request.url else None)
    Dashboard(page).expect_tiles(spend=f"${150 * (100 + 9 * priced):,}.00")
    assert len(reads) <= 10
    assert page.evaluate("performance.getEntriesByType('resource').filter(({name}) => /js$/.test(name)).length") == 2
