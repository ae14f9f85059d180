"""Opens a connection, with a short time limit on the one step that a silent network would drag out."""

import asyncio
import socket
import ssl
from contextlib import suppress
from functools import partial

from kestrel.errors import Unreachable
from kestrel.hosts import certified_name, look_up
from kestrel.http.tls import Session
from kestrel.net.connection import HANDSHAKE_S, Dialled
from kestrel.net.encryption import Encryption

CONNECT_S = 0.9
"""A fresh attempt every second finds a healed network sooner than TCP's own retries, which back off."""


async def dial(address: str, connection: Dialled, tls: ssl.SSLContext | None) -> None:
    host, port = _split(address)
    sock = await _connect(host, port)
    try:
        connection.encryption = Encryption(Session(tls, sock, certified_name(host)), False) if tls else None
    except (OSError, ValueError):  # The second, for a name that no certificate could hold.
        sock.close()
        raise
    await asyncio.get_running_loop().create_connection(lambda: connection, sock=sock)
    try:
        await connection.greeted.wait()
    finally:
        if not connection.usable:
            connection.abort()
    if not connection.usable:
        if connection.tls_error:
            try:
                raise connection.tls_error
            finally:
                connection.tls_error = None  # Its traceback would keep the connection in a cycle.
        unexplained = "no handshake; it is stalled, or differs in its name, cluster secret or TLS setting"
        raise Unreachable(connection.refusal or unexplained)


async def try_tls(address: str, tls: ssl.SSLContext) -> None:
    """Makes only the handshake. A greeting would take the place of the connection that is in use."""
    host, port = _split(address)
    connect = partial(asyncio.get_running_loop().create_connection, ssl=tls, server_hostname=certified_name(host))
    transport, _ = await connect(asyncio.Protocol, sock=await _connect(host, port))
    transport.abort()


async def is_listening(address: str) -> bool:
    try:
        (await _connect(*_split(address))).close()
    except OSError:
        return False
    return True


async def only_listens(address: str) -> bool:
    """Whether a kernel takes the connection, and no process notices its end."""
    with suppress(OSError), await _connect(*_split(address)) as sock:
        sock.shutdown(socket.SHUT_WR)
        try:
            await asyncio.wait_for(asyncio.get_running_loop().sock_recv(sock, 1), HANDSHAKE_S)
        except TimeoutError:
            return True
    return False


async def has_stopped(address: str) -> bool:
    """Only if its machine refuses the connection. A silent node may be paused or cut off."""
    try:
        (await _connect(*_split(address))).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False


def _split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


async def _connect(host: str, port: int) -> socket.socket:
    failure = OSError(f"{host} has no address")
    for family, kind, protocol, _, address in await look_up(host, port):
        try:
            return await _attempt(socket.socket(family, kind, protocol), address)
        except OSError as error:
            failure = error
    raise failure


async def _attempt(sock: socket.socket, address: tuple[object, ...]) -> socket.socket:
    try:
        sock.setblocking(False)
        async with asyncio.timeout(CONNECT_S):
            await asyncio.get_running_loop().sock_connect(sock, address)
    except BaseException as error:
        # If it was this process that stalled, the kernel has connected meanwhile.
        if not (isinstance(error, TimeoutError) and _is_connected(sock)):
            sock.close()
            raise
    return sock


def _is_connected(sock: socket.socket) -> bool:
    try:
        sock.getpeername()
    except OSError:
        return False
    return True
