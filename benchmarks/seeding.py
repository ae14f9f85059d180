"""Gives a new cluster a history by writing it into the checkpoints, which is far quicker than importing it."""

import subprocess
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from kestrel.storage.wal import Wal
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline


def skip_positions(*flags: str) -> None:
    """Restores a running, empty cluster onto itself. A restore skips positions, which the history can then have."""
    with TemporaryDirectory() as folder:
        for command in ["backup"], ["restore", "--keep-tokens"]:
            subprocess.run([sys.executable, "-m", "kestrel", *command, folder, *flags], check=True)


def adopt(node: Path, files_of: Callable[[int], Iterable[FileRef]]) -> None:
    """Adds files to each partition of a stopped node. Every replica must be given the same ones."""
    wal = Wal(node / "log", lambda: None)
    for partition in wal.partitions():
        log = wal.log(partition)
        if (snapshot := log.snapshot()) is None or not (timeline := Timeline.restore(snapshot)).restored:
            raise SystemExit(f"{node} has no checkpoint of partition {partition} from after `skip_positions`")
        timeline.files = {file.name: file for file in files_of(partition)} | timeline.files
        timeline.spans = [replace(span, through=max(span.through, timeline.lost[-1][1])) for span in timeline.spans]
        log.checkpoint(timeline.snapshot())
    wal.close()
