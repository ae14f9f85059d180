"""Keeps the rows that were not loaded."""

import io
import os
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import BinaryIO

import msgspec

from kestrel.loading.rows import Reject
from kestrel.storage import disk
from kestrel.storage.descriptors import open_descriptor

EXAMPLES = 5


class _Origin(msgspec.Struct):
    file: str


def are_all_from(path: Path, names: Collection[str]) -> bool:
    """Whether the rejects in `path`, if any, all came from these files."""
    try:
        with path.open("rb") if path.is_file() else io.BytesIO() as lines:
            return all(msgspec.json.decode(line, type=_Origin).file in names for line in lines)
    except msgspec.DecodeError:
        return False


class Rejects:
    """Writes NDJSON with `file`, `line`, `reason` and `content`. The file appears with the first rejected row."""

    def __init__(self, path: Path, append: bool = False) -> None:
        self.path = path
        self.count = 0
        self.examples: list[tuple[str, Reject]] = []
        """The earliest few."""
        self._append = append
        self._file: BinaryIO | None = None

    def add(self, name: str, rejects: Iterable[Reject]) -> None:
        printable_name = name.encode(errors="replace").decode()
        for reject in rejects:
            if self._file is None:
                self._file = open_descriptor(self.path) or (
                    self.path.open("ab") if self._append else self.path.open("wb")
                )
            record = {"file": printable_name, "line": reject.line, "reason": reject.reason, "content": reject.content}
            self._file.write(msgspec.json.encode(record) + b"\n")
            self.count += 1
            if len(self.examples) < EXAMPLES:
                self.examples.append((name, reject))
        if self._file is not None:
            self._file.flush()

    def sync(self) -> None:
        if self._file is not None and self.path.is_file():  # A pipe or a terminal can't be synced.
            os.fsync(self._file.fileno())
            disk.sync_path(self.path.absolute().parent)

    def close(self) -> None:
        if self._file is not None:
            self._file.close()
