"""Makes one user's imports on a machine take turns where they could hold the same rows.

Imports that both compare before either has sent would not see each other's rows.
"""

import asyncio
import fcntl
import os
import tempfile
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager
from pathlib import Path
from zlib import crc32

SLOTS = 4096
"""Each is a byte of one file. The kernel walks all of a file's locks for each new one."""
POLL_S = 0.1


@asynccontextmanager
async def turn(subjects: Iterable[str], tell: Callable[[str], None]) -> AsyncIterator[None]:
    path = Path(tempfile.gettempdir(), f"kestrel-imports-{os.getuid()}.lock")
    descriptor, has_waited = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), False
    try:
        for slot in sorted({crc32(each.encode()) % SLOTS for each in subjects}):  # One order, so no deadlock.
            while not _take(descriptor, slot):
                if not has_waited:
                    tell(f"Waiting for another import, which may have the same rows. It has locked {path}.")
                has_waited = True
                await asyncio.sleep(POLL_S)
        yield
    finally:
        os.close(descriptor)


def _take(descriptor: int, slot: int) -> bool:
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, slot)
    except BlockingIOError:
        return False
    return True
