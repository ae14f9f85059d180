"""What it costs to decrypt a request of two records and to encrypt its answer, with cold sessions. No system calls.

gcc -O2 -shared -fPIC $(python3-config --includes) linked.c -lssl -o /tmp/linked.so
pip install pyopenssl && PYTHONPATH=/tmp python record_costs.py
"""

import contextlib
import functools
import ssl
import statistics
import tempfile
import time
from pathlib import Path

import linked
import numpy as np
from OpenSSL import SSL

from kestrel.bench import tls

SESSIONS, RECORD = 1000, 16384
HEAD, BODY, ANSWER = b"h" * 300, b"b" * 10_000, b"a" * 350
flags = tls.certify_loopback(Path(tempfile.mkdtemp()))
context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
context.load_cert_chain(*(flag.split("=")[1] for flag in flags[:2]))
context.set_ecdh_curve("prime256v1")
shared, text = (ssl.MemoryBIO(), ssl.MemoryBIO()), memoryview(bytearray(1 << 17))


class OwnBuffers:
    def __init__(self, buffers=None):
        self.incoming, self.outgoing = buffers or (ssl.MemoryBIO(), ssl.MemoryBIO())
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_side=True)
        self.private, self.read, self.write = self.tls._sslobj, self.tls._sslobj.read, self.tls._sslobj.write
        down, self.up = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.client = tls.client_context().wrap_bio(down, self.up, server_hostname="127.0.0.1")
        for end in (self.client, self.tls) * 2:
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
            self.incoming.write(self.up.read()), down.write(self.outgoing.read())

    def decrypt(self, received):
        records = []
        self.incoming.write(received)
        while self.incoming.pending:
            records.append(self.tls.read(RECORD))
        return b"".join(records)

    def encrypt(self, content):
        self.tls.write(content)
        return self.outgoing.read()


class SharedBuffers(OwnBuffers):
    def __init__(self):
        super().__init__(shared)


class InPlace(SharedBuffers):
    def decrypt(self, received):
        size = 0
        self.incoming.write(received)
        while self.incoming.pending:
            size += self.tls.read(RECORD, text[size:])
        return bytes(text[:size])


class Private(SharedBuffers):
    def decrypt(self, received):
        size = 0
        self.incoming.write(received)
        while self.incoming.pending:
            size += self.read(RECORD, text[size:])
        return bytes(text[:size])

    def encrypt(self, content):
        self.write(content)
        return self.outgoing.read()


class Linked(SharedBuffers):
    def decrypt(self, received):
        return linked.decrypt(self.private, received)

    def encrypt(self, content):
        return linked.encrypt(self.private, content)


class PyOpenSsl:
    """The newer OpenSSL inside `cryptography`, through its thinnest bindings."""

    suite = b"TLS_AES_256_GCM_SHA384"
    buffer, library = SSL._ffi.new("char[]", 1 << 17), SSL._lib

    def __init__(self):
        self.tls = SSL.Connection(self.context(self.suite))
        self.tls.set_accept_state()
        down, self.up = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.client = tls.client_context().wrap_bio(down, self.up, server_hostname="127.0.0.1")
        for end in (self.client, self.tls) * 3:
            with contextlib.suppress(ssl.SSLWantReadError, SSL.WantReadError):
                end.do_handshake()
            if self.up.pending:
                self.tls.bio_write(self.up.read())
            with contextlib.suppress(SSL.WantReadError):
                down.write(self.tls.bio_read(1 << 16))
        self.parts = self.tls._ssl, self.tls._into_ssl, self.tls._from_ssl

    @staticmethod
    @functools.cache
    def context(suite):
        context = SSL.Context(SSL.TLS_SERVER_METHOD)
        context.use_certificate_file(flags[0].split("=")[1]), context.use_privatekey_file(flags[1].split("=")[1])
        context.set_tls13_ciphersuites(suite), context.set_mode(SSL.MODE_RELEASE_BUFFERS)
        return context

    def decrypt(self, received):
        self.library.BIO_write(self.parts[1], received, len(received))
        size = self.library.SSL_read(self.parts[0], self.buffer, RECORD)
        size += self.library.SSL_read(self.parts[0], self.buffer + size, RECORD)
        assert size == len(HEAD) + len(BODY)
        return SSL._ffi.unpack(self.buffer, size)

    def encrypt(self, content):
        self.library.SSL_write(self.parts[0], content, len(content))
        return SSL._ffi.unpack(self.buffer, self.library.BIO_read(self.parts[2], self.buffer, RECORD))


class PyOpenSsl128(PyOpenSsl):
    suite = b"TLS_AES_128_GCM_SHA256"


designs = OwnBuffers, SharedBuffers, InPlace, Private, Linked, PyOpenSsl, PyOpenSsl128
kinds = {kind: [kind() for _ in range(SESSIONS)] for kind in designs}
print(ssl.OPENSSL_VERSION, "against", SSL.OpenSSL_version(SSL.OPENSSL_VERSION).decode())
costs, other_work = {kind: ([], []) for kind in kinds}, np.zeros(64 << 20, np.uint8)
for _ in range(25):
    for kind, sessions in kinds.items():
        requests = [(each.client.write(HEAD), each.client.write(BODY), each.up.read())[2] for each in sessions]
        for step, inputs, spent in zip(
            (kind.decrypt, kind.encrypt), (requests, [ANSWER] * SESSIONS), costs[kind], strict=False
        ):
            other_work += 1
            began = time.thread_time()
            for each, data in zip(sessions, inputs, strict=False):
                step(each, data)
            spent.append((time.thread_time() - began) / SESSIONS * 1e6)
for kind, spent in costs.items():
    print(f"{kind.__name__:15}", *(f"{statistics.median(each):6.2f} us" for each in spent))
