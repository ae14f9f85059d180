"""What a gateway's turn costs for each request: reading, decoding, packing and answering, with real sockets.

    taskset -c 0,1 ANY_RELEASE/bin/python turn_costs.py [--events 33] [--extra-bytes 900] [--plain] [--apart | --beside]

A child on the second core plays 1,000 senders, of which 200 send in each turn. Other work empties the caches between
the stages. With --apart, bodies are decoded after the pass, as 0.6.0 always does. With --beside, the passes run on
a thread, and only the caller's time is counted.
"""

import argparse
import contextlib
import os
import select
import socket
import ssl
import statistics
import tempfile
import time
from collections import defaultdict, deque
from pathlib import Path

import numpy as np

from kestrel.bench import tls
from kestrel.bench.events import EventSource, Shape
from kestrel.counting.decode import Router
from kestrel.http import _sockets
from kestrel.http.tls import Session

SENDERS, TURN, TURNS = 1000, 200, 80
BEFORE, AFTER, ANSWER = b"h" * 300, b"\r\n\r\n", b"a" * 450
parser = argparse.ArgumentParser()
parser.add_argument("--events", type=int, default=33)
parser.add_argument("--extra-bytes", type=int, default=0)
parser.add_argument("--plain", action="store_true")
parser.add_argument("--apart", action="store_true")
parser.add_argument("--beside", action="store_true")
args, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
with tempfile.TemporaryDirectory() as folder:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(*(flag.split("=")[1] for flag in tls.certify_loopback(Path(folder))[:2]))
    tls.client_context().set_ecdh_curve("prime256v1")


def connect(listener):
    theirs = socket.create_connection(listener.getsockname())
    ours, up, down = listener.accept()[0], ssl.MemoryBIO(), ssl.MemoryBIO()
    if args.plain:
        return (ours, None), (theirs, up, up)
    session, client = Session(context, ours), tls.client_context().wrap_bio(down, up, server_hostname="127.0.0.1")
    for _ in range(2):
        with contextlib.suppress(ssl.SSLWantReadError):
            client.do_handshake()
        down.write(session.shake_hands(up.read())[0])
    return (ours, session), (theirs, client, up)


def send(clients, line):
    os.sched_setaffinity(0, cores[1:2])
    poller, source = select.epoll(), EventSource(Shape(extra_bytes=args.extra_bytes), 1)
    for raw, _, _ in clients:
        poller.register(raw, select.EPOLLIN)
    for _ in range(TURNS):
        lines = source.render(source.draw(int(time.time() * 1000) + np.arange(TURN * args.events) // 130))
        for at in range(0, TURN * args.events, args.events):
            clients.rotate()
            (raw, client, up), body = clients[0], bytes(lines.body(at, at + args.events))
            client.write(b"%b%d%b%b" % (BEFORE, len(body), AFTER, body)), raw.sendall(up.read())
        line.send(b"."), line.recv(1)
        left = TURN
        while left:
            left -= len([os.read(descriptor, 4096) for descriptor, _ in poller.poll()])
    os._exit(0)


@contextlib.contextmanager
def timed(stage, is_cold=False):
    np.add(other_work, 1, out=other_work) if is_cold else None
    began = time.thread_time()
    yield
    costs[stage].append((time.thread_time() - began) / TURN * 1e6)


with socket.create_server(("127.0.0.1", 0)) as listener:
    servers, clients = zip(*(connect(listener) for _ in range(SENDERS)), strict=True)
ours, theirs = socket.socketpair()
if not os.fork():
    send(deque(clients), theirs)
os.sched_setaffinity(0, cores if args.beside else cores[:1])
wake = os.eventfd(0)
poller, table, other_work, costs = select.epoll(), {}, np.zeros(32 << 20, np.uint8), defaultdict(list)
is_new = hasattr(Router, "lend")
router, in_pass = Router(6) if is_new else Router(6, tuple, lambda: 6), is_new and not args.apart
for raw, session in servers:
    poller.register(raw, select.EPOLLIN | select.EPOLLET)
    each = table[raw.fileno()] = _sockets.Socket()
    each.descriptor, each.before, each.after, each.tls = raw.fileno(), BEFORE, AFTER, session
for _ in range(TURNS):
    ours.recv(1)
    with timed("read and decode", is_cold=True):
        senders, bodies = [], []
        decoding = (router, None, 1 << 30, senders, [], []) if in_pass else ()
        reading = poller.fileno(), table, 1 << 30, senders, bodies, [], *decoding
        if args.beside:
            _sockets.finish(_sockets.read_beside(*reading, wake, TURN)[0])
        else:
            _sockets.read_requests(*reading)
        for body in bodies:
            router.add(body, False)
        del bodies
    with timed("pack"):
        assert sum(chunk.count for chunk in router.drain()) == TURN * args.events
    with timed("answer", is_cold=True):
        if args.beside:
            assert not _sockets.finish(_sockets.write_beside(senders, [ANSWER] * TURN, 1e18, wake)[0])
        else:
            assert not _sockets.write_answers(senders, [ANSWER] * TURN)
    ours.send(b".")
os.wait()
print(*(f"{stage} {statistics.median(each):.1f} us;" for stage, each in costs.items()))
