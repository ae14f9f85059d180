"""Where a leader has seen something that may be a copy of a file that was given up."""

import contextlib
import time
from collections.abc import Iterable

from msgspec.structs import replace

from kestrel.errors import KestrelError
from kestrel.storage.bucket import Bucket
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

ASK_BUCKET_S = 60.0


class Sightings:
    def __init__(self) -> None:
        self._nodes: dict[str, set[str]] = {}
        self._asked_at: dict[str, float] = {}
        self._tags: dict[str, str] = {}
        self._damaged: dict[str, str] = {}
        """The ETags of the objects that were read in vain. A large one is not read again until it changes."""

    def keep(self, timeline: Timeline, node: str, names: Iterable[str]) -> set[str]:
        """Those of a node's files that may be a given-up one, in whole or in part. They must not be deleted."""
        given_up, kept = {_base(name): name for name in timeline.given_up()}, set()
        for name in names if given_up else ():
            if original := given_up.get(_base(name)):
                kept.add(name)
                if name.startswith(original):
                    self._nodes.setdefault(original, set()).add(node)
        return kept

    async def take(self, ref: FileRef) -> list[FileRef]:
        """The file as it can be fetched from each place that is worth a try. Nodes report theirs in every round."""
        nodes = self._nodes.pop(ref.name, None)
        sources = [replace(ref, holders=tuple(sorted(nodes)), bucket="")] if nodes else []
        if ref.bucket and time.monotonic() >= self._asked_at.get(ref.name, -ASK_BUCKET_S) + ASK_BUCKET_S:
            self._asked_at[ref.name] = time.monotonic()
            with contextlib.suppress(KestrelError):  # Other duties report a bucket that is down.
                self._tags[ref.name] = await Bucket(ref.bucket).tag(ref.name)
                if self._tags[ref.name] != self._damaged.get(ref.name):
                    sources.append(ref)
        return sources

    def failed(self, source: FileRef) -> None:
        if source.bucket:
            self._damaged[source.name] = self._tags[source.name]


def _base(name: str) -> str:
    """Tools copy into another folder, or under a longer name, which rsync also hides behind a dot."""
    return name.rpartition("/")[2].lstrip(".").partition(".")[0]
