"""Raw records that were set aside hold users' addresses, so they go when retention passes them, as the others do."""

import contextlib
import logging
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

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
    """Minutes before which all its records lie."""
    yield end_by_write(path.stat().st_mtime)
    if path.suffix == ".parquet":
        yield from end_by_footer(path)


def end_by_write(written: float) -> int:
    return int(written) // 60 + DAY_MINUTES


def end_by_footer(archive: Path | BinaryIO) -> list[int]:
    """One minute, or none if the footer doesn't say. Blocks."""
    import pyarrow as pa
    import pyarrow.parquet as pq  # Slow to import, and most nodes never have a leftover.

    with contextlib.suppress(pa.ArrowException, OSError, ValueError):
        footer = pq.read_metadata(archive)
        column = footer.schema.names.index("time")
        spans = [footer.row_group(group).column(column).statistics for group in range(footer.num_row_groups)]
        if all(span is not None and span.has_min_max and span.physical_type == "INT64" for span in spans):
            return [max(span.max_raw for span in spans) // MINUTE_MS + 1]
    return []
