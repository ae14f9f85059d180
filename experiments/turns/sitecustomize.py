"""The designs for a gateway's turns that journal/front-turns.md compares.

    TURNS=self-clocked PYTHONPATH=experiments/turns kestrel bench --nodes 6

self-clocked  A turn begins when the last one has been answered. Nothing lingers, and leaders write at once.
unaligned     Each gateway lingers for a tick, at a phase of its own. Leaders write at once.
ungathered    Turns coincide, but leaders write and sync at once.
python        The batched sockets are read and answered in Python, without the native pass.
25, 100, 150  The linger, in ms.
"""

import os
import random
import select
import sys
from hmac import compare_digest


def linger_for(seconds):
    from kestrel.ingest.linger import Linger

    Linger.update = lambda linger, *_: setattr(linger, "period_s", seconds)


def clock_by_answers():
    from kestrel.ingest.endpoint import Ingest

    linger_for(0.0)
    plan, answer = Ingest._plan_turn, Ingest._answer

    def plan_unless_waiting(ingest, at_once=False):
        ingest._watch(False) if ingest._inflight else plan(ingest, at_once)

    def answer_and_go_on(ingest, *arguments):
        was_waiting = bool(ingest._inflight)
        answer(ingest, *arguments)
        if was_waiting and not ingest._inflight:
            plan(ingest, True)

    Ingest._plan_turn, Ingest._answer = plan_unless_waiting, answer_and_go_on


def write_at_once():
    from kestrel.partition.gathering import Gathering

    Gathering.is_complete = True


def keep_own_phase():
    from kestrel.ingest.linger import Linger

    write_at_once()
    phase_s = random.random()
    Linger.hear = lambda linger, *_: setattr(linger, "_reference", ("", 0.0, phase_s))


def use_python():
    from kestrel.http import _sockets

    pollers = {}

    def read_requests(poller, sockets, most_bytes, senders, bodies, others):
        if poller not in pollers:
            pollers[poller] = select.epoll.fromfd(os.dup(poller))
        for descriptor, events in pollers[poller].poll(0, 4096):
            socket = sockets[descriptor]
            socket.leaving |= socket.waiting or events != select.EPOLLIN
            if socket.waiting:
                continue
            try:
                data = os.read(descriptor, 128 << 10)
            except OSError:
                data = b""
            end = data.find(b"\r\n\r\n") + 4
            head = b"%b%d%b" % (socket.before, len(data) - end, socket.after) if hasattr(socket, "before") else b""
            if data and compare_digest(data[:end], head):
                socket.waiting = socket.used = True
                senders.append(socket)
                bodies.append(data[end:])
            else:
                others.append((socket, data))
        return False

    def write_answers(exchanges, answers):
        left = []
        for index, (socket, answer) in enumerate(zip(exchanges, answers, strict=True)):
            sent = 0
            if isinstance(socket, _sockets.Socket) and not socket.leaving:
                sent = os.write(socket.descriptor, answer)
                socket.waiting = sent != len(answer)
            if sent != len(answer):
                left.append((index, sent))
        return left

    _sockets.read_requests, _sockets.write_answers = read_requests, write_answers


DESIGNS = {
    "self-clocked": clock_by_answers,
    "unaligned": keep_own_phase,
    "ungathered": write_at_once,
    "python": use_python,
}

if "node" in sys.orig_argv and (design := os.environ.get("TURNS")):
    linger_for(int(design) / 1000) if design.isdigit() else DESIGNS[design]()
