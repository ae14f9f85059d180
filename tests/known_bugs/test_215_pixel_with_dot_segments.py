"""The pixel recipe does not count a name with dots between slashes."""

from tests.docs.pages import examples
from tests.docs.test_shippers import PAGE, site  # noqa: F401
from tests.known_bugs.expecting import known_bug, require


@known_bug("nginx resolves dot segments as it decodes")
def test_a_campaign_with_a_dot_segment_is_counted(site):  # noqa: F811
    site.nginx(examples(PAGE, "nginx")[0])
    browser = site.connect()
    browser.request("GET", "/click/acme/a%2F.%2Fb/1799064000000/e1.gif")
    require(browser.getresponse().status == 200, "the pixel is refused")
