"""Runs a node that freezes at the steps of an upgrade or a resize, so that the check can kill it exactly there.

It takes the arguments of `kestrel`. Only the first node to reach a step freezes, and says so by a file in the folder
that `KESTREL_TRIPWIRES` names. A step of a resize counts only while it has a folder there.
This is the only part of the check that knows Kestrel's insides, and it judges nothing.
"""

import contextlib
import os
import signal
import sys
from functools import partial
from pathlib import Path

from kestrel import levels
from kestrel.cli.main import main
from kestrel.cluster import identity
from kestrel.cluster.records import CLUSTER
from kestrel.cluster.view import ClusterView
from kestrel.partition import shard as leading
from kestrel.partition.shard import Shard
from kestrel.stripes import reporting
from kestrel.timeline.records import Level
from kestrel.timeline.timeline import EFFECTS


def trip(step: str) -> None:
    with contextlib.suppress(FileExistsError, FileNotFoundError):
        Path(os.environ["KESTREL_TRIPWIRES"], step).symlink_to(str(os.getpid()))
        signal.raise_signal(signal.SIGSTOP)


def subject(record: object) -> str:
    return "the level" if isinstance(record, Level) else f"{type(record).__name__}/node"


def install() -> None:
    commit, write, propose = ClusterView.commit, identity.write_private, Shard.propose

    async def committing(view, expect, values):
        if CLUSTER in values:
            trip("before storing the level")
        return await commit(view, expect, values)

    def writing(path, content):
        if raises_format := path.name == identity.FILE_NAME and levels.RELEASES[levels.NEWEST].encode() in content:
            trip("between storing the level and raising a folder's format")
        write(path, content)
        if raises_format:
            trip("after raising a folder's format")

    async def proposing(partition, record, *arguments, **options):
        trip(f"before logging {subject(record)}")
        return await propose(partition, record, *arguments, **options)

    def appending(append, partition, record):
        trip(f"before logging {subject(record)}")
        append(partition, record)

    def raising(make, timeline, level):
        trip("before logging the level")
        return make(timeline, level)

    def applying(apply, timeline, record):
        trip(f"after committing {subject(record)}")
        return apply(timeline, record)

    ClusterView.commit, identity.write_private, Shard.propose = committing, writing, proposing
    reporting.append_unserved = partial(appending, reporting.append_unserved)
    leading.level_record = partial(raising, leading.level_record)
    EFFECTS.update({kind: partial(applying, apply) for kind, apply in EFFECTS.items()})


if __name__ == "__main__":
    install()
    sys.exit(main())
