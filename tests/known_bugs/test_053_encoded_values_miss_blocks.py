"""URL-encoded publishers and user agents miss their blocks."""

import json

from kestrel.times import now_ms
from tests.cluster import wait_until
from tests.docs.pages import examples
from tests.known_bugs.clusters import counted, order
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import save, this_minute


@known_bug("nginx logs the argument as it was sent")
def test_a_block_catches_a_pixel_whose_publisher_has_a_space(site):
    order(site.cluster, rules={"block_publishers": ["Daily News"]})
    site.nginx(examples("docs/shippers.md", "nginx")[0])
    browser, served, log = site.connect(), this_minute(), site.folder / "kestrel.ndjson"
    browser.request("GET", f"/impression/a1/spring/{served}/8f3a41.gif?publisher=Daily%20News")
    assert browser.getresponse().read().startswith(b"GIF")
    save(site.cluster, [logged := json.loads(wait_until(log.read_text, "the line"))])
    require(not counted(site.cluster, served), f"it is billed, as {logged['publisher']!r}")


@known_bug("W3C cells are not decoded")
def test_a_w3c_log_gives_the_user_agent_as_it_was_sent(read):
    log = f"#Fields: id type advertiser campaign time cs(User-Agent)\ne1\tclick\ta1\tc1\t{now_ms()}\tBad%20Bot\n"
    result = read(log, "--map", "user_agent=cs(User-Agent)", name="access.log")
    (click,) = result.events
    require(click["user_agent"] == "Bad Bot", f"it is {click['user_agent']!r}")
