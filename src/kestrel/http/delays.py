"""What a TLS relay may no longer pass on after it has let it wait. Pure.

The server can't see that wait, and the relay doesn't parse HTTP. So it looks for telltale bytes, and ends the
connection when in doubt: that costs the client a retry, and never changes what anyone said.
"""

import re

from kestrel import limits

TRANSIT_S = 0.25
"""A shorter wait counts as part of the network's."""
DATED_READS = b"GET /v1/counts", b"GET /v1/spend"
HARMLESS = b"POST /v1/events", b"GET "
"""Such requests can undo nothing, however late they come."""
_UNSTATED_AGE_MS = 2000
"""Assumed for an answer that is fresh but gives no age, such as CSV or a 304."""
_FRESH = re.compile(rb'"stale":false(?:,"age_ms":(\d{1,9}))?')
_WRITE = re.compile(rb"(?:POST|PUT|PATCH|DELETE) +(?!/v1/events[ ?])\S+ +HTTP/1\.\d\r?\n")


def has_gone_stale(output: bytes, waited_s: float, is_dated: bool) -> bool:
    """Whether it calls counts fresh that no longer are. `is_dated` says that its client has asked for counts."""
    ages_ms = [int(age or _UNSTATED_AGE_MS) for age in _FRESH.findall(output)]
    if is_dated and not ages_ms and output.startswith((b"HTTP/1.1 200", b"HTTP/1.1 304")):
        ages_ms = [] if b'"stale":true' in output or b"text/event-stream" in output else [_UNSTATED_AGE_MS]
    return bool(ages_ms) and max(ages_ms) + 1000 * waited_s > limits.STALE_AFTER_MS


def begins_write(data: bytes) -> bool:
    return _WRITE.match(data) is not None


def may_hold_write(data: bytes, is_first: bool) -> bool:
    """The first input after a wait may continue any request, unless it begins a new one."""
    return (is_first and not data.startswith(HARMLESS)) or _WRITE.search(data) is not None
