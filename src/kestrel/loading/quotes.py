"""The ways in which programs put quotes in a table."""

import csv
import re
from collections.abc import Callable, Iterable, Iterator

import pyarrow as pa
import pyarrow.compute as pc

_QUOTED = re.compile(r'\s*"((?:[^"]|"")*)"\s*')
_ESCAPED = {'\\"': '""', "\\\\": "\\"}


class Quotes:
    def __init__(self, delimiter: str) -> None:
        self._delimiter = delimiter
        end, spaces = rf"\x{ord(delimiter):02x}\n", "" if delimiter == " " else " *"
        self._cell = rf'(?:"(?:[^"\n]|"")*"{spaces}|{spaces}(?:[^" {end}][^{end}]*)?)'
        self._regular = rf"^(?:{self._cell}[{end}])*$"
        self._padding = re.compile(rf'" +(?=[{end}])')

    def are_regular(self, piece: bytes) -> bool:
        """Whether each quote that opens a cell also closes it, on the same line. Arrow misreads any other."""
        return b'"' not in piece or pc.match_substring_regex(pa.scalar(piece, pa.binary()), self._regular).as_py()

    def are_rows(self, lines: pa.Array, width: int) -> pa.Array:
        """For each line, whether it is regular and has this many cells."""
        row = rf"^(?:{self._cell}\x{ord(self._delimiter):02x}){{{width - 1}}}{self._cell}\n$"
        return pc.match_substring_regex(lines, row)

    def readings(self, lines: Callable[[], Iterable[str]]) -> Iterator[tuple[list[str], int]]:
        """The cells of the first row and its number of lines, in each dialect that can read it. RFC 4180 is first."""
        for respell in (str, self._without_padding, _without_backslashes):
            reader = csv.reader(map(respell, lines()), delimiter=self._delimiter, skipinitialspace=True, strict=True)
            try:
                yield next(reader), reader.line_num
            except csv.Error:
                continue

    def literally(self, line: str) -> list[str]:
        """The cells of a line on which a quote is just a character, unless a pair of them wraps a whole cell."""
        cells = line.split(self._delimiter)
        return [match[1].replace('""', '"') if (match := _QUOTED.fullmatch(cell)) else cell for cell in cells]

    def _without_padding(self, line: str) -> str:
        return self._padding.sub('"', line)


def _without_backslashes(line: str) -> str:
    return re.sub(r'\\["\\]', lambda match: _ESCAPED[match[0]], line)
