"""`cluster drain --wait` says "Drained" only of nodes that it has seen drained."""

import argparse
from types import SimpleNamespace

import pytest

from kestrel.cli import cluster
from kestrel.control.status import Problem
from kestrel.errors import Conflict, NotFound, Unavailable


def status(answered_by="k1", problems=(), **states):
    nodes = [SimpleNamespace(name=name, machine=name[0], state=state) for name, state in states.items()]
    return SimpleNamespace(coordinator="k1", answered_by=answered_by, problems=list(problems), nodes=nodes)


DRAINING = status(k1="up", h1="draining", h2="drained")
DRAINED = status(k1="up", h1="drained", h2="stopped")
WITHOUT_COORDINATOR = status("k2", k1="down", h2="drained")
STILL_TAKING_OVER = status(problems=[Problem("warning", "coordinator", "can't be reached")], k1="up", h2="drained")


def drain(monkeypatch, answers, obstacles=()):
    monkeypatch.setattr(cluster, "_POLL_S", 0)
    monkeypatch.setattr(cluster, "_status", lambda _: answers.pop(0))
    args = argparse.Namespace(nodes=[], machine=["h"], wait=True, yes=True, timeout="1m", dir=None)
    cluster._drain(SimpleNamespace(call=lambda *_: {"obstacles": obstacles}), args)


@pytest.mark.parametrize("partial", [WITHOUT_COORDINATOR, STILL_TAKING_OVER])
def test_a_node_that_status_leaves_out_is_not_drained(monkeypatch, capsys, partial):
    answers = [DRAINING, partial, DRAINING, DRAINED]
    drain(monkeypatch, answers)
    assert not answers and "Drained." in capsys.readouterr().out


def test_a_node_that_was_removed_meanwhile_is_an_error(monkeypatch):
    with pytest.raises(NotFound, match="h1 was removed"):
        drain(monkeypatch, [DRAINING, status(k1="up", h2="drained")])


def test_a_machine_is_not_taken_for_those_of_its_nodes_that_hold_replicas(monkeypatch):
    with pytest.raises(Unavailable, match="coordinator"):
        drain(monkeypatch, [WITHOUT_COORDINATOR, DRAINED])


def test_a_drain_that_cannot_finish_is_waited_for_only_while_a_node_may_come_back(monkeypatch):
    monkeypatch.setattr(cluster, "_JOINING_S", 0)
    answers = [DRAINING, status(k1="up", k2="down", h1="draining", h2="drained"), DRAINING, DRAINED]
    with pytest.raises(Conflict, match="can't finish: three copies need three machines"):
        drain(monkeypatch, answers, ["three copies need three machines"])
    assert answers == [DRAINED]
