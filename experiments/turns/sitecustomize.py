"""The designs for a gateway's turns that journal/front-turns.md compares.

    TURNS=self-clocked PYTHONPATH=experiments/turns kestrel bench --nodes 6

self-clocked  A turn begins when the last one has been answered. Nothing lingers, and leaders write at once.
unaligned     Each gateway lingers for a tick, at a phase of its own. Leaders write at once.
ungathered    Turns coincide, but leaders write and sync at once.
python        The batched sockets are read and answered in Python, without the native pass.
thrifty       The follower that is no standby gets its entries only with each heartbeat.
unix          Nodes of one machine talk over Unix sockets.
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
            socket.unsettled |= socket.waiting or events != select.EPOLLIN
            if socket.waiting:
                continue
            try:
                data = os.read(descriptor, 128 << 10)
            except OSError:
                data = b""
            end = data.find(b"\r\n\r\n") + 4
            head = b"%b%d%b" % (socket.before, len(data) - end, socket.after) if socket.before else b""
            if data and compare_digest(data[:end], head):
                socket.waiting = socket.used = True
                senders.append(socket)
                bodies.append(data[end:])
            else:
                socket.waiting = True
                socket.unsettled |= len(data) == 128 << 10
                others.append((socket, data))
        return False

    def write_answers(exchanges, answers):
        left = []
        for index, (socket, answer) in enumerate(zip(exchanges, answers, strict=True)):
            sent = 0
            if isinstance(socket, _sockets.Socket) and not socket.unsettled:
                sent = os.write(socket.descriptor, answer)
                socket.waiting = sent != len(answer)
            if sent != len(answer):
                left.append((index, sent))
        return left

    _sockets.read_requests, _sockets.write_answers = read_requests, write_answers


def be_thrifty():
    import time

    from kestrel.log.leader import Leader
    from kestrel.log.peer import Peer
    from kestrel.log.timing import HEARTBEAT

    replicate, next_batch = Leader._replicate, Peer.next_batch

    def note_resting(leader, now):
        for peer in leader.peers.values():
            peer.rests = bool(leader.standbys) and peer.node not in leader.standbys
        replicate(leader, now)

    def unless_resting(peer, log):
        is_resting = getattr(peer, "rests", False) and time.monotonic() < peer.told + HEARTBEAT
        return (None, []) if is_resting else next_batch(peer, log)

    Leader._replicate, Peer.next_batch = note_resting, unless_resting


def use_unix_sockets():
    import asyncio
    import socket
    from functools import partial

    from kestrel.net import dial
    from kestrel.net.connection import Accepted
    from kestrel.net.rpc import Network

    start = Network.start

    async def listen_on_both(network, host, port):
        await start(network, host, port)
        accept = partial(Accepted, network._identity, network.counters, network._track, network._receive)
        (listening := socket.socket(socket.AF_UNIX)).bind(f"\0kestrel-{network.port}")
        network.local_server = await asyncio.get_running_loop().create_unix_server(accept, sock=listening)

    async def connect(_, port):
        (sock := socket.socket(socket.AF_UNIX)).connect(f"\0kestrel-{port}")
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
        return sock

    Network.start, dial._connect = listen_on_both, connect


DESIGNS = {
    "thrifty": be_thrifty,
    "unix": use_unix_sockets,
    "self-clocked": clock_by_answers,
    "unaligned": keep_own_phase,
    "ungathered": write_at_once,
    "python": use_python,
}

if "node" in sys.orig_argv and (design := os.environ.get("TURNS")):
    linger_for(int(design) / 1000) if design.isdigit() else DESIGNS[design]()
