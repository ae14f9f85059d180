"""Raw records that were set aside hold users' addresses, so they go when retention passes them, as the others do."""

import contextlib
import logging
from collections.abc import Iterator
from pathlib import Path

from kestrel.settings import DAY_MINUTES, MINUTE_MS

log = logging.getLogger(__name__)

SET_ASIDE = ".unreadable"


def leftovers(folder: Path) -> dict[int, list[Path]]:
    """A node's, by the partition whose floor they go by. A log file mixes all, whose floors move together."""
    found = {
        int(each.name): [*each.glob("*.parquet")] for each in folder.glob("salvage/[0-9]*") if each.name.isdecimal()
    }
    found.setdefault(0, []).extend(folder.glob(f"log/*{SET_ASIDE}"))
    return {partition: paths for partition, paths in found.items() if paths}


def delete_expired(paths: list[Path], floor: int) -> None:
    """Blocks."""
    for path in paths:
        with contextlib.suppress(OSError):
            if any(end <= floor for end in _ends(path)):
                path.with_suffix(".index").unlink(missing_ok=True)
                path.unlink()
                log.info("deleted %s, whose records have expired", path)


def _ends(path: Path) -> Iterator[int]:
    """Minutes before which all its records lie. One that can't be read is dated by its last write."""
    import pyarrow as pa
    import pyarrow.parquet as pq  # Slow to import, and most nodes never have a leftover.

    yield int(path.stat().st_mtime) // 60 + DAY_MINUTES
    with contextlib.suppress(pa.ArrowException):
        if path.suffix == ".parquet":
            footer = pq.read_metadata(path)
            column = footer.schema.names.index("time")
            groups = map(footer.row_group, range(footer.num_row_groups))
            yield max(group.column(column).statistics.max_raw for group in groups) // MINUTE_MS + 1
