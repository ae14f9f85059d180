"""The advertisers' page while nodes fail."""

import contextlib
import http.client
import itertools
import re
import shutil
import threading

from playwright.sync_api import expect

from tests.cluster import wait_until
from tests.dashboard.pages import QUICK, events, press, save

WATCH_IMPRESSIONS = """
new MutationObserver(() => {
  const text = document.querySelector("#tile-impressions strong")?.textContent ?? "";
  if (/\\d/.test(text) && text !== window.lastShown) shown(Number((window.lastShown = text).replaceAll(",", "")));
}).observe(document, {subtree: true, childList: true, characterData: true});
"""


class Load(threading.Thread):
    """Sends each batch until it is saved, through any gateway."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        self._cluster = cluster
        self._done = threading.Event()
        self.saved = 0

    def run(self):
        nodes = itertools.cycle(range(3))
        while not self._done.wait(0.05):
            batch = [each for number in range(50) for each in events(2, "a1", f"c{number}")]
            wait_until(lambda batch=batch: self._send(batch, next(nodes)), "a batch to be saved", 120)
            self.saved += len(batch)

    def _send(self, batch, node):
        with contextlib.suppress(OSError, http.client.HTTPException):
            return self._cluster.send(batch, node=node, timeout=2).status == 200

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self._done.set()
        self.join()


def watch(board):
    """Records every total that the page shows from its next load on."""
    seen = []
    board.page.expose_function("shown", lambda total: seen.append(total))
    board.page.add_init_script(WATCH_IMPRESSIONS)
    board.page.reload()
    board.expect_state("live")
    return seen


def test_under_load_the_page_outlives_its_gateways_and_never_goes_back(start_cluster, dashboard):
    cluster = start_cluster("--partitions", "1")
    first = cluster.index(cluster.leader(0))
    board = dashboard(cluster, "a1", node=first)
    seen, reads = watch(board), []
    board.page.on("request", lambda request: "/v1/counts" in request.url and reads.append(request.url))

    def moves_on():
        wanted = load.saved + 200  # The first hundred may be on screen already, with their answer under way.
        wait_until(lambda: board.page.wait_for_timeout(50) or seen[-1] >= wanted, "newer counts on screen")
        board.expect_state("live")

    def in_use():
        return next(index for index, url in enumerate(cluster.gateways) if reads[-1].startswith(f"{url}/"))

    with Load(cluster) as load:
        moves_on()
        cluster.kill(first)
        moves_on()
        assert in_use() != first
        cluster.restart(first)
        cluster.wait_healthy()

        press(board.page, "24 hours")
        moves_on()
        frozen = in_use()
        cluster.pause(frozen)
        moves_on()
        cluster.resume(frozen)
        cluster.wait_healthy()

        board.page.reload()
        moves_on()
        press(board.page, "1 hour")
        moves_on()
        frozen = in_use()
        cluster.pause(frozen)
        moves_on()
        cluster.resume(frozen)

    board.expect_tiles(impressions=f"{load.saved:,}")
    assert seen == sorted(seen)
    assert all("after=" in url for url in reads)


def test_stale_and_lost_are_loud_and_never_look_like_no_traffic(start_cluster, dashboard, visit):
    cluster = start_cluster("--partitions", "1")
    save(cluster, events(42, "a1"))
    leader = cluster.index(cluster.leader(0))
    others = [index for index in range(3) if index != leader]
    board = dashboard(cluster, "a1", node=leader)
    seen = watch(board)
    expect(board.banner).to_be_hidden()

    cluster.kill(*others)
    behind = re.compile(r"As of \d\d:\d\d:\d\d, (about )?([6-9]|\d\d+) s behind")
    expect(board.banner.filter(has_text=behind)).to_be_visible()
    board.page.reload()
    expect(board.banner.filter(has_text=behind)).to_be_visible()
    board.expect_tiles(impressions="42")
    assert {row["stale"] for row in board.csv("table")} == {"true"}

    newcomer = visit(cluster, node=leader, token=cluster.token("advertiser", "a1"))
    expect(newcomer.locator("#banner")).to_be_visible()
    expect(newcomer.locator("#tile-impressions strong")).to_have_text("\N{EN DASH}")
    expect(newcomer.locator("#campaigns")).to_contain_text("Waiting for figures")

    cluster.kill(leader)
    expect(board.banner.filter(has_text="Connection lost").filter(has_text=behind)).to_be_visible()
    board.expect_tiles(impressions="42")

    cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    save(cluster, events(1, "a1"))
    board.expect_tiles(impressions="43")
    expect(board.banner).to_be_hidden()
    expect(newcomer.locator("#tile-impressions strong")).to_have_text("43")
    assert set(seen) == {42, 43}


def test_a_cluster_put_back_in_time_is_not_shown_until_the_reader_agrees(start_cluster, dashboard, tmp_path):
    cluster = start_cluster(*QUICK)
    save(cluster, events(5, "a1"))
    cluster.stop()
    shutil.copytree(cluster.dir, tmp_path / "earlier")
    cluster.start()
    save(cluster, events(20_000, "a1"))
    board = dashboard(cluster, "a1")
    board.expect_tiles(impressions="20,005")
    cluster.stop()
    shutil.rmtree(cluster.dir)
    (tmp_path / "earlier").rename(cluster.dir)
    cluster.cut_power(0, 1, 2)  # Or the machines would remember more than their disks, and wait.
    cluster.start()

    notice = board.page.locator("#restored")
    expect(notice).to_be_visible()
    expect(notice).to_contain_text("restored from a backup")
    board.expect_tiles(impressions="20,005")
    board.page.reload()
    expect(notice).to_be_visible()
    board.expect_tiles(impressions="\N{EN DASH}")
    press(notice, "Show the restored counts")
    board.expect_tiles(impressions="5")
    expect(notice).to_be_hidden()
