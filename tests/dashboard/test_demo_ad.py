"""The demo's ad in a real browser, through a real collector, up to the dashboard."""

import asyncio
import contextlib
import re
import tempfile
import threading
import urllib.request
from pathlib import Path

import pytest
from playwright.sync_api import expect

from kestrel.cli.demoad import CAMPAIGN, serving_ad
from kestrel.cli.demotraffic import VICTIM
from tests.cluster import Ports, wait_until
from tests.collect.collector import counted


@pytest.fixture
def ad_port(shared_cluster):
    """The queue is in memory, since the collector gives up on a sync that other tests hold up."""
    loop, ports, cleanup = asyncio.new_event_loop(), Ports(2), contextlib.AsyncExitStack()
    (thread := threading.Thread(target=loop.run_forever, daemon=True)).start()
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    serving = cleanup.enter_async_context(serving_ad(folder, shared_cluster.dir, ports.first))
    asyncio.run_coroutine_threadsafe(serving, loop).result(120)
    yield ports.first
    asyncio.run_coroutine_threadsafe(cleanup.aclose(), loop).result(120)
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()
    ports.release()


def test_a_pixel_and_a_click_count_once_after_a_prefetch_reloads_and_going_back(
    shared_cluster, browser, dashboard, ad_port
):
    def hits(outcome):
        with urllib.request.urlopen(f"http://127.0.0.1:{ad_port + 1}/metrics") as response:
            return float(re.search(rf'"{outcome}"}} (\S+)', response.read().decode())[1])

    with contextlib.closing(browser.new_context()) as context:
        page = context.new_page()
        page.goto(f"http://127.0.0.1:{ad_port}/")
        assert page.evaluate("document.images[0].naturalWidth") == 1
        page.evaluate(
            "document.head.append(Object.assign(document.createElement('link'), {rel: 'prefetch', href: ad.href}))"
        )
        wait_until(lambda: hits("head_or_prefetch") == 1, "the prefetch")
        assert hits("queued") == 1
        for _ in range(2):
            page.click("#ad")
            expect(page).to_have_title("Northwind Shoes")
            page.go_back()
            page.reload()
        assert page.evaluate("navigator.sendBeacon(document.images[0].src, 'a body')")
        wait_until(lambda: hits("repeated") >= 4, "the second click, two more pixels and the beacon")
        assert hits("queued") == 2
        wait_until(lambda: counted(shared_cluster, VICTIM) == (1, 1), "the counts")
        page.click("text=Serve another ad")
        wait_until(lambda: counted(shared_cluster, VICTIM) == (2, 1), "the next ad")
    expect(dashboard(shared_cluster, VICTIM).names).to_have_text([CAMPAIGN])
    assert counted(shared_cluster, VICTIM) == (2, 1)
