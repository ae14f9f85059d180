"""Finds the rows that will not count because they repeat an id, and among them those that are other events.

The cluster answers for a duplicate as for its original, and requests overtake each other. So only the log knows which
row was the original, and the loader asks it once the rows are durable. A dry run has no log, and goes by their order.
"""

from collections import deque
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel.counting.definition import id_keys
from kestrel.counting.ids import Ids
from kestrel.loading.decoded import Decoded
from kestrel.loading.rejects import EXAMPLES, Rejects
from kestrel.loading.rows import Integers, Mask, Reject
from kestrel.settings import MINUTE_MS, Settings
from kestrel.sources.keys import Keys, keys_of, verdicts
from kestrel.sources.wire import Verdict

REMEMBERED_IDS = 20_000_000
COMPARED_ROWS = 2_000_000
_REASON = "has the id of an event with another campaign, user, time or amount, so it does not count"


class Sent(NamedTuple):
    """Columns with an entry for each row. Files go by their numbers."""

    keys: Keys
    id_keys: NDArray[np.uint64]
    lines: Integers
    files: NDArray[np.int32]
    is_skipped: Mask
    """Whether --from-line leaves it to an earlier run, which may have stopped before it had compared its rows."""
    ids: pa.ChunkedArray
    advertisers: pa.DictionaryArray


class Duplicates:
    def __init__(self) -> None:
        self.count = self.differing = self.held = 0
        self.examples: list[tuple[str, int, str]] = []
        """The file, line and id of the first few."""
        self.is_complete = True
        """False once ids were forgotten, to bound memory."""
        self.summed: dict[str, tuple[str, ...]] = {}
        """The fields whose amounts are compared, and for which types."""
        self._files: dict[str, int] = {}
        self._sent: list[Sent] = []
        self._originals = deque[NDArray[np.uint64]](maxlen=REMEMBERED_IDS // COMPARED_ROWS)
        """For each row that equals its original, the sum of its id and its file's number."""
        self.set_window(Settings().dedup_window_ms)

    def set_window(self, milliseconds: int) -> None:
        """Forgets all ids."""
        self.window_ms = milliseconds
        self._ids = Ids(Settings(dedup_window_ms=milliseconds))

    def add(self, name: str, lines: Integers, written: Decoded, from_line: int = 1) -> None:
        columns, lines = written.columns, lines[written.indexes]
        keys = keys_of(columns, (hashes := id_keys(columns))[:, 0], self.summed)
        files = np.full(len(lines), self._files.setdefault(name, len(self._files)), np.int32)
        ids, names = written.text("id"), written.text("advertiser").dictionary_encode()
        self._sent.append(Sent(keys, hashes, lines, files, lines < from_line, ids, names))
        self.held += len(lines)

    def take(self) -> Sent | None:
        """The rows that were added since the last call. They must then be given to `judge`."""
        sent, held, self._sent, self.held = self._sent, self.held, [], 0
        if not held:
            return None
        *columns, ids, names = zip(*sent, strict=True)
        return Sent._make([*map(np.concatenate, columns), pa.chunked_array(ids), pa.concat_arrays(names)])

    def judge(self, sent: Sent, rejects: Rejects, found: NDArray[np.uint8], was_logged: Mask) -> None:
        """`found` has the log's `Verdict` on each row, and `was_logged` whether its original is from before this run.

        Real logs repeat an id with another time or user. So a row that is only `ALIKE` is another event only if its
        file lacks the original.
        """
        if self._ids.remembered >= REMEMBERED_IDS:
            self.set_window(self.window_ms)
            self.is_complete = False
        ids, is_duplicate, own = sent.keys["id"], np.zeros(len(found), np.bool_), np.flatnonzero(~sent.is_skipped)
        own = own[(found[own] > Verdict.SAME).argsort(kind="stable")]  # Originals come first.
        is_duplicate[own] = self._ids.mark_keys(sent.id_keys[own], sent.keys["time"][own] // MINUTE_MS)
        if len(unlogged := own[found[own] == Verdict.NEW]):
            unlogged = unlogged[np.isin(ids[unlogged], ids[is_duplicate])]
            found[unlogged] = verdicts(sent.keys[unlogged], sent.keys[unlogged], self.window_ms // MINUTE_MS)
        in_file, alike = ids + sent.files.astype(np.uint64), np.flatnonzero(found == Verdict.ALIKE)
        self._originals.append(in_file[found <= Verdict.SAME])
        for originals in self._originals if len(alike) else ():
            alike = alike[~np.isin(in_file[alike], originals)]
        others = np.append(alike, np.flatnonzero(found == Verdict.OTHER))
        is_duplicate |= (was_logged | (found > Verdict.SAME)) & ~sent.is_skipped
        is_duplicate[others] = True
        self.count, self.differing = self.count + int(is_duplicate.sum()), self.differing + len(others)
        names = [*self._files]
        for row in np.flatnonzero(is_duplicate & ~was_logged)[: EXAMPLES - len(self.examples)].tolist():
            self.examples.append((names[sent.files[row]], int(sent.lines[row]), sent.ids[row].as_py()))
        for file in np.unique(sent.files[others]).tolist():
            lines = np.sort(sent.lines[others[sent.files[others] == file]]).tolist()
            rejects.write(names[file], [Reject(line, _REASON, "") for line in lines])

    def judge_by_order(self, rejects: Rejects) -> None:
        """For a dry run."""
        if sent := self.take():
            self.judge(sent, rejects, np.zeros(len(sent.lines), np.uint8), np.zeros(len(sent.lines), np.bool_))
