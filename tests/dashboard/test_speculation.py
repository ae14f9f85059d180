"""Tracking links in a real browser that fetches pages ahead of the visitor."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.cluster import wait_until
from tests.collect.collector import Collector, ticket


def test_a_click_is_queued_once_after_a_speculation_rule_has_fetched_its_link(browser, tmp_path):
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
        try:
            (page := context.new_page()).goto(address)
            wait_until(lambda: collector.metric("head_or_prefetch"), "the prefetch")
            assert collector.metric("queued") == 0
            page.click("#ad")
            page.wait_for_url(address + "shop")
        finally:
            site.shutdown()
        assert (collector.metric("queued"), collector.metric("repeated")) == (1, 0)
