"""Whether a table's last cell, which no line end follows, looks cut off when compared with the cells above it."""

from collections import deque

import pyarrow as pa
import pyarrow.compute as pc

from kestrel.loading.mapping import Mapping
from kestrel.loading.rows import Rows, column_key, shown

_PIECES = 3
"""The last line may be a piece by itself, after a short one."""
_FEWEST_IDS = 10


class LastColumn:
    """Of the latest pieces of a file."""

    def __init__(self, mapping: Mapping) -> None:
        self._mapping = mapping
        self._pieces: deque[tuple[str, pa.Array]] = deque(maxlen=_PIECES)

    def add(self, rows: Rows) -> None:
        self._pieces.append([*rows.columns.items()][-1])

    def doubt(self) -> str:
        """About the last cell that was added. Empty if there is none."""
        name = self._pieces[-1][0]
        cells = pc.utf8_trim_whitespace(pa.concat_arrays([each for key, each in self._pieces if key == name]))
        fields = {field for field, keys in self._mapping.sources.items() if column_key(name) in keys}
        last, above = cells[-1].as_py() or "", cells[:-1].drop_null()
        if fields & {"advertiser", "campaign"}:
            longer = above.filter(pc.starts_with(above, last)).unique().to_pylist()
            if longer and last not in longer:
                return f"its last cell {shown(last)} may be {shown(longer[0])} cut off"
        if "id" in fields and len(above) >= _FEWEST_IDS:
            lengths = pc.utf8_length(above).unique().to_pylist()
            if len(lengths) == 1 and len(last) < lengths[0]:
                return f"its last cell {shown(last)} is shorter than those above, so it may be cut off"
        return ""
