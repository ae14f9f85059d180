"""What a machine lacks for a while is never held against an event, a rule or a node's plugins."""

import contextlib
import os
import resource
import signal
import sqlite3
import threading
from functools import partial
from pathlib import Path

import psutil
import pyarrow as pa
import pytest

from kestrel.counting import sandbox
from kestrel.counting.custom import BoundRule, rule
from kestrel.counting.definition import check, supports
from kestrel.counting.epoch import Epoch, Rules
from kestrel.errors import Unavailable
from kestrel.node.report import UNABLE
from kestrel.shortage import is_shortage
from tests.cluster import event, wait_until
from tests.counting import short_rules

BOTS = pa.table({"user_agent": ["bot"] * 3})


@rule("test_asks_sqlite", fields={"user_agent": str})
def asks_sqlite(events, path):
    with contextlib.closing(sqlite3.connect(path)):
        return [True] * len(events)


@rule("test_hides_its_errors", fields={"user_agent": str})
def hides_its_errors(events):
    with contextlib.suppress(RuntimeError):
        threading.Thread().start()
        return [True] * len(events)
    raise ValueError("no answer")


@rule("test_needs_an_agent", fields={"user_agent": str})
def needs_an_agent(events):
    return [1 / len(agent) > 0 for agent in events["user_agent"].to_pylist()]


@pytest.fixture
def box():
    yield (box := sandbox.Sandbox())
    if box._child:
        box._child[0].kill()
        box._child[0].wait()


@pytest.mark.parametrize("bound", [False, True])
def test_events_that_met_a_shortage_do_not_count_as_tried(box, tmp_path, bound):
    arguments = "test_needs_a_thread", {"short_while": str(short := tmp_path / "short")}, BOTS, 30
    if bound:
        assert box.attempt(*arguments).fault is None
    short.touch()
    with pytest.raises(Unavailable, match="threads"):
        box.attempt(*arguments)
    short.unlink()
    assert box.attempt(*arguments).fault is None


def test_events_are_tried_even_if_the_rule_now_raises_on_a_bare_one(box):
    assert box.attempt("test_needs_an_agent", {}, pa.table({"user_agent": ["bot", ""]}), 30).raised == [1]


def test_a_lack_of_descriptors_in_a_librarys_own_words_lets_no_event_pass(tmp_path):
    bound = BoundRule("test_asks_sqlite", {"path": str(tmp_path / "db")})
    assert bound.try_table(BOTS)[0].all()
    usual = resource.getrlimit(resource.RLIMIT_NOFILE)
    with pytest.raises(OSError, match="Too many open files"), contextlib.ExitStack() as stack:
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, usual)
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, usual[1]))
        bound.try_table(BOTS)


def test_a_lack_of_threads_that_the_rule_hides_lets_no_event_pass(monkeypatch):
    def refuse(thread):
        raise RuntimeError("can't start new thread")

    bound = BoundRule("test_hides_its_errors", {})
    monkeypatch.setattr(threading.Thread, "start", refuse)
    with pytest.raises(RuntimeError, match="new thread"):
        bound.try_table(BOTS)


@pytest.mark.parametrize("link", ["__cause__", "__context__"])
def test_a_wrapped_shortage_is_one(link):
    setattr(error := ValueError(), link, inner := KeyError())
    setattr(inner, link, error)
    assert not is_shortage(error)
    setattr(inner, link, ExceptionGroup("tasks", [ValueError(), MemoryError()]))
    assert is_shortage(error)


@pytest.mark.parametrize("ask", [check, partial(supports, calls=True)], ids=["check", "supports"])
def test_a_shortage_is_no_fault_of_an_epoch(tmp_path, ask):
    (short := tmp_path / "short").touch()
    with pytest.raises(Unavailable, match="new thread"):
        ask(Epoch(2, Rules(custom={"test_needs_a_thread": {"short_while": str(short)}})))


@pytest.mark.parametrize("rows", [1, 200_000], ids=["small", "larger than the pipe"])
def test_a_stopped_child_is_replaced(box, tmp_path, rows):
    table = pa.table({"user_agent": ["bot"] * rows})
    arguments = "test_needs_a_thread", {"short_while": str(tmp_path / "short")}, table, 30
    box.attempt(*arguments)
    (child := box._child[0]).suspend()
    wait_until(lambda: child.status() == psutil.STATUS_STOPPED)
    (rescue := threading.Timer(20, child.resume)).start()
    try:
        assert box.attempt(*arguments).fault is None
    finally:
        rescue.cancel()
    assert not child.is_running()


def test_children_that_neither_run_nor_sleep_give_no_verdict(box, monkeypatch):
    monkeypatch.setattr(sandbox, "_call", lambda *_: (signal.alarm(20), signal.pause()))
    monkeypatch.setattr(sandbox, "_sleeps", lambda _: False)  # As when they wait for a hung mount.
    monkeypatch.setattr(sandbox, "STALLED_S", 0.1, raising=False)
    with pytest.raises(Unavailable, match="denied"):
        box.attempt("any", None, BOTS, 30)


@pytest.fixture
def ruled(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    monkeypatch.setenv("KESTREL_PLUGINS", short_rules.__name__)
    monkeypatch.setenv("SHORT_NODES", str(tmp_path))
    cluster = start_cluster("--partitions", "1")
    cluster.wait_healthy()
    rules = {"custom": {"test_needs_a_thread": {"short_while": str(tmp_path / "short")}}}
    assert cluster.post("/v1/epochs", {"rules": rules}).status == 202
    wait_until(lambda: cluster.get("/v1/epochs/2").json()["state"] == "active", "the epoch")
    return cluster


def test_nodes_that_started_in_a_shortage_lead_once_it_is_over(ruled, tmp_path):
    ruled.kill(0, 1, 2)
    (short := tmp_path / "short").touch()
    ruled.restart(0, 1, 2)
    wait_until(lambda: "was denied memory, threads" in str(ruled.status()), "the nodes to meet the shortage")
    during = str(ruled.status())
    short.unlink()
    wait_until(lambda: ruled.send([event("e")]).status == 200, "an event to be saved")
    assert UNABLE not in during


def test_a_leader_that_cannot_start_its_sandbox_gives_way(ruled, tmp_path):
    leader = ruled.leader(0)
    (tmp_path / str(ruled.pid(leader))).touch()
    for worker in psutil.Process(ruled.pid(leader)).children():
        if worker.name() == "kestrel-rules":
            for child in worker.children():
                child.kill()
    wait_until(lambda: ruled.send([event("e")]).status == 200, "an event to be saved")
    assert ruled.leader(0) != leader
