"""Records, inside a node, when each log answered a turn and how long each stage of a batch took."""

import sys
import time
from itertools import count
from types import SimpleNamespace

EVERY = 4
"""One turn in so many is traced. The gateways' turns coincide, so together they see every one."""

turns: list[tuple[float, list[tuple[int, str, float, float]]]] = []
"""When each began, and for each answer the log, its leader, the wait, and how much of it was spent at the leader."""
waits: list[tuple[float, str, float]] = []


def _stage(name: str) -> SimpleNamespace:
    return SimpleNamespace(observe=lambda seconds: waits.append((time.time(), name, seconds)))


def begin() -> None:
    metrics, numbers, sent = sys.modules["kestrel.metrics"], count(), {}
    metrics.WAITS = metrics.Stages(*map(_stage, metrics.Stages._fields))
    sys.modules["kestrel.serving.rounds"]._WAITS = SimpleNamespace(labels=_stage)
    if not (dispatch := sys.modules.get("kestrel.ingest.dispatch")):
        return
    take_parts, receive = dispatch.Dispatcher.take_parts, dispatch.Dispatcher.receive

    def taking(self, now):
        taken = take_parts(self, now)
        if len(taken) > 1 and next(numbers) % EVERY == 0:
            turns.append((time.time(), answers := []))
            for session, parts in taken.items():
                sent.update({part.ticket: (answers, part.partition, session.peer, now) for part in parts})
        return taken

    def receiving(self, message, now):
        for ticket, *_ in message.replies:
            if ticket in sent:
                answers, log, leader, began = sent.pop(ticket)
                answers.append((log, leader, now - began, message.held_s))
        return receive(self, message, now)

    dispatch.Dispatcher.take_parts, dispatch.Dispatcher.receive = taking, receiving
