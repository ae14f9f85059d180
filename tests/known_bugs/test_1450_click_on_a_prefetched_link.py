"""A click on a link that a speculation rule has prefetched is not counted."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.cluster import wait_until
from tests.collect.collector import Collector, ticket
from tests.dashboard.conftest import browser  # noqa: F401
from tests.known_bugs.expecting import known_bug, require


@known_bug("Chromium follows the prefetched redirect, and does not ask the collector again")
def test_the_click_is_queued(browser, tmp_path):  # noqa: F811
    class Site(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            rules = json.dumps({"prefetch": [{"urls": [link]}]})
            ad = f'<a id="ad" href="{link}">Boots</a><script type="speculationrules">{rules}</script>'
            self.wfile.write(ad.encode() if self.path == "/" else b"The shop")

    with (
        ThreadingHTTPServer(("127.0.0.1", 0), Site) as site,
        contextlib.closing(Collector(tmp_path, tmp_path / "no-cluster", "--workers", "1")) as collector,
        contextlib.closing(browser.new_context()) as context,
    ):
        address = f"http://127.0.0.1:{site.server_port}/"
        link = f"{collector.url}/t/click/{ticket(url=address + 'shop')}"
        threading.Thread(target=site.serve_forever, daemon=True).start()
        (page := context.new_page()).goto(address)
        wait_until(lambda: collector.metric("head_or_prefetch"), "the prefetch")
        page.click("#ad")
        page.wait_for_url(address + "shop")
        site.shutdown()
        require(collector.metric("queued") == 1, "the click was not queued")
