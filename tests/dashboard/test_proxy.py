"""Both pages behind a proxy that serves them under a path."""

import contextlib
import http.client
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect

from tests.dashboard.pages import Dashboard, events, press, save

PREFIX = "/ads/counts"


@pytest.fixture
def proxied(shared_cluster):
    """Like nginx by default, it names the gateway itself as the host."""
    gateway = urlsplit(shared_cluster.gateways[0]).netloc

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            headers = {name: value for name, value in self.headers.items() if name != "Host"}
            upstream = http.client.HTTPConnection(gateway)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(upstream):
                upstream.request("GET", self.path.removeprefix(PREFIX), headers=headers)
                answer = upstream.getresponse()
                self.send_response_only(answer.status)
                for name, value in answer.getheaders():
                    if name.lower() not in ("transfer-encoding", "connection"):
                        self.send_header(name, value)
                self.end_headers()
                while piece := answer.read1():
                    self.wfile.write(piece)

    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever).start()
        yield SimpleNamespace(gateways=[f"http://127.0.0.1:{server.server_port}{PREFIX}"])
        server.shutdown()


def test_every_request_stays_under_the_proxys_path(shared_cluster, proxied, visit):
    """`visit` fails the test on any other request."""
    save(shared_cluster, events(3, "a1"))
    page = visit(proxied, "/admin", token=shared_cluster.admin_token)
    expect(page.locator("#summary")).to_contain_text("3 / 3")
    page.get_by_role("link", name="a1").click()
    Dashboard(page).expect_tiles(impressions="3")
    save(shared_cluster, events(1, "a1"))
    Dashboard(page).expect_tiles(impressions="4")
    press(page, "Sign out")
    expect(page.get_by_label("Token", exact=True)).to_be_visible()
    assert page.url == f"{proxied.gateways[0]}/" and "kst1" not in page.evaluate("JSON.stringify(sessionStorage)")
