"""One message between two nodes, with cold caches: OpenSSL on the socket itself, against memory buffers and plain TCP.

It prints the sender's and the receiver's microseconds. See `journal/lighter-loops.md`.
"""

import contextlib
import os
import socket
import ssl
import statistics
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

from kestrel.bench import tls
from kestrel.workers.memory import keep_freed_buffers

SLICE = 256 << 10
AGAIN = ssl.SSLWantReadError, BlockingIOError


def connected():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        near, (far, _) = socket.create_connection(listener.getsockname(), timeout=5), listener.accept()
    near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
    return near, far


def plain(*_):
    near, far = connected()
    return near.sendall, far.recv_into


def direct(client, server):
    near, far = connected()
    far = server.wrap_socket(far, server_side=True, do_handshake_on_connect=False)
    (answering := threading.Thread(target=far.do_handshake)).start()
    near = client.wrap_socket(near, server_hostname="127.0.0.1")
    answering.join()

    def send(message):
        near.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        near.sendall(message)
        near.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)

    return send, far.recv_into


def through_memory(client, server):
    near, far = connected()
    out, into, back = ssl.MemoryBIO(), ssl.MemoryBIO(), ssl.MemoryBIO()
    writer, reader = client.wrap_bio(back, out, server_hostname="127.0.0.1"), server.wrap_bio(into, back, True)
    for end in (writer, reader) * 3:
        with contextlib.suppress(*AGAIN):
            end.do_handshake()
        into.write(out.read())
    records, content = memoryview(bytearray(SLICE)), memoryview(bytearray(2 * SLICE))

    def send(message):
        for start in range(0, len(message), SLICE):
            writer.write(message[start : start + SLICE])
            near.sendall(out.read())

    def receive(target):
        into.write(records[: far.recv_into(records)])
        size = 0
        with contextlib.suppress(*AGAIN):
            while into.pending:
                size += reader.read(SLICE, content[size:])
        target[:size] = content[:size]
        return size

    return send, receive


def cost_us(send, receive, message):
    began = time.thread_time()
    send(message)
    sent, rest = time.thread_time(), memoryview(np.empty(len(message), np.uint8))
    while rest:
        rest = rest[receive(rest) :]
    return 1e6 * (sent - began), 1e6 * (time.thread_time() - sent)


def main():
    keep_freed_buffers()
    with tempfile.TemporaryDirectory() as folder:
        tls.certify_loopback(Path(folder))
        client, server = tls.client_context(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server.load_cert_chain(*tls.files_in(Path(folder)))
    ways = {way.__name__: way(client, server) for way in (plain, through_memory, direct)}
    other_work = np.zeros(16 << 20, np.uint8)
    for size in 100, 40_000, 160_000, 500_000:
        message, costs = memoryview(os.urandom(size)), {name: [] for name in ways}
        for name in [*ways] * 60:
            other_work += 1
            costs[name].append(cost_us(*ways[name], message))
        print(
            size,
            {name: [round(statistics.median(end)) for end in zip(*each, strict=True)] for name, each in costs.items()},
        )


if __name__ == "__main__":
    main()
