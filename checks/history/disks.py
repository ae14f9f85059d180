"""A disk for one process: an ext4 file system that can lose power, hang, fail or fill up. It needs root."""

import asyncio
import contextlib
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

_SIZE = 4 << 30
_LOOP_MAJOR = 7
_FIFREEZE, _FITHAW = 0xC0045877, 0xC0045878
_EXT4_IOC_SHUTDOWN, _NOLOGFLUSH = 0x8004587D, 2
_OPTIONS = "loop,noinit_itable,commit=600,noauto_da_alloc"
"""Nothing reaches the device early, not even a file that is renamed without a sync."""


class Disk:
    """Its image lies in a second file system. Freezing that one stops the device, and leaves the page cache working."""

    def __init__(self, folder: Path, images: Path) -> None:
        self.folder, self._device = folder, images / folder.name
        self._image, self._filler = self._device / "image", folder / "filler"
        outer = images / f"{folder.name}.image"
        _make(outer, _SIZE * 2, "-O", "^has_journal")
        _mount(outer, self._device)
        _make(self._image, _SIZE)
        _mount(self._image, folder)
        (folder / "lost+found").rmdir()

    @contextlib.contextmanager
    def hanging(self) -> Iterator[None]:
        """No write reaches the device, so no sync returns."""
        _control(self._device, _FIFREEZE)
        try:
            yield
        finally:
            _control(self._device, _FITHAW)

    async def fail(self) -> None:
        """Every call gets an I/O error from now on, and what was not synced never reaches the device."""
        await asyncio.to_thread(_control, self.folder, _EXT4_IOC_SHUTDOWN, _NOLOGFLUSH)

    async def mount_again(self) -> None:
        """Waits until no process uses it."""
        while (await asyncio.to_thread(subprocess.run, ["umount", self.folder], capture_output=True)).returncode:
            await asyncio.sleep(0.05)
        await asyncio.to_thread(_mount, self._image, self.folder)

    def fill(self) -> None:
        """Takes all the space that is free now."""
        with _opened(self.folder), contextlib.suppress(OSError), self._filler.open("ab") as filler:
            os.posix_fallocate(filler.fileno(), 0, _SIZE)

    def free(self) -> None:
        self._filler.unlink(missing_ok=True)


def _make(image: Path, size: int, *options: str) -> None:
    with image.open("xb") as file:
        file.truncate(size)
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init", *options, image], check=True)


def _mount(image: Path, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    options = _OPTIONS if image.name == "image" else "loop,noinit_itable"
    subprocess.run(["mount", "-o", options, image, folder], check=True)


@contextlib.contextmanager
def _opened(folder: Path) -> Iterator[int]:
    """Refuses a folder on which no image is mounted, since the harm would then hit the machine's own disk."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        device = os.fstat(descriptor).st_dev
        if os.major(device) != _LOOP_MAJOR or device == folder.parent.stat().st_dev:
            raise RuntimeError(f"{folder} is no disk of the check's")
        yield descriptor
    finally:
        os.close(descriptor)


def _control(folder: Path, request: int, argument: int = 0) -> None:
    with _opened(folder) as descriptor:
        fcntl.ioctl(descriptor, request, bytearray(struct.pack("I", argument)))
