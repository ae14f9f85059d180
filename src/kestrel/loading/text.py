"""A text file in large pieces, with its lines counted."""

import io
from typing import BinaryIO

from kestrel.errors import Invalid
from kestrel.limits import MIB

PIECE_CHARACTERS = 2 * MIB
LINE_CHARACTERS = 64 * MIB


class Text:
    """All three kinds of line end read as one."""

    def __init__(self, stream: BinaryIO, encoding: str, replace_bad_bytes: bool) -> None:
        self._encoding = encoding
        try:
            self._file = io.TextIOWrapper(stream, encoding, "replace" if replace_bad_bytes else "surrogateescape")
        except LookupError:
            raise Invalid(f"--encoding {encoding!r} is unknown; try utf-8, utf-16 or cp1252") from None
        self._returned = ""
        self.line = 1
        """The number of the line on which the next piece starts."""

    def read(self, size: int = PIECE_CHARACTERS) -> str:
        """About `size` characters, or what was given back. Empty at the end of the file."""
        piece, self._returned = self._returned or self._file.read(size), ""
        return self._counted(piece)

    def read_lines(self, size: int = PIECE_CHARACTERS) -> str:
        """Like `read`, but whole lines, each with its line end."""
        piece = self.read(size)
        if piece and not piece.endswith("\n"):
            rest = self._file.readline(LINE_CHARACTERS)
            if len(rest) == LINE_CHARACTERS:
                raise Invalid(f"line {self.line:,} never ends; is --format right?")
            piece += self._counted(rest.removesuffix("\n") + "\n")
        return piece

    def close(self) -> None:
        self._file.close()

    def give_back(self, piece: str) -> None:
        self._returned = piece + self._returned
        self.line -= piece.count("\n")

    def _counted(self, piece: str) -> str:
        if not piece.isascii():
            try:
                piece.encode()
            except UnicodeEncodeError as error:
                line = self.line + piece.count("\n", 0, error.start)
                raise Invalid(
                    f"line {line:,} is not {self._encoding.removesuffix('-sig')} text; name the file's encoding, "
                    "as in --encoding cp1252 or --encoding utf-16, or pass --replace-bad-bytes"
                ) from None
        self.line += piece.count("\n")
        return piece
