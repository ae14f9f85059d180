"""Turns the values of queued messages into events.

A value is a JSON object, an array of them, or NDJSON. A schema registry's serializer puts a zero byte and the four
bytes of a schema's id before it.
"""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.loading.jsonfile import taken_apart
from kestrel.loading.mapping import Mapping
from kestrel.loading.measures import mapped_messages
from kestrel.loading.rows import Events, lines_of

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
    json, lines = _as_lines(values), np.arange(len(values))
    if len(json) != len(values) or pc.starts_with(json, "{").false_count:
        texts = [_texts(value) for value in values]
        json, lines = _as_lines(text for each in texts for text in each), lines.repeat([*map(len, texts)])
    events = taken_apart(Events(lines, json))
    if mapping.make_ids:
        places = pa.array(np.arange(len(events.lines)) - events.lines.searchsorted(events.lines)).cast(pa.string())
        events.ids = pc.binary_join_element_wise(pa.array(names, pa.string()).take(events.lines), places, "-")
    return mapped_messages(events, mapping, is_unset) if len(lines) else events


def _as_lines(texts: Iterable[bytes]) -> pa.Array:
    """A bad byte becomes half of a surrogate pair. As in the API, that is U+FFFD, but is rejected in an id or name."""
    lines = lines_of(data := b"\n".join([*texts, b""]))
    with suppress(pa.ArrowInvalid):
        lines.validate(full=True)
        return lines
    return lines_of(data.decode(errors="surrogateescape").encode(errors="backslashreplace"))


def texts_in(values: Iterable[bytes]) -> Iterator[str]:
    return (text.decode(errors="replace") for value in values for text in _texts(value))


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
