"""A plugin's definition is given the same in its trial and in counting, wherever the events come from."""

import time
from random import Random

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from kestrel.counting import sandbox, screening
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.columns import SCHEMA
from kestrel.counting.definition import Counter
from kestrel.counting.explaining import Catcher, Explainer
from kestrel.counting.identities import Identity, keys_under
from kestrel.counting.versions import version
from kestrel.settings import END_OF_TIME
from tests.counting.dawdling import count_looks, sleep_in_sight
from tests.counting.traffic import MINUTE, NOW, any_columns, columns_of, counts_of, epoch, event

NOTING, CARELESS, LAZY, UNTYPED = 7240, 7252, 7242, 7324
EVENTS = [event(id=str(n), type=kind, ip="10.0.0.1", user="u") for n, kind in enumerate(["impression", "click"] * 2)]

_seen = []
_loaded = set()


def note(events):
    """Reads all that events offer, and spoils what it can."""
    texts = {name: events.text(name).to_arrow().to_pylist() for name in SCHEMA.names}
    arrays = events.time, events.minute, events.click
    _seen.append((texts, events.ipv4(), [(each.dtype, each.tolist()) for each in arrays]))
    for each in arrays:
        each[:] = 0


@version(NOTING)
class Noting(AsLogged):
    def blocked(self, events):
        note(events)
        return super().blocked(events)

    def clicker(self, clicks):
        note(clicks)
        return super().clicker(clicks)

    @staticmethod
    def identity(events):
        note(events)
        return events.text("id")


@version(CARELESS)
class Careless(AsLogged):
    def blocked(self, events):
        agents = events.text("user_agent").to_arrow().to_pylist()
        return super().blocked(events) | np.array([agent is None for agent in agents])


def dawdle(events):
    servers = events.text("server").to_arrow().to_pylist()
    if "hangs" in servers:
        time.sleep(600)
    if "slow" in servers:
        sleep_in_sight(0.6)
    for server in {each for each in servers if each and each.startswith("cached")} - _loaded:
        sleep_in_sight(0.6)
        _loaded.add(server)
    assert "raises" not in servers


@version(LAZY)
class Lazy(AsLogged):
    def blocked(self, events):
        dawdle(events)
        return super().blocked(events)

    def clicker(self, clicks):
        dawdle(clicks)
        return super().clicker(clicks)

    @staticmethod
    def identity(events):
        dawdle(events)
        return pc.ascii_lower(events.text("id").to_arrow())


@pytest.fixture
def screen(monkeypatch):
    monkeypatch.setattr(screening, "_sandbox", box := sandbox.Sandbox())
    monkeypatch.setattr(sandbox, "_definitions", {})
    monkeypatch.setattr(screening, "_known", [])
    count_looks(monkeypatch)
    _loaded.clear()
    yield lambda rules, events: screening.screen(rules, columns_of(events), 0, END_OF_TIME, 40)
    box._end_child()


@pytest.mark.parametrize("seed", range(8))
def test_counting_gives_a_definition_what_its_trial_did(screen, seed, monkeypatch):
    def in_this_process(box, call, seconds):
        return sandbox._call(*call._replace(warms_up=False))

    monkeypatch.setattr(sandbox.Sandbox, "_run", in_this_process)
    rules = epoch(2, NOTING, max_clicks_per_user=1)
    _seen.clear()
    assert screen(rules, EVENTS) == []
    tried, events = _seen.copy(), any_columns(Random(seed), EVENTS)
    assert [each[0]["type"] for each in tried[:2]] == [["click"] * 2, ["impression"] * 2]
    assert tried[0][0]["time"] == [str(NOW)] * 2
    _seen.clear()
    (counter := Counter()).add(events, [(0, rules)])
    keys_under(Identity(Noting.identity, "any"), events, b"")
    assert _seen and all(each in tried for each in _seen)
    assert counts_of(counter.table()) == {("a", "c", MINUTE): (2, 1, 0, 1)}


@pytest.mark.parametrize("kind", [Counter, Catcher, Explainer])
def test_a_definition_is_not_called_without_events(kind):
    none, schedule = columns_of(EVENTS).take(np.zeros(4, bool)), [(0, epoch(2, CARELESS, max_clicks_per_user=1))]
    assert kind().classify(none, schedule, none.click).tolist() == []


@version(UNTYPED)
class Untyped(AsLogged):
    """Each method raises if all the values that it reads are absent."""

    def blocked(self, events):
        address, kind = untyped(events.text("ip")), untyped(events.text("extra").member("kind"))
        return pc.or_kleene(pc.starts_with(address, "10."), pc.starts_with(kind, "0")).fill_null(False)

    def clicker(self, clicks):
        return pc.utf8_lower(untyped(clicks.text("user")))

    @staticmethod
    def identity(events):
        return pc.utf8_lower(untyped(events.text("server")))


def untyped(text):
    return pa.array(text.to_arrow().to_pylist())


@pytest.mark.parametrize("seed", range(8))
def test_no_verdict_depends_on_whether_a_field_is_absent_from_its_whole_batch(seed):
    kinds = [{}, {"ip": "10.0.0.1"}, {"kind": "0"}, {"user": "U"}, {"user": "u"}, {"server": "S"}, {"server": "s"}, {}]
    events, random = [event(id=str(n), type="click", **each) for n, each in enumerate(kinds)], Random(seed)
    counter, keys, schedule = Counter(), [], [(0, epoch(2, UNTYPED, max_clicks_per_user=1))]
    while events:
        size = random.randint(1, 3)
        batch, events = any_columns(random, events[:size]), events[size:]
        counter.add(batch, schedule)
        keys += keys_under(Identity(Untyped.identity, "any"), batch, b"").tolist()
    assert counts_of(counter.table()) == {("a", "c", MINUTE): (0, 5, 0, 3)}
    assert [keys.index(each) for each in keys] == [0, 1, 2, 3, 4, 5, 5, 7]


def test_an_absent_identity_is_the_id():
    events = columns_of([event(id=id_, type=kind) for kind in ("click", "impression") for id_ in "abcA"])

    def identity(events):
        return pa.array([None if each == "a" else "a" for each in events.text("id").to_arrow().to_pylist()])

    keys = keys_under(Identity(identity, "any", ((2, 2),)), events, b"s" * 16).tolist()
    assert [keys.index(each) for each in keys] == [0, 0, 2, 0, 4, 4, 4, 4]


def clicks(*servers):
    return [event(id=str(n), type="click", user="u", server=server) for n, server in enumerate(servers)]


def test_a_slow_event_is_exempted_although_the_definition_caches_its_verdict(screen):
    assert [each.records for each in screen(epoch(2, LAZY), clicks("sound", "cached"))] == [[1], [1]]


@pytest.mark.parametrize("server", ["hangs", "slow", "raises"])
def test_only_the_events_at_fault_are_exempted(screen, server):
    assert [each.records for each in screen(epoch(2, LAZY), clicks(server, "sound", server))] == [[0, 2], [0, 2]]
