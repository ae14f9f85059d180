"""What reading and answering a request costs in the native pass, with real sockets and cold sessions.

    taskset -c 0,1 python pass_costs.py [OTHER_BUILD_OF_sockets.so ...]

A child on the second core plays 1,000 senders, of which 400 send in each turn. The builds take turns.
"""

import contextlib
import importlib.util
import os
import select
import socket
import ssl
import statistics
import sys
import tempfile
import time
from collections import deque
from pathlib import Path

import numpy as np

from kestrel.bench import tls
from kestrel.http import _sockets
from kestrel.http.tls import Session

SENDERS, TURN, TURNS = 1000, 400, 60
BEFORE, AFTER, BODY, ANSWER = b"h" * 300, b"\r\n\r\n", b"b" * 10_000, b"a" * 350
cores = sorted(os.sched_getaffinity(0))
flags = tls.certify_loopback(Path(tempfile.mkdtemp()))
context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
context.load_cert_chain(*(flag.split("=")[1] for flag in flags[:2]))
context.set_ecdh_curve("prime256v1")
builds = [_sockets]
builds += [importlib.util.module_from_spec(importlib.util.spec_from_file_location("_sockets", p)) for p in sys.argv[1:]]


def connect(listener, is_secure):
    theirs = socket.create_connection(listener.getsockname())
    ours, up, down = listener.accept()[0], ssl.MemoryBIO(), ssl.MemoryBIO()
    if not is_secure:
        return (ours, None), (theirs, up, up)
    session, client = Session(context, ours), tls.client_context().wrap_bio(down, up, server_hostname="127.0.0.1")
    for _ in range(3):
        with contextlib.suppress(ssl.SSLWantReadError):
            client.do_handshake()
        down.write(session.shake_hands(up.read())[0])
    return (ours, session), (theirs, client, up)


def send(clients, line):
    os.sched_setaffinity(0, cores[1:2])
    poller = select.epoll()
    for raw, _, _ in clients:
        poller.register(raw, select.EPOLLIN)
    for _ in range(TURNS * len(builds)):
        for _ in range(TURN):
            clients.rotate()
            raw, client, up = clients[0]
            client.write(b"%b%d%b" % (BEFORE, len(BODY), AFTER)), client.write(BODY), raw.send(up.read())
        line.send(b".")
        left = TURN
        while left:
            left -= len([os.read(descriptor, 4096) for descriptor, _ in poller.poll()])
    os._exit(0)


def measure(is_secure):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        servers, clients = zip(*(connect(listener, is_secure) for _ in range(SENDERS)), strict=True)
    ours, theirs = socket.socketpair()
    if not os.fork():
        send(deque(clients), theirs)
    os.sched_setaffinity(0, cores[:1])
    poller, tables, other_work = select.epoll(), [{} for _ in builds], np.zeros(32 << 20, np.uint8)
    for raw, session in servers:
        poller.register(raw, select.EPOLLIN | select.EPOLLET)
        for build, table in zip(builds, tables, strict=True):
            each = table[raw.fileno()] = build.Socket()
            each.descriptor, each.before, each.after, each.tls = raw.fileno(), BEFORE, AFTER, session
    costs = [([], []) for _ in builds]
    for _ in range(TURNS):
        for build, table, (reading, answering) in zip(builds, tables, costs, strict=True):
            ours.recv(1)
            other_work += 1
            senders, began = [], time.thread_time()
            build.read_requests(poller.fileno(), table, 1 << 23, senders, [], [])
            reading.append((time.thread_time() - began) / TURN * 1e6)
            assert len(senders) == TURN
            other_work += 1
            began = time.thread_time()
            build.write_answers(senders, [ANSWER] * TURN)
            answering.append((time.thread_time() - began) / TURN * 1e6)
    os.wait()
    for build, spent in zip(builds, costs, strict=True):
        print(
            "TLS  " if is_secure else "plain", *(f"{statistics.median(each):6.2f} us" for each in spent), build.__file__
        )


measure(False)
measure(True)
