"""A plugin loads its data in its `open` hook. Later calls get no time for that."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest

from kestrel import limits
from kestrel.counting import opening, screening
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.custom import rule
from kestrel.counting.definition import Counter, supports
from kestrel.counting.guarded import DefinitionFailed, call_plugin
from kestrel.counting.identities import Identity, keys_under
from kestrel.counting.versions import version
from kestrel.errors import Invalid, Unavailable
from kestrel.storage.disk import uncache
from tests.cluster import wait_until
from tests.counting.test_plugin_inputs import screen  # noqa: F401
from tests.counting.traffic import MINUTE, columns_of, counts_of, epoch, event

# ruff: noqa: F811

OPENED, NEEDS_USER, NEVER_OPENS = 7458, 7459, 7460
_data = {}
_unique = itertools.count()


def load(log=os.devnull, seconds=0.0, threads=False, needs=os.devnull, **_):
    with open(log, "a") as file:
        file.write(".")
    Path(needs).read_bytes()
    time.sleep(seconds)
    _data["map"] = ThreadPoolExecutor(1).map if threads else map
    list(_data["map"](str, "x"))


def is_bot(user):
    time.sleep(600 * (user or "").startswith("hangs"))
    return user == "bot"


@rule("opened", fields={"user": str}, open=load)
def opened(events, **_):
    return list(_data["map"](is_bot, events["user"].to_pylist()))


@version(OPENED, open=lambda: load(seconds=2 * limits.RULE_CALL_S))
class Opened(AsLogged):
    def blocked(self, events):
        return super().blocked(events) | list(_data["map"](is_bot, events.text("user").to_arrow().to_pylist()))

    @staticmethod
    def identity(events):
        return _data["map"] and events.text("id")


@version(NEEDS_USER)
class NeedsUser(AsLogged):
    def blocked(self, events):
        if events.text("user").to_arrow().null_count:
            os._exit(1)
        return super().blocked(events)


version(NEVER_OPENS, open=lambda: os._exit(1))(AsLogged)


@pytest.fixture(autouse=True)
def unopened():
    opening._opening.cache_clear()
    _data.clear()


def ruled(**parameters):
    return epoch(2, custom={"opened": {"unique": next(_unique), **parameters}})


def users(*names):
    return [event(id=name, type="click", user=name) for name in names]


@pytest.mark.parametrize(("threads", "loads"), [(False, 3), (True, 5)])
def test_new_children_inherit_what_it_loaded_unless_it_has_threads(screen, tmp_path, threads, loads):
    rules = ruled(log=str(tmp_path / "log"), seconds=1.5 * limits.RULE_CALL_S, threads=threads)
    assert screen(rules, users("bot", "u")) == []
    for name in "hangs", "hangs too":
        assert screen(rules, users(name)) == [("opened", [0], 1)]
    assert screen(rules, users("bot", "u")) == []
    assert len((tmp_path / "log").read_text()) == loads


def test_a_definition_is_opened_for_its_trial_and_for_each_way_of_counting(screen):
    rules, events = epoch(2, OPENED, max_clicks_per_user=1), users("bot", "u")
    assert screen(rules, events) == []
    _data.clear()
    opening._opening.cache_clear()
    assert len(keys_under(Identity(Opened.identity, f"{rules.plugin} (identity)"), columns_of(events), b"")) == 2
    _data.clear()
    opening._opening.cache_clear()
    (counter := Counter()).add(columns_of(events), [(0, rules)])
    assert counts_of(counter.table()) == {("a", "c", MINUTE): (0, 1, 0, 1)}


def test_a_definition_that_cannot_take_a_bare_event_is_still_tried(screen):
    assert [each.records for each in screen(epoch(2, NEEDS_USER), [*users("u"), event()])] == [[1]]


def test_an_order_is_refused_if_a_hook_fails(screen, monkeypatch):
    with pytest.raises(Invalid, match="the open hook of 'opened' raised FileNotFoundError"):
        screening.check_rules(ruled(needs="/no/such/file"))
    with pytest.raises(Invalid, match=r"'definition 7460' ended its process .* in its open hook"):
        screening.check_rules(epoch(2, NEVER_OPENS))
    monkeypatch.setattr(limits, "RULE_OPEN_S", 0.3)
    with pytest.raises(Invalid, match=r"took too long .* in its open hook"):
        screening.check_rules(ruled(seconds=600))


def test_a_hook_that_fails_later_lets_no_event_pass(screen, tmp_path):
    rules = ruled(needs=str(tmp_path / "data"))
    with pytest.raises(Unavailable, match="open hook"):
        screen(rules, users("bot"))
    with pytest.raises(Invalid, match="open hook"):
        Counter().add(columns_of(users("bot")), [(0, rules)])
    (tmp_path / "data").touch()
    assert screen(rules, users("bot")) == []


def test_a_nodes_loop_never_waits_for_a_hook_and_tries_a_failed_one_again(tmp_path, monkeypatch):
    rules = ruled(needs=str(data := tmp_path / "data"))

    def answer():
        try:
            return str(supports(rules, calls=True))
        except Unavailable as error:
            return str(error)

    wait_until(lambda: "FileNotFoundError" in answer())
    data.touch()
    wait_until(lambda: answer() == "True")

    os.mkfifo(pipe := tmp_path / "pipe")
    rules = ruled(needs=str(pipe))
    assert "still running the open hook" in answer()
    with monkeypatch.context() as patch:
        patch.setattr(opening, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + limits.RULE_OPEN_S))
        assert "takes too long" in answer()
    pipe.write_bytes(b"")
    wait_until(lambda: answer() == "True")


def test_a_failed_read_of_kestrels_own_is_not_held_against_the_plugin():
    events = columns_of(users("u"))
    with pytest.raises(OSError, match="Bad file"):
        call_plugin("any", lambda _: uncache(2**30), events, events.click)
    for own in lambda _: os.fstat(2**30), lambda _: exit(1):
        with pytest.raises(DefinitionFailed):
            call_plugin("any", own, events, events.click)
