"""What the readers of block lists and of rates share."""

from collections.abc import Sequence

JOINED = "quotes may have joined several rows; remove a stray quote, or write the cell on one line"


def has_joined_rows(cells: Sequence[str], delimiter: str, width: int) -> bool:
    """Two stray quotes, as in remarks, make one cell of the rows between them. It holds a row's worth of delimiters."""
    return any("\n" in cell and cell.count(delimiter) >= min(width, len(cells)) - 1 for cell in cells)
