"""Writing and reading past the page cache."""

import errno
import fcntl
import os

import pytest

from kestrel.limits import MIB
from kestrel.storage.direct import read_direct, write_direct


@pytest.mark.parametrize("supported", [True, False])
@pytest.mark.parametrize("sizes", [[0], [1, 2 * MIB], [3 * MIB, MIB + 4097, 8192, 5]])
def test_every_byte_arrives_at_any_alignment_on_any_file_system(tmp_path, monkeypatch, sizes, supported):
    def refuse(descriptor, command, flags):
        if flags:
            raise OSError(errno.EINVAL, "Invalid argument")

    if not supported:
        monkeypatch.setattr(fcntl, "fcntl", refuse)
    pieces = list(map(os.urandom, sizes))
    with (tmp_path / "file").open("wb", buffering=0) as file:
        for piece in pieces:
            write_direct(file.fileno(), memoryview(piece))
    assert (tmp_path / "file").read_bytes() == b"".join(pieces)
    with (tmp_path / "file").open("rb", buffering=0) as file:
        read = [bytes(read_direct(file.fileno(), offset)) for offset in range(0, sum(sizes) + 1, MIB)]
    assert b"".join(read) == b"".join(pieces)
