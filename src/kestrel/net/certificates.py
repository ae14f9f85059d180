"""TLS contexts that follow their PEM files, so that certificates are renewed without a restart."""

import asyncio
import contextlib
import logging
import ssl
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from kestrel.hosts import certified_name
from kestrel.net.expiry import expiry
from kestrel.net.tls import Tls, trusting
from kestrel.resources import memory_file

log = logging.getLogger(__name__)

READ_EVERY_S = 1.0
_NO_CHECK_TIME = 0x200000
"""OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which `ssl` has no name."""
_OTHER_HOST = (62, 64)
"""X509_V_ERR_HOSTNAME_MISMATCH and X509_V_ERR_IP_ADDRESS_MISMATCH."""
_OTHER_PURPOSE = 26
"""X509_V_ERR_INVALID_PURPOSE."""
_LAST_S = 300
"""This close to its end, a certificate is worth less than one that only etcd may refuse."""
_FLIGHTS = 4


class PemFiles(Tls, Protocol):
    """Each context is made anew from the files."""

    @property
    def paths(self) -> tuple[str, ...]: ...

    def at(self, *paths: str) -> "PemFiles":
        """The same, from other files."""


class _Loaded(NamedTuple):
    client: ssl.SSLContext
    server: ssl.SSLContext
    expires: float
    content: list[bytes]
    only_for_servers: bool


class Certificates:
    """Open connections keep the certificate that they began with."""

    def __init__(self, files: PemFiles, host: str, first: list[bytes] | None = None, for_etcd: bool = False) -> None:
        """A node's child begins with the node's `content` as `first`, since the node may have refused the files."""
        self.alarm = ""
        self._files, self._host, self._for_etcd = files, host, for_etcd
        self._loaded = self._load(first or self._read())
        self._sound: list[bytes] | None = self.content
        """What was last loaded and found sound."""
        try:
            _handshake(self._loaded.client, self._loaded.server, host)
        except ssl.SSLError as error:
            self._sound = None
            self._complain(error)
        with self._in_memory(self.content) as copies:
            self._listening = copies.server_context()
        self._listening.sni_callback = self._choose

    @property
    def content(self) -> list[bytes]:
        """Of the files, as they were when the certificate in use was loaded."""
        return self._loaded.content

    @property
    def expires(self) -> float:
        """When the first link of the chain in use ends, in epoch seconds. 0 if no trusted authority has signed it."""
        return self._loaded.expires

    def client_context(self) -> ssl.SSLContext:
        """Ask again for each connection."""
        return self._loaded.client

    def server_context(self) -> ssl.SSLContext:
        return self._listening

    async def run(self) -> None:
        while True:
            await asyncio.sleep(READ_EVERY_S)
            await asyncio.to_thread(self.reload)

    def reload(self) -> None:
        """Takes changed files only if a peer with the same authority would accept them now."""
        try:
            if (content := self._read()) == self._sound and 0 < self.expires < time.time():
                raise ValueError("it has expired, and peers refuse new connections")
            if content != self._sound:
                loaded = self._load(content)
                _handshake(loaded.client, loaded.server, self._host)
                drops_usage = loaded.only_for_servers and not self._loaded.only_for_servers
                if self._for_etcd and drops_usage and time.time() < self.expires - _LAST_S:
                    raise ValueError("no clientAuth among its key usages; restart the node only if etcd needs none")
                self._sound, self._loaded = content, loaded
                log.info("now using the certificate in %s", self._files.paths[0])
            self.alarm = ""
        except (OSError, ValueError) as error:
            self._complain(error)

    def _complain(self, error: Exception) -> None:
        cause = getattr(error, "verify_message", None) or getattr(error, "reason", None) or str(error)
        alarm = f"tls: {', '.join(self._files.paths)} can't be used ({cause}), so the node keeps what it last loaded"
        if alarm != self.alarm:
            log.warning("%s", alarm)
        self.alarm = alarm

    def _read(self) -> list[bytes]:
        return [Path(path).read_bytes() for path in self._files.paths]

    @contextlib.contextmanager
    def _in_memory(self, content: list[bytes]) -> Iterator[PemFiles]:
        """`ssl` loads keys only from paths."""
        with contextlib.ExitStack() as stack:
            copies = [stack.enter_context(open(memory_file("pem"), "wb")) for _ in content]
            for copy, data in zip(copies, content, strict=True):
                copy.write(data)
                copy.flush()
            yield self._files.at(*(f"/proc/self/fd/{copy.fileno()}" for copy in copies))

    def _load(self, content: list[bytes]) -> _Loaded:
        with self._in_memory(content) as copies:
            server, client = copies.server_context(), copies.client_context()
            expires, only_for_servers = _expires(copies, server), _is_only_for_servers(copies)
        server.set_alpn_protocols(["http/1.1"])
        return _Loaded(client, server, expires, content, only_for_servers)

    def _choose(self, connection: ssl.SSLSocket | ssl.SSLObject, name: str | None, _: ssl.SSLContext) -> None:
        """OpenSSL calls this early in each handshake, also if the client names no host."""
        connection.context = self._loaded.server


def _handshake(client: ssl.SSLContext, server: ssl.SSLContext, host: str | None) -> Any:
    """Connects the two in memory, and returns the server's certificate. Raises what a peer would meet."""
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    ends = (
        client.wrap_bio(down, up, server_hostname=host and certified_name(host)),
        server.wrap_bio(up, down, server_side=True),
    )
    for end in ends * _FLIGHTS:
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    return ends[0].getpeercert()


def is_for_another_host(files: Tls, host: str) -> bool:
    try:
        _handshake(files.client_context(), files.server_context(), host)
    except ssl.SSLError as error:
        return getattr(error, "verify_code", 0) in _OTHER_HOST
    return False


def _is_only_for_servers(files: PemFiles) -> bool:
    client, server = files.client_context(), files.server_context()
    client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
    server.verify_mode, server.verify_flags = ssl.CERT_REQUIRED, client.verify_flags | _NO_CHECK_TIME
    server.load_verify_locations(files.paths[-1])
    try:
        _handshake(client, server, None)
    except ssl.SSLError as error:
        return getattr(error, "verify_code", 0) == _OTHER_PURPOSE
    return False


def _expires(files: PemFiles, server: ssl.SSLContext) -> float:
    def shown_to(client: ssl.SSLContext) -> Any:
        client.check_hostname = False
        client.verify_flags |= _NO_CHECK_TIME
        with contextlib.suppress(ssl.SSLError):
            return _handshake(client, server, None)

    if not (own := shown_to(client := files.client_context())):
        return 0.0
    intermediates = trusting(files.paths[0]).get_ca_certs()
    named = [each["issuer"] for each in (own, *intermediates)]
    # While an authority is being replaced, two may have the same name. Only a handshake shows which of them signed.
    authorities = [
        each
        for each, der in zip(client.get_ca_certs(), client.get_ca_certs(binary_form=True), strict=True)
        if each["subject"] not in named or shown_to(trusting(cadata=der))
    ]
    return expiry(own, [*intermediates, *authorities])
