"""A sender's file of rejected events. It is opened for each write, so it may be moved away at any time."""

import logging
from collections.abc import Sequence
from pathlib import Path

import msgspec

from kestrel.client import diskqueue
from kestrel.client.delivery import Rejection
from kestrel.times import format_time, now_ms

log = logging.getLogger("kestrel.client")


def write_rejects(path: Path, rejections: Sequence[Rejection]) -> None:
    """Blocks until they are synced. If that fails it logs the events, since a queue on a full disk must still drain."""
    now = format_time(now_ms())
    records = [
        {"time": now, "reason": each.reason, "temporary": each.temporary, "content": _text(each)} for each in rejections
    ]
    try:
        diskqueue.append(path, msgspec.json.Encoder().encode_lines(records), sync=True)
    except OSError as error:
        for each in rejections:
            log.error("can't add a rejected event to %s (%s): %s", path, error.strerror, _text(each))


def _text(rejection: Rejection) -> str:
    return rejection.event.decode(errors="backslashreplace")
