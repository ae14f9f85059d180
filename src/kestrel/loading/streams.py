"""Readers for the inputs that the standard library would end early without an error."""

import io
import select
from bz2 import BZ2Decompressor
from collections.abc import Callable
from lzma import LZMADecompressor
from typing import Any, BinaryIO

from kestrel.limits import KIB


class Blocking(io.FileIO):
    """Waits for input, also if the program that shares the descriptor has made it non-blocking."""

    def readinto(self, buffer: Any) -> int:
        while (size := super().readinto(buffer)) is None:
            select.select([self], [], [])
        return size


class Concatenated(io.RawIOBase):
    """Compressed streams in a row, with or without zeros between them.

    `bz2.open` and `lzma.open` take padding, or damage early in a later stream, for the end of the file.
    """

    def __init__(self, decompressor: Callable[[], BZ2Decompressor | LZMADecompressor], file: BinaryIO) -> None:
        self._new, self._file, self._stream = decompressor, file, decompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while True:
            packed = b""
            if self._stream.eof:
                packed = self._stream.unused_data
                while not (packed := packed.lstrip(b"\0")):
                    if not (packed := self._file.read(64 * KIB)):
                        return 0
                self._stream = self._new()
            elif self._stream.needs_input and not (packed := self._file.read(64 * KIB)):
                raise EOFError("it ends in the middle of a compressed stream")
            if data := self._stream.decompress(packed, len(buffer)):
                buffer[: len(data)] = data
                return len(data)
