"""Turns the values of queued messages into events.

A value is a JSON object, an array of them, or NDJSON. A schema registry's serializer puts a zero byte and the four
bytes of a schema's id before it.
"""

import re
from collections.abc import Callable, Iterable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.errors import Invalid
from kestrel.loading.jsonfile import taken_apart
from kestrel.loading.jsonrows import garbled, has_key, record_of
from kestrel.loading.mapping import Mapping, advice_on
from kestrel.loading.measures import mapped_messages
from kestrel.loading.rows import Events, lines_of

SEARCHED_MESSAGES = 10_000
FRAME_BYTES = 5
_BOM = "\ufeff".encode()
_STRING = rb'"(?:[^"\\]++|\\.)*+"'
_is_like_json = re.compile(rb'[{[].*[}\]]|(?:\[\s*)?\{\s*"[^\0-\x08].*|null', re.DOTALL).fullmatch
"""Also if it is cut short."""
_to_bracket = re.compile(rb'(?:[^"\[\]{}]++|%b)*+[\[\]{}]' % _STRING, re.DOTALL).match
_to_bracket_or_comma = re.compile(rb'(?:[^"\[\]{},]++|%b)*+[\[\]{},]' % _STRING, re.DOTALL).match


def to_events(
    values: Sequence[bytes],
    mapping: Mapping,
    names: Sequence[str] = (),
    is_unset: Callable[[int, str], bool] | None = None,
) -> Events:
    """Each event's line is the index of its message. For making ids, `names` holds a unique one for each message."""
    data, lines = b"\n".join([*values, b""]), np.arange(len(values))
    if data.count(b"\n") != len(values) or not all(value[:1] == b"{" for value in values):
        texts = [_texts(value) for value in values]
        lines = lines.repeat([*map(len, texts)])
        data = b"\n".join([*(text for each in texts for text in each), b""])
    readable = data if data.isascii() else data.decode(errors="replace").encode()
    events = taken_apart(Events(lines, lines_of(readable)))
    if mapping.make_ids:
        places = pa.array(np.arange(len(events.lines)) - events.lines.searchsorted(events.lines)).cast(pa.string())
        events.ids = pc.binary_join_element_wise(pa.array(names, pa.string()).take(events.lines), places, "-")
    events = mapped_messages(events, mapping, is_unset) if len(lines) else events
    suspect = () if readable == data else garbled(events)
    lossy = (
        at for at in suspect if (text := _text(values[events.lines[at]])).decode(errors="replace").encode() != text
    )
    return events.without(dict.fromkeys(lossy, "an id or name is not valid text; send it as UTF-8"))


def is_binary(value: bytes) -> bool:
    """Whether it has a schema registry's framing around something other than JSON, such as Avro or Protobuf."""
    return _is_framed(value) and not _is_like_json(_text(value))


def _is_framed(value: bytes) -> bool:
    return value[:1] == b"\0" and len(value) > FRAME_BYTES


def _text(value: bytes) -> bytes:
    return value[FRAME_BYTES * _is_framed(value) :].removeprefix(_BOM).strip()


def _texts(value: bytes) -> list[bytes]:
    """One line for each event. What is not JSON stays as it is, to be rejected with its reason."""
    if (value := _text(value))[:1] == b"{" and b"\n" not in value:
        return [value]
    items = _items(value if value[:1] == b"[" else b"[%b]" % value) if value.startswith((b"{", b"[")) else None
    # A tab is what a line end is: a space between values, and a flaw within a string.
    lines = value.split(b"\n") if items is None else [item.replace(b"\n", b"\t") for item in items]
    return [line for line in lines if line.replace(_BOM, b"").strip()]


def _items(array: bytes) -> list[bytes] | None:
    """None unless it is one array. It looks only at brackets, so that a flaw in one item costs no other."""
    items, depth, start, at = [], 1, 1, 1
    while depth and (found := (_to_bracket if depth > 1 else _to_bracket_or_comma)(array, at)):
        at = found.end()
        if (mark := array[at - 1 : at]) in b"[{":
            if depth == 1 and array[start : at - 1].strip():
                return None
            depth += 1
        elif (depth := depth - (mark != b",")) == 0 or mark == b",":
            items.append(array[start : at - 1].strip())
            start = at
    return items if not depth and at == len(array) else None


class Gate:
    """Holds messages back while the flags look wrong, since a committed message is never read again."""

    def __init__(self, mapping: Mapping) -> None:
        self._missing = set() if mapping.is_identity else {*mapping.needed_keys, *mapping.renamed}
        """The keys that the mapping names, until each has turned up. One may be a typing error."""
        self._searched = 0

    @property
    def reason(self) -> str:
        """Empty while messages may pass."""
        return f"sending nothing until a message has {' and '.join(sorted(self._missing))}" if self._missing else ""

    def add(self, values: Iterable[bytes]) -> None:
        for value in values if self._missing else ():
            for text in _texts(value):
                record = record_of(text.decode(errors="replace")) or {}
                self._missing = {key for key in self._missing if not has_key(record, key)}
            if not self._missing:
                break
            self._searched += 1
        if self._missing and self._searched >= SEARCHED_MESSAGES:
            names = " or ".join(sorted(self._missing))
            raise Invalid(f"none of {self._searched:,} messages has {names}; {advice_on(self._missing)}")
