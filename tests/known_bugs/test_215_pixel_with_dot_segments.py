"""The pixel recipe does not count a name whose `/../` would lead above the site's root."""

from tests.docs.pages import examples
from tests.docs.test_shippers import PAGE, site  # noqa: F401
from tests.known_bugs.expecting import known_bug, require


@known_bug("nginx refuses such a path before any setting applies")
def test_a_campaign_that_climbs_above_the_root_is_counted(site):  # noqa: F811
    site.nginx(examples(PAGE, "nginx")[0])
    browser = site.connect()
    browser.request("GET", "/click/acme/a%2F..%2F..%2F..%2F..%2Fb/1799064000000/e1.gif")
    require(browser.getresponse().status == 200, "the pixel is refused")
