"""Holds JSON events back until each key that the flags name has turned up in one.

Any event may lack a key, so only its absence from all shows a typing error. By then nothing must have been sent or
committed, because a second run would only add duplicates of the events that lack the field.
"""

import json
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress

from kestrel.errors import Invalid
from kestrel.limits import MIB
from kestrel.loading.mapping import Mapping, advice_on
from kestrel.loading.paths import has_key
from kestrel.loading.rows import Events, shown

SEARCHED_BYTES = 128 * MIB
SEARCHED_MESSAGES = 10_000


class Gate:
    def __init__(self, mapping: Mapping) -> None:
        self._wanted = set() if mapping.is_identity else {*mapping.needed_keys, *mapping.renamed} - {*mapping.optional}
        self.missing, self.searched = {*self._wanted}, 0
        self.first: list[str] | None = None
        """The keys of the first object."""
        self._noted = set[int]()

    @property
    def reason(self) -> str:
        """Empty while messages may pass."""
        return f"sending nothing until a message has {' and '.join(sorted(self.missing))}" if self.missing else ""

    def add(self, texts: Iterable[str]) -> None:
        for text in texts if self.missing else ():
            self.searched += 1
            with suppress(ValueError, RecursionError):
                if isinstance(record := json.loads(text), dict):
                    self.first = [*record] if self.first is None else self.first
                    self.missing = {key for key in self.missing if not has_key(record, key)}
            if not self.missing:
                return

    def check(self, where: str) -> None:
        if self.missing:
            raise Invalid(
                f"no {where} has {' or '.join(sorted(self.missing))}; the first has "
                f"{', '.join(map(shown, (self.first or [])[:30])) or 'no keys'}; {advice_on(self.missing)}, "
                "or pass --optional KEY for one that is only rare"
            )

    def noted_in(self, metadata: str) -> str:
        """A commit's metadata with the keys that have turned up, so that no later consumer waits for a rare one."""
        found = sorted({*self._noted, *map(_digest, self._wanted - self.missing)})
        return metadata and json.dumps(json.loads(metadata) | {"keys": found}, separators=(",", ":"))

    def take_earlier(self, metadata: str) -> None:
        """Metadata of 0.7.0 has no keys and proves none, since it may have been written with other flags."""
        with suppress(ValueError, TypeError, KeyError):
            if (noted := json.loads(metadata))["kestrel"]:
                self._noted.update(map(int, noted.get("keys", ())))
        self.missing = {key for key in self.missing if _digest(key) not in self._noted}


def _digest(key: str) -> int:
    return zlib.crc32(key.encode(errors="replace"))


def with_needed_keys(batches: Iterator[Events], mapping: Mapping) -> Iterator[Events]:
    gate, held, size = Gate(mapping), list[Events](), 0
    while gate.missing and size <= SEARCHED_BYTES and (events := next(batches, None)):
        held.append(events)
        gate.add(line.as_py() for line in events.json)
        size += events.json.nbytes
    if gate.first is not None:
        gate.check(f"row in the first {SEARCHED_BYTES // MIB} MiB" if size > SEARCHED_BYTES else "row")
    while held:
        yield held.pop(0)
    yield from batches
