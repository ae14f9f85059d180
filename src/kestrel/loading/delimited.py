"""CSV, TSV and their relatives.

Arrow parses the lines that are one whole row each. Any other (a short row, a line break inside quotes) goes through the
`csv` module instead, which is slower but can say what is wrong, and where.
"""

import csv
from collections import Counter, deque
from collections.abc import Iterator
from dataclasses import replace
from itertools import compress, islice, takewhile
from statistics import median_low

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from kestrel.errors import Invalid
from kestrel.limits import KIB
from kestrel.loading.mapping import Mapping
from kestrel.loading.quotes import Quotes
from kestrel.loading.rows import Integers, Mask, Reject, Rows, bytes_of, column_key, distinct_keys, lines_of, mask_of
from kestrel.loading.text import Text

DELIMITERS = ("\t", ",", ";", "|")
HEAD_LINES = 100
LINES_IN_ROW = 200
WIDEST_PATTERN = 1000
"""The most repetitions that Arrow's regular expressions take."""


def read_delimited(
    text: Text, mapping: Mapping, delimiter: str | None, has_header: bool, was_taken: Mask
) -> Iterator[Rows]:
    """The rows that a source has taken must read as they did, whatever has been appended."""
    head, delimiters = "", DELIMITERS if delimiter is None else (delimiter,)
    while piece := text.read_lines(256 * KIB):  # A pipe may pause before its header.
        lines = (head := head + piece).split("\n", HEAD_LINES)[:HEAD_LINES]
        keys = ({*map(column_key, _cells(line, each))} for line in lines for each in delimiters)
        if head.strip() and (
            not has_header or len(lines) == HEAD_LINES or any(map(mapping.needed_keys.issubset, keys))
        ):
            break
    if not head.strip():
        return
    if has_header:
        skipped, delimiter, names = _find_header(lines, delimiters, mapping)
    else:
        whole_rows = takewhile(lambda line: line.count('"') % 2 == 0, lines)
        taken = [*compress((line for line in whole_rows if line.strip(' "\r' + "".join(delimiters))), was_taken)]
        skipped, (delimiter, width) = 0, _steadiest(taken or lines, delimiters)
        width = min((len(_cells(line, delimiter)) for line in taken), default=width)
        names = [str(number + 1) for number in range(width)]
        mapping.check_columns(names, "in a file without a header")
    text.give_back(head.split("\n", skipped)[-1])
    table = _Table(text, delimiter, names, mapping, _usual_width(lines[skipped:], delimiter), len(was_taken) > 0)
    above = [*table.rows_among_titles(lines[: max(0, skipped - 1)])]
    for first, piece in text.pieces():
        rows = table.parse(piece, first)
        for number in _other_headers(piece, first, delimiter, names, mapping.needed_keys) if has_header else ():
            if number in rows.lines or any(number == each.line for each in rows.rejects):  # Not within quotes.
                raise Invalid(
                    f"line {number:,} is a header with other columns than the first; name each file by itself"
                )
        rows.rejects[:0], above = above, []
        rows.header = names if has_header else ()
        yield rows


def _other_headers(piece: str, first: int, delimiter: str, names: list[str], needed: set[str]) -> Iterator[int]:
    """Files that were joined may have their columns in different orders."""
    lines = lines_of(piece.encode())
    numbers = np.arange(first, first + len(lines))
    for key in sorted(needed, key=len, reverse=True):
        has_word = mask_of(pc.match_substring(lines, key.partition("_")[0], ignore_case=True))
        lines, numbers = lines.filter(has_word), numbers[has_word]
    for number, line in zip(numbers.tolist(), lines.to_pylist(), strict=True) if needed else ():
        keys = [*map(column_key, _cells(line.lstrip("\ufeff"), delimiter))]
        if needed.issubset(keys) and "\n".join(keys).rstrip() != "\n".join(map(column_key, names)).rstrip():
            yield number


def _has_digit(cells: list[str]) -> bool:
    return any(map(str.isdigit, "".join(cells)))


def _misplaced(reject: Reject, mapping: Mapping) -> Reject:
    """For a flaw whose mending moves other rows. Those would then get new ids, so none may be sent before."""
    if mapping.make_ids:
        raise Invalid(f"line {reject.line:,} {reject.reason}")
    return reject


def _cells(line: str, delimiter: str) -> list[str]:
    try:
        return [cell.strip() for cell in next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])]
    except csv.Error:
        return []


def _find_header(lines: list[str], delimiters: tuple[str, ...], mapping: Mapping) -> tuple[int, str, list[str]]:
    """The first line that names the most of the needed columns: its number, its delimiter and its cells."""
    needed = mapping.needed_keys
    candidates = [
        (n, delimiter, _cells(line, delimiter)) for n, line in enumerate(lines, 1) for delimiter in delimiters
    ]

    def merit(candidate: tuple[int, str, list[str]]) -> tuple[int, int, int]:
        number, _, cells = candidate
        found = len(needed.intersection(map(column_key, cells)))
        return (found, -number, len(cells)) if found else (0, len(cells), -number)

    number, delimiter, names = max(candidates, key=merit)
    try:
        mapping.check_columns(names, f"on line {number}")
    except Invalid as error:
        if needed.intersection(map(column_key, names)):
            raise
        raise Invalid(f"{error}. If the file has no header, pass --no-header and map columns by number") from None
    return number, delimiter, names


def _steadiest(lines: list[str], delimiters: tuple[str, ...]) -> tuple[str, int]:
    """The delimiter that cuts the most lines into the same number of cells, and that number."""
    shapes = Counter((d, len(_cells(line, d))) for d in delimiters for line in lines if line.strip())
    return max(shapes, key=lambda shape: (shape[1] > 1, shapes[shape], shape[1]))


def _usual_width(lines: list[str], delimiter: str) -> int:
    """The number of cells that over half of the lines have at least."""
    return median_low([len(_cells(line, delimiter)) for line in lines if line.strip()] or [0])


class _Table:
    def __init__(
        self, text: Text, delimiter: str, names: list[str], mapping: Mapping, usual_width: int, is_known: bool
    ) -> None:
        self._is_known = is_known
        self._text = text
        self._mapping = mapping
        self._delimiter = delimiter
        self._least_width = max((index + 1 for index, name in enumerate(names) if name), default=0)
        self._most_width = max(len(names), usual_width)
        """Empty cells past the header's are harmless only if most rows have them. Else a comma has moved the rest."""
        self._names = distinct_keys(names)
        self._needed = [index for index, name in enumerate(names) if column_key(name) in mapping.needed_keys]
        self._quotes = Quotes(delimiter)

    def rows_among_titles(self, lines: list[str]) -> Iterator[Reject]:
        """Of the lines above the header. Which are rejected must not change, as each has a number in made ids."""
        for number, line in enumerate(lines, 1):
            reject = Reject(number, f"lies above the header, which is on line {len(lines) + 1}", line)
            if self._is_event(cells := _cells(line, self._delimiter)):
                yield _misplaced(reject, self._mapping)
            elif sum(map(bool, cells)) == len(self._names) and _has_digit(cells):
                yield reject

    def parse(self, piece: str, first: int) -> Rows:
        data, numbers = piece.encode(), np.arange(first, self._text.line)
        if self._quotes.are_regular(data) and (rows := self._parse_regular(data, numbers)):
            return rows
        lines, is_regular = lines_of(data), np.zeros(len(numbers), np.bool_)
        if len(self._names) <= WIDEST_PATTERN:
            is_regular = mask_of(self._quotes.are_rows(lines, len(self._names))).copy()
        is_regular &= ~mask_of(pc.starts_with(lines, "\ufeff"))  # Arrow would drop it from its first line.
        odd = self._parse_odd(piece, first, is_regular)
        if not is_regular.any():
            return odd
        regular = self._parse_regular(bytes_of(lines.filter(is_regular)), numbers[is_regular])
        if regular is None:
            raise Invalid(f"the rows from line {first:,} on can't be read as a table; is --format right?")
        order = np.argsort(both := np.append(regular.lines, odd.lines))
        none = pa.array([], pa.string())
        columns = {
            name: pa.concat_arrays([each, odd.columns.get(name, none)]) for name, each in regular.columns.items()
        }
        return replace(odd, lines=both[order], columns={name: each.take(order) for name, each in columns.items()})

    def _parse_regular(self, data: bytes, numbers: Integers) -> Rows | None:
        try:
            table = pyarrow.csv.read_csv(
                pa.BufferReader(data),
                pyarrow.csv.ReadOptions(column_names=self._names, use_threads=False, block_size=len(data) + 1),
                pyarrow.csv.ParseOptions(delimiter=self._delimiter, ignore_empty_lines=False),
                pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(self._names, pa.string()), check_utf8=False),
            )
        except pa.ArrowInvalid:
            return None
        if table.num_rows != len(numbers):
            return None
        blank = np.ones(table.num_rows, np.bool_)
        for column in table.columns:
            blank &= mask_of(pc.equal(pc.utf8_trim_whitespace(column.combine_chunks()), ""))
            if not blank.any():
                break
        else:
            table = table.filter(~blank)
        return Rows(numbers[~blank], {name: table[name].combine_chunks() for name in self._names})

    def _parse_odd(self, piece: str, first: int, is_regular: Mask) -> Rows:
        """The rows that begin on the other lines. It clears `is_regular` for the later lines of such a row."""
        waiting, number = deque(piece.split("\n")[:-1]), first
        numbers, rows, rejects, too_wide = [], [], [], {}
        for start in (first + np.flatnonzero(~is_regular)).tolist():
            if start < number:
                continue
            for _ in range(start - number):
                waiting.popleft()
            number = start
            line = waiting[0]
            cells, used = self._quoted(waiting) if '"' in line else (line.split(self._delimiter), 1)
            if cells is None:
                rejects.append(Reject(number, "a quote is not closed, or text follows the closing quote", line))
            elif used > 1 and self._swallows_rows(cells, waiting, used) and self._holds_an_event(waiting, used):
                reason = (
                    f"opens a quote that would make one row of lines {number:,} to {number + used - 1:,}, although "
                    "they hold several events; remove that quote"
                )
                rejects.append(_misplaced(Reject(number, reason, "\n".join(islice(waiting, used))), self._mapping))
            elif any(map(str.strip, cells)):
                if self._is_known and len(cells) > self._most_width and not self._has_text_past_header(cells):
                    too_wide[number] = self._why_unfit(cells)
                if self._fits(cells) or number in too_wide:
                    numbers.append(number)
                    rows.append(self._padded(cells))
                else:
                    rejects.append(Reject(number, self._why_unfit(cells), line))
            is_regular[number - first : number - first + used] = False
            number += used
            for _ in range(used):
                waiting.popleft()
        self._text.give_back(
            "".join(line + "\n" for line in islice(waiting, max(0, first + len(is_regular) - number), None))
        )
        return replace(Rows.of_cells(numbers, self._names, rows, rejects), flaws=too_wide)

    def _why_unfit(self, cells: list[str]) -> str:
        hint = f"; put quotes around text that holds {self._delimiter!r}" * (len(cells) > self._least_width)
        return f"has {len(cells)} column{'s' * (len(cells) != 1)}, not {self._least_width}{hint}"

    def _padded(self, cells: list[str]) -> list[str]:
        return (cells + [""] * len(self._names))[: len(self._names)]

    def _holds_an_event(self, waiting: deque[str], used: int) -> bool:
        """Whether one of a row's later lines would be an event by itself, or has the cells of a flawed one."""
        return any(
            _has_digit(needed := [cells[index].strip() for index in self._needed]) and all(needed)
            for cells in map(self._padded, self._later_rows(waiting, used))
        )

    def _later_rows(self, waiting: deque[str], used: int) -> Iterator[list[str]]:
        for line in islice(waiting, 1, used):
            yield from filter(self._fits, (self._quotes.literally(line), _cells(line, self._delimiter)))

    def _is_event(self, cells: list[str]) -> bool:
        rows = Rows.of_cells([0], self._names, [self._padded(cells)], [])
        rows.ids = pa.array(["id"]) if self._mapping.make_ids else None
        return bool(len(self._mapping.convert(rows).lines))

    def _fits(self, cells: list[str]) -> bool:
        return self._least_width <= len(cells) <= self._most_width and not self._has_text_past_header(cells)

    def _has_text_past_header(self, cells: list[str]) -> bool:
        return any(map(str.strip, cells[len(self._names) :]))

    def _quoted(self, waiting: deque[str]) -> tuple[list[str] | None, int]:
        """The row that starts on the first waiting line, and how many lines it takes."""
        doubtful: tuple[list[str], int] | None = None
        too_long: tuple[list[str], int] | None = None
        unfit: list[str] | None = None
        for cells, used in self._quotes.readings(lambda: self._lines_ahead(waiting)):
            if not self._fits(cells):
                unfit = unfit or (cells if used == 1 else None)
            elif used > 1 and self._swallows_rows(cells, waiting, used):
                doubtful = doubtful or (cells, used)
            elif len(cells) > len(self._names) and '\\"' in waiting[0]:
                too_long = too_long or (cells, used)  # Perhaps only because an escaped quote ended a cell.
            else:
                return cells, used
        if too_long:
            return too_long
        # Servers write tab-separated logs without any quoting, so there a stray quote is just a character.
        cells = self._quotes.literally(waiting[0])
        is_paired = not any(cell.count('"') % 2 for cell in waiting[0].split(self._delimiter))
        if self._delimiter == "\t" or (is_paired and self._fits(cells)):
            return cells, 1
        return doubtful or (unfit, 1)

    def _lines_ahead(self, waiting: deque[str]) -> Iterator[str]:
        for index in range(LINES_IN_ROW):
            if index == len(waiting):
                waiting.extend(self._text.read_lines(64 * KIB).split("\n")[:-1])
            if index == len(waiting):
                return
            yield waiting[index] + "\n"

    def _swallows_rows(self, cells: list[str], waiting: deque[str], used: int) -> bool:
        """Whether a cell holds a row's worth of delimiters, and one of its later lines could be a row by itself."""
        return any("\n" in cell and cell.count(self._delimiter) >= self._least_width - 1 for cell in cells) and any(
            self._later_rows(waiting, used)
        )
