"""Hosts as operators write them, and looking up their addresses."""

import asyncio
import contextlib
import ipaddress
import re
import socket
from concurrent.futures import Future
from functools import cache
from typing import Any

from kestrel.errors import Invalid
from kestrel.python import Threads

EVERYWHERE = ("0.0.0.0", "")
"""Every IPv4 address, and every address of both families."""
STALE_AFTER_S = 0.2
"""A name whose look-up fails, or takes longer, keeps its last addresses. A handshake shows who is there now."""
_LOOK_UPS_AT_ONCE = 256
_NAME = re.compile(r"([a-z0-9_-]+\.)*[a-z0-9_-]+\.?")

Addresses = list[tuple[Any, ...]]
"""As `socket.getaddrinfo` gives them."""
_under_way: dict[str, Future[None]] = {}
_last_found: dict[str, Addresses] = {}


def host_of(text: str, setting: str) -> str:
    """The one spelling of a name or address. `::` becomes the empty host, since servers would take only IPv6 on it."""
    host = text.strip()
    with contextlib.suppress(ValueError):
        address = str(ipaddress.ip_address(host.removeprefix("[").removesuffix("]")))
        return "" if address == "::" else address
    with contextlib.suppress(UnicodeError):
        name = host.encode("idna").decode().lower()
        if not name or _NAME.fullmatch(name):
            return name
    raise Invalid(f"{setting} must be a host name or an IP address, with no scheme or port, not {text!r}")


def is_loopback(host: str) -> bool:
    try:
        found = socket.getaddrinfo(host, None)
    except (OSError, UnicodeError):
        return False
    return all(ipaddress.ip_address(address[0]).is_loopback for *_, address in found)


def certified_name(host: str) -> str:
    """Certificates hold a name without its final dot (RFC 6066, section 3), and an address without its zone."""
    return host.removesuffix(".").partition("%")[0]


async def look_up(host: str, port: int) -> Addresses:
    """Each name has a thread of its own. The event loop's own look-ups share two, which dead machines' names block."""
    with contextlib.suppress(socket.gaierror):
        return list(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST))
    if host not in _under_way or _under_way[host].done():
        _under_way[host] = _threads().submit(_find, host)
    try:
        async with asyncio.timeout(STALE_AFTER_S if host in _last_found else None):
            await asyncio.shield(asyncio.wrap_future(_under_way[host]))
    except OSError:
        if host not in _last_found:
            raise
    return [(*kind, (address[0], port, *address[2:])) for *kind, address in _last_found[host]]


def _find(host: str) -> None:
    _last_found[host] = list(socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM))


@cache
def _threads() -> Threads:
    return Threads(_LOOK_UPS_AT_ONCE, "names")
