"""A backup's own disk fails. The last complete backup stays, and the next run mends everything."""

import asyncio
import contextlib
import errno
import io
import itertools
import os

import pytest

from kestrel.backup.destination import Manifest
from kestrel.backup.folder import Folder
from kestrel.backup.wire import Shared
from kestrel.settings import Settings
from kestrel.storage.store import Checksum, UnreadableFile
from kestrel.timeline.files import FileRef

CALLS = [(os, name) for name in ("fsync", "open", "stat", "replace", "unlink", "mkdir")] + [(io, "open")]


def file(name: str) -> FileRef:
    return FileRef(f"0/{name}", "archive", len(name), Checksum(name.encode()).digest(), 0, 0, 0)


def back_up(folder: Folder, name: str) -> None:
    async def chunks(offset: int):
        yield name.encode()[offset:]

    if not folder.has(file(name), verify=True, unfinished=True):
        assert asyncio.run(folder.receive(file(name), chunks))
    folder.unfinished.root.mkdir(exist_ok=True)
    folder.commit(Manifest(name, "", Settings(), [], Shared([], [])), [file(name)])


@pytest.mark.parametrize("code", [errno.EMFILE, errno.ENOMEM, errno.EIO, errno.ENOSPC, errno.EACCES], ids=os.strerror)
def test_no_failing_call_harms_the_last_backup(tmp_path, monkeypatch, code):
    def failing(real):
        def call(*arguments, **options):
            if next(calls) == failing_at:
                raise OSError(code, os.strerror(code))
            return real(*arguments, **options)

        return call

    for failing_at in itertools.count():
        folder, calls = Folder(tmp_path / str(failing_at)), itertools.count()
        back_up(folder, "old")
        with monkeypatch.context() as patches, contextlib.suppress(OSError, UnreadableFile):
            for module, name in CALLS:
                patches.setattr(module, name, failing(getattr(module, name)))
            back_up(folder, "new")
        folder.check([file(folder.read()[1].cluster)])
        back_up(folder, "new")
        assert folder.complete.names(0) == {"0/new"}
        if next(calls) <= failing_at:
            break
    assert failing_at > 10


def test_bytes_whose_sync_failed_are_fetched_again(tmp_path, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, "Input/output error")

    folder = Folder(tmp_path)
    (tmp_path / "unfinished" / "0").mkdir(parents=True)
    monkeypatch.setattr(os, "fsync", fail)
    with pytest.raises(OSError, match="Input/output"):
        back_up(folder, "new")
    assert not list((tmp_path / "unfinished" / "0").iterdir())
