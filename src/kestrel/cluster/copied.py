"""Whether a folder of a release before 0.4.0 is a copy. Those left no mark of their folders in the bucket.

A node's `identity` was written once, before any file came that it holds. Copying gives it a new time of change, which
no tool can set back, while the files' names still say when they were made.
"""

import re
from pathlib import Path

MARK = "copied"
_MADE = re.compile("[0-9a-f]{8}(?=-)")


def note(identity: Path) -> None:
    """Before the upgrade rewrites that file. Blocks."""
    made = [int(found[0], 16) for path in identity.parent.glob("files/*/*") if (found := _MADE.match(path.name))]
    if made and identity.stat().st_ctime >= max(made) + 1:
        (identity.parent / MARK).touch(0o600)


def since(folder: Path) -> float:
    """When the folder was found to be a copy, in epoch seconds, or 0. Blocks."""
    try:
        return (folder / MARK).stat().st_mtime
    except FileNotFoundError:
        return 0.0
