"""How messages and errors become frame bodies."""

import logging
from functools import cache
from typing import Any

import msgspec

from kestrel import levels
from kestrel.errors import KestrelError, Unavailable, Unreachable
from kestrel.net.frames import Malformed

log = logging.getLogger(__name__)
encode = msgspec.msgpack.Encoder().encode


def for_peer(message: object, level: int) -> object:
    """An earlier release refuses some fields that it doesn't know, even at their defaults, and drops the others."""
    if name := levels.novelty(message, level, is_message=True):
        _report_leak(name, level)
    return levels.trimmed(message, level)


@cache
def _report_leak(name: str, level: int) -> None:
    """Only once, since a message may be sent all the time."""
    log.error("%s was sent to a node of level %d, which doesn't know it. This is a bug", name, level)


@cache
def _decoder(message_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(message_type)


def decode(body: bytes | memoryview, message_type: Any) -> Any:
    try:
        return _decoder(message_type).decode(body)
    except (ValueError, RecursionError, OverflowError, msgspec.DecodeError) as error:
        raise Malformed(f"a body is not a valid {message_type}: {error}") from error


def for_caller(error: KestrelError) -> KestrelError:
    """A handler's own unsent request says nothing about the request that it was handling."""
    return Unavailable(str(error)) if isinstance(error, Unreachable) else error


def encode_error(error: KestrelError) -> bytes:
    lineage = [cls.__name__ for cls in type(error).__mro__ if issubclass(cls, KestrelError)]
    return encode((lineage[::-1][1:], str(error)[:4000]))


def decode_error(body: bytes | memoryview) -> KestrelError:
    """Rebuilds the error as the nearest class that this process knows and that takes just a message."""
    lineage, message = decode(body, tuple[list[str], str])
    found = KestrelError
    for name in lineage:
        plain = (cls for cls in found.__subclasses__() if "__init__" not in vars(cls))
        found = next((cls for cls in plain if cls.__name__ == name), found)
    return found(message)
