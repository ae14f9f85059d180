"""A text file in large pieces, with its lines counted."""

import codecs
import io
import select
import time
from collections.abc import Iterator

from kestrel.errors import Invalid
from kestrel.limits import KIB, MIB

PIECE_CHARACTERS = 2 * MIB - 64 * KIB
"""With the rest of a line from the piece before, this still fits in one request."""
HEAD_CHARACTERS = 64 * KIB
LINE_CHARACTERS = 64 * MIB
LINGER_S = 0.25
"""How long a pipe's text waits for more to fill its piece."""


class Text:
    """All three kinds of line end read as one."""

    def __init__(self, stream: io.BufferedReader, encoding: str, replace_bad_bytes: bool, is_pipe: bool) -> None:
        try:
            b" ".decode(encoding, "ignore")
        except LookupError:
            raise Invalid(f"--encoding {encoding!r} is unknown; try utf-8, utf-16 or cp1252") from None
        decoder = codecs.getincrementaldecoder(encoding)("replace" if replace_bad_bytes else "strict")
        self._decoder = io.IncrementalNewlineDecoder(decoder, translate=True)
        self._stream = stream
        self._encoding = encoding
        self._is_pipe = is_pipe
        self._ended = False
        self._returned = ""
        self.line = 1
        """The number of the line on which the next piece starts."""
        self.unended_line: int | None = None
        """The last line, once it has turned out to have no line end."""

    def read(self, size: int = PIECE_CHARACTERS) -> str:
        """Up to about `size` characters, or what was given back. Empty at the end of the file."""
        piece, self._returned = self._returned, ""
        while not (piece or self._ended):
            try:
                piece = self._decoder.decode(self._take(size), final=self._ended)
            except UnicodeDecodeError as error:
                line = self.line + error.object.count(b"\n", 0, error.start)
                raise Invalid(
                    f"line {line:,} is not {self._encoding.removesuffix('-sig')} text; name the file's encoding, "
                    "as in --encoding cp1252 or --encoding utf-16, or pass --replace-bad-bytes"
                ) from None
        self.line += piece.count("\n")
        return piece

    def read_lines(self, size: int = PIECE_CHARACTERS) -> str:
        """Like `read`, but whole lines, each with its line end."""
        pieces, length = [self.read(size)], 0
        while pieces[0] and "\n" not in pieces[-1]:
            if (length := length + len(pieces[-1])) > LINE_CHARACTERS:
                raise Invalid(f"line {self.line:,} never ends; is --format right?")
            if not (more := self.read(size)):
                more, self.unended_line, self.line = "\n", self.line, self.line + 1
            pieces.append(more)
        pieces[-1], line_end, self._returned = pieces[-1].rpartition("\n")
        return "".join([*pieces, line_end])

    def pieces(self) -> Iterator[tuple[int, str]]:
        """The rest of the file in whole lines, each piece after the number of its first."""
        while (found := (self.line, self.read_lines()))[1]:
            yield found

    def head(self, whole: bool = False) -> str:
        """The start of the file, which will be read again. Unless `whole`, a slow pipe gives just its first line."""
        head = ""
        while len(head) < HEAD_CHARACTERS and (whole or "\n" not in head.lstrip()):
            if not (more := self.read(HEAD_CHARACTERS)):
                break
            head += more
        self.give_back(head)
        return head

    def give_back(self, piece: str) -> None:
        self._returned = piece + self._returned
        self.line -= piece.count("\n")

    def _take(self, size: int) -> bytes:
        pieces = [self._stream.read1(size) if self._is_pipe else self._stream.read(size)]
        deadline = time.monotonic() + LINGER_S
        while self._is_pipe and pieces[-1] and (size := size - len(pieces[-1])):
            if (left := deadline - time.monotonic()) <= 0 or not select.select([self._stream], [], [], left)[0]:
                break
            pieces.append(self._stream.read1(size))
        self._ended = not pieces[-1]
        return b"".join(pieces)
