"""Keeps the rows that were not loaded."""

import os
import re
import stat
import threading
from collections import Counter
from collections.abc import Collection
from contextlib import suppress
from hashlib import sha256
from itertools import islice
from pathlib import Path
from typing import BinaryIO

import msgspec

from kestrel.loading.rows import Reject
from kestrel.storage import disk
from kestrel.storage.descriptors import open_descriptor

EXAMPLES = 5
_CLOCK = re.compile(rb"the cluster's clock, [-0-9T:.Z]+")


def _digest(line: bytes) -> bytes:
    """The reason why a time is too early or too late names the time of the run."""
    return sha256(_CLOCK.sub(b"", line, 1)).digest()


class Rejects:
    """Writes NDJSON with `file`, `line`, `reason` and `content`. The file appears with the first rejected row.

    It is only ever added to, since a name may stand for other rows each time, as a rotated log's does. If it is deleted
    or moved away, the next rejected row begins another. Rows hold users' addresses, so only the owner may read it.
    """

    def __init__(self, path: Path, rereadable: Collection[str] = ()) -> None:
        """A reject of a `rereadable` file is not written again if an earlier run has left the same."""
        self.path = path
        self.count = 0
        self.examples: list[tuple[str, Reject]] = []
        """The earliest few."""
        self._rereadable = rereadable
        self._earlier: Counter[bytes] = Counter()
        self._file: BinaryIO | None = None
        self._syncing = threading.Lock()

    def add(self, name: str, rejects: Collection[Reject]) -> None:
        self.write(name, rejects)
        self.count += len(rejects)
        self.examples += [(name, reject) for reject in islice(rejects, EXAMPLES - len(self.examples))]

    def write(self, name: str, rejects: Collection[Reject]) -> None:
        """Without counting them."""
        printable_name = name.encode(errors="replace").decode()
        if rejects and self._is_gone():
            self.sync()
            with self._syncing:
                self.close()
                self._file, self._earlier = None, Counter()
        for reject in rejects:
            if self._file is None:
                self._file = open_descriptor(self.path) or self._open()
            record = {"file": printable_name, "line": reject.line, "reason": reject.reason, "content": reject.content}
            line = msgspec.json.encode(record) + b"\n"
            if name in self._rereadable and self._earlier[digest := _digest(line)]:
                self._earlier[digest] -= 1
            else:
                self._file.write(line)
        if self._file is not None:
            self._file.flush()

    def _is_gone(self) -> bool:
        with suppress(FileNotFoundError):
            return self._file is not None and not os.path.samestat(os.fstat(self._file.fileno()), self.path.stat())
        return True

    def _open(self) -> BinaryIO:
        if self._rereadable and self.path.is_file():
            with self.path.open("rb") as lines:
                self._earlier.update(map(_digest, lines))
        file = open(self.path, "ab", opener=lambda name, flags: os.open(name, flags, 0o600))  # noqa: SIM115
        status = os.fstat(file.fileno())
        if stat.S_ISREG(status.st_mode) and status.st_mode & stat.S_IROTH and status.st_uid == os.geteuid():
            os.fchmod(file.fileno(), 0o600)
        return file

    def sync(self) -> None:
        """From any thread. A pipe or a terminal can't be synced."""
        with self._syncing, suppress(FileNotFoundError):
            if self._file is not None and stat.S_ISREG(os.fstat(self._file.fileno()).st_mode):
                os.fsync(self._file.fileno())
                disk.sync_path(self.path.absolute().parent)

    def close(self) -> None:
        if self._file is not None:
            self._file.close()
