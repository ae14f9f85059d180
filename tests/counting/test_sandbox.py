"""A trial that fails for another reason than its rule."""

import errno
import hashlib
import itertools
import os
import re
import resource
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import pyarrow as pa
import pytest

from kestrel import limits
from kestrel.counting import sandbox, screening
from kestrel.counting.custom import rule
from kestrel.counting.epoch import Epoch, Rules
from kestrel.errors import Unavailable
from kestrel.limits import MIB
from kestrel.settings import END_OF_TIME
from tests.counting.dawdling import count_looks, sleep_in_sight
from tests.counting.traffic import columns_of, event


def test_a_lack_of_descriptors_is_not_taken_for_a_crash(monkeypatch):
    def fail(process):
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(sandbox, "_computed", fail)
    with pytest.raises(OSError, match="Too many"):
        sandbox.Sandbox().attempt("any", None, pa.table({"id": ["1"]}), 1.0)


@rule("unlucky", fields={"user_agent": str})
def unlucky(events, script):
    """Each call on real events takes the next line of the script, and meets that mishap."""
    if events["user_agent"].null_count == 0 and (lines := Path(script).read_text().split()):
        Path(script).write_text("\n".join(lines[1:]))
        MISHAPS[lines[0]]()
    return [False] * len(events)


def _limit_memory():
    room = psutil.Process().memory_info().vms + 64 * MIB
    resource.setrlimit(resource.RLIMIT_AS, (room, room))
    raise MemoryError  # A real request might be met from memory that earlier tests have freed.


MISHAPS = {
    "kill": lambda: signal.raise_signal(signal.SIGKILL),
    "stall": lambda: time.sleep(3600),
    "memory": _limit_memory,
}


@pytest.fixture
def try_rule(tmp_path, monkeypatch):
    monkeypatch.setattr(screening, "_sandbox", box := sandbox.Sandbox())
    epoch = Epoch(2, Rules(custom={"unlucky": {"script": str(script := tmp_path / "script")}}))

    def run(*mishaps, patience=40):
        script.write_text("\n".join(mishaps))
        return screening.screen(epoch, columns_of([event(user_agent="bot")]), 0, END_OF_TIME, patience)

    run.box = box
    yield run
    if box._child:
        box._child[0].kill()
        box._child[0].wait()


@pytest.mark.parametrize("patience", [0, 40])
def test_a_child_that_was_killed_while_idle_exempts_nothing(try_rule, patience):
    assert try_rule() == []
    try_rule.box._child[0].kill()
    assert try_rule(patience=patience) == []
    assert try_rule() == []


@pytest.mark.parametrize("mishaps", [["kill"], ["kill"] * 3, ["stall"], ["memory"]])
def test_a_passing_failure_in_a_call_exempts_nothing(try_rule, mishaps):
    assert try_rule(*mishaps, patience=0) == []
    assert try_rule() == []


def test_a_lasting_shortage_gives_no_verdict(try_rule):
    with pytest.raises(Unavailable, match="denied memory"):
        try_rule(*["memory"] * 20)
    assert try_rule() == []


def test_kills_for_lack_of_memory_give_no_verdict(try_rule, monkeypatch):
    monkeypatch.setattr(sandbox, "_kills_for_memory", itertools.count().__next__)
    with pytest.raises(Unavailable, match="denied memory"):
        try_rule(*["kill"] * 20)


def test_children_that_are_all_killed_young_give_no_verdict(try_rule, monkeypatch):
    def die_in_a_moment(*arguments):
        if not signal.getitimer(signal.ITIMER_REAL)[0]:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.setitimer(signal.ITIMER_REAL, 0.1)
        return call(*arguments)

    call = sandbox._call
    monkeypatch.setattr(sandbox, "_call", die_in_a_moment)
    monkeypatch.setattr(limits, "RULE_CALL_S", 60.0)
    with pytest.raises(Unavailable, match="ended its process, whatever the event"):
        try_rule(*["stall"] * 20)


def _wait_for_a_starved_thread():
    def compute():
        os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        hashlib.pbkdf2_hmac("sha256", b"", b"", 100_000)

    (thread := threading.Thread(target=compute)).start()
    thread.join()


def test_waiting_for_a_thread_that_waits_for_a_core_is_no_hang(try_rule, monkeypatch):
    monkeypatch.setitem(MISHAPS, "starve", _wait_for_a_starved_thread)
    spin = "import time\nprint(flush=True)\nend = time.monotonic() + 3\nwhile time.monotonic() < end: pass"
    with subprocess.Popen([sys.executable, "-c", spin], stdout=subprocess.PIPE) as hog:
        os.sched_setaffinity(hog.pid, {min(os.sched_getaffinity(0))})
        hog.stdout.readline()
        assert try_rule("starve", "starve") == []
        hog.kill()


_loaded = []


@rule("loading", fields={"user_agent": str})
def loading(events, seconds):
    if not _loaded:
        time.sleep(seconds)
        _loaded.append(True)
    return [False] * len(events)


@rule("broken", fields={"user_agent": str})
def broken(events):
    raise OSError("its data is gone")


def _screen_once(monkeypatch, custom):
    monkeypatch.setattr(screening, "_sandbox", box := sandbox.Sandbox())
    events = [event(ip="10.0.0.1"), event()]
    try:
        return screening.screen(Epoch(2, Rules(custom=custom)), columns_of(events), 0, END_OF_TIME, 40)
    finally:
        box._end_child()


def test_a_rule_that_has_come_to_load_slowly_is_loaded_once(monkeypatch):
    monkeypatch.setitem(globals(), "_loaded", [])
    assert _screen_once(monkeypatch, {"loading": {"seconds": 1.5 * sandbox.CONTROL_S}}) == []


def test_a_rule_that_has_come_to_raise_on_the_bare_event_reports_its_rows(monkeypatch):
    assert _screen_once(monkeypatch, {"broken": {}}) == [("broken", [0, 1], 0)]


@rule("caching", fields={"user_agent": str})
def caching(events, slow=".*", seconds=0.6):
    for agent in events["user_agent"].drop_null().to_pylist():
        if agent not in _loaded and re.fullmatch(slow, agent):
            sleep_in_sight(seconds)
            _loaded.append(agent)
    return [False] * len(events)


@pytest.fixture
def screen(try_rule, monkeypatch):
    monkeypatch.setitem(globals(), "_loaded", [])
    monkeypatch.setattr(screening, "_known", [])
    count_looks(monkeypatch)

    def screen(custom, field, *values):
        events = columns_of([event(**{field: each}) for each in values])
        return screening.screen(Epoch(2, Rules(custom=custom)), events, 0, END_OF_TIME, 40)

    return screen


@pytest.mark.parametrize("slow", [".*", "slow"], ids=["all are slow", "similar ones are quick"])
def test_the_first_slow_event_is_exempted_although_its_verdict_is_cached(screen, slow):
    assert screen({"caching": {"slow": slow}}, "user_agent", "slow") == [("caching", [0], 1)]
    assert _loaded == []


def test_a_slow_event_whose_verdict_is_cached_takes_no_other_with_it(screen):
    found = screen({"caching": {"slow": "a+!"}}, "user_agent", "firefox", "aaa!", "chrome")
    assert [each.records for each in found] == [[1]]
