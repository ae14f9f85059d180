"""Turns the values of queued messages into events.

A value is a JSON object, an array of them, or NDJSON. A schema registry's serializer puts a zero byte and the four
bytes of a schema's id before it.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.errors import Invalid
from kestrel.loading.jsonfile import taken_apart
from kestrel.loading.jsonrows import garbled, has_key, mapped, record_of
from kestrel.loading.mapping import NAMES, Mapping, advice_on
from kestrel.loading.rows import Events, Reject, lines_of

SEARCHED_MESSAGES = 10_000
NOT_JSON = "has a schema registry's framing around Avro or Protobuf, and only JSON can be read"
_FRAME_BYTES = 5
_BOM = "\ufeff".encode()
_items = msgspec.json.Decoder(list[msgspec.Raw]).decode


def to_events(values: Sequence[bytes], mapping: Mapping, names: Sequence[str] = ()) -> Events:
    """Each event's line is the index of its message. For making ids, `names` holds a unique one for each message."""
    data, lines, rejects = b"\n".join([*values, b""]), np.arange(len(values)), []
    if data.count(b"\n") != len(values) or not all(value[:1] == b"{" for value in values):
        texts = [_texts(value) for value in values]
        rejects = [Reject(line, NOT_JSON, "") for line, each in enumerate(texts) if each is None]
        lines = lines.repeat([len(each or ()) for each in texts])
        data = b"\n".join([*(text for each in texts for text in each or ()), b""])
    readable = data if data.isascii() else data.decode(errors="replace").encode()
    events = taken_apart(Events(lines, lines_of(readable)))
    if mapping.make_ids:
        places = pa.array(np.arange(len(events.lines)) - events.lines.searchsorted(events.lines)).cast(pa.string())
        events.ids = pc.binary_join_element_wise(pa.array(names, pa.string()).take(events.lines), places, "-")
    events = mapped(events, mapping) if len(lines) else events
    events.rejects = rejects + events.rejects
    return events if readable == data else events.without(garbled(events, NAMES, "send it as UTF-8"))


def _texts(value: bytes) -> list[bytes] | None:
    """One line for each event. What is not JSON stays as it is, to be rejected with its reason, unless it is framed."""
    is_framed = value[:1] == b"\0" and len(value) > _FRAME_BYTES
    value = value[_FRAME_BYTES * is_framed :].removeprefix(_BOM).strip()
    if value[:1] == b"{" and b"\n" not in value:
        return [value]
    if is_framed and value[:1] not in (b"{", b"["):
        return None
    with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        items = map(bytes, _items(value)) if value.startswith(b"[") else [value]
        return [msgspec.json.format(item, indent=-1) for item in items]
    return [line for line in value.split(b"\n") if line.replace(_BOM, b"").strip()]


class Gate:
    """Holds messages back while the flags or the format look wrong, since a committed message is never read again."""

    def __init__(self, mapping: Mapping) -> None:
        self._missing = set() if mapping.is_identity else mapping.needed_keys
        """The keys that the mapping names, until each has turned up. One may be a typing error."""
        self._searched = 0
        self._binary = 0
        """Framed messages that are not JSON, since the last batch with one that is."""

    @property
    def reason(self) -> str:
        """Empty while messages may pass."""
        if self._binary:
            return f"sending and committing nothing until a message is JSON; the last {NOT_JSON}"
        return f"sending nothing until a message has {' and '.join(sorted(self._missing))}" if self._missing else ""

    def add(self, values: Iterable[bytes]) -> None:
        has_text = False
        for value in values:
            texts = _texts(value)
            has_text |= bool(texts)
            self._binary += texts is None
            for text in texts or () if self._missing else ():
                record = record_of(text.decode(errors="replace")) or {}
                self._missing = {key for key in self._missing if not has_key(record, key)}
            if has_text and not self._missing:
                break
            self._searched += 1
        self._binary *= not has_text
        if self._binary >= SEARCHED_MESSAGES:
            raise Invalid(f"each of the last {self._binary:,} messages {NOT_JSON}; none of them was committed")
        if self._missing and self._searched >= SEARCHED_MESSAGES:
            names = " or ".join(sorted(self._missing))
            raise Invalid(f"none of {self._searched:,} messages has {names}; {advice_on(self._missing)}")
