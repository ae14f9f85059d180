"""A real Chromium. Any script error, breach of the page's policy or request to a stranger fails the test."""

import shutil
from urllib.parse import urlencode

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.dashboard.pages import PATIENCE_MS, Dashboard

expect.set_options(timeout=PATIENCE_MS)


@pytest.fixture(scope="module")
def browser():
    """By module, because Playwright keeps an event loop running that other modules' async tests can't share."""
    path = shutil.which("chromium")
    assert path, "install Chromium: scripts/setup dev"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path)


@pytest.fixture
def visit(browser):
    """Opens a page of a cluster in a new browser profile. `link` holds the parameters of the fragment."""
    contexts, faults = [], []

    def open_page(cluster, path="/", node=0, options=None, **link):
        def check_request(request):
            if not request.url.startswith(tuple(f"{gateway}/" for gateway in cluster.gateways)):
                faults.append(f"a request to {request.url}")
            if "kst1." in request.url.partition("#")[0] + request.headers.get("referer", ""):
                faults.append(f"a token outside Authorization in {request.url}")

        def check_message(message):
            if "Content Security Policy" in message.text or "Trusted" in message.text:
                faults.append(message.text)

        contexts.append(browser.new_context(locale="en-US", **options or {}))
        page = contexts[-1].new_page()
        page.set_default_timeout(PATIENCE_MS)
        page.on("request", check_request)
        page.on("console", check_message)
        page.on("pageerror", lambda error: faults.append(error.stack))
        page.goto(f"{cluster.gateways[node]}{path}#{urlencode(link)}")
        return page

    yield open_page
    for context in contexts:
        context.close()
    assert not faults


@pytest.fixture
def dashboard(visit):
    """Opens an advertiser's dashboard with its own token, and waits until it is live."""

    def open_dashboard(cluster, advertiser, **more):
        opened = Dashboard(visit(cluster, token=cluster.token("advertiser", advertiser), advertiser=advertiser, **more))
        opened.expect_state("live")
        return opened

    return open_dashboard
