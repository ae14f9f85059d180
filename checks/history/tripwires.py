"""Runs a node that freezes at each step of finishing an upgrade, so that the check can kill it exactly there.

It takes the arguments of `kestrel`. Only the first node to reach a step freezes, and says so by a file in the folder
that `KESTREL_TRIPWIRES` names. This is the only part of the check that knows Kestrel's insides, and it judges nothing.
"""

import contextlib
import os
import signal
import sys
from pathlib import Path

from kestrel.cli.main import main
from kestrel.cluster import identity
from kestrel.cluster.records import CLUSTER
from kestrel.cluster.view import ClusterView
from kestrel.partition.partition import Partition
from kestrel.timeline.records import Level


def trip(step: str) -> None:
    with contextlib.suppress(FileExistsError):
        Path(os.environ["KESTREL_TRIPWIRES"], step).symlink_to(str(os.getpid()))
        signal.raise_signal(signal.SIGSTOP)


@contextlib.contextmanager
def around(step: str, applies: bool):
    if applies:
        trip(f"before {step}")
    yield
    if applies:
        trip(f"after {step}")


def install() -> None:
    commit, write, propose = ClusterView.commit, identity.write_private, Partition.propose

    async def committing(view, expect, values):
        with around("storing the level", CLUSTER in values):
            return await commit(view, expect, values)

    def writing(path, content):
        with around("raising a folder's format", path.name == identity.FILE_NAME and b"0.5.0" in content):
            write(path, content)

    async def proposing(partition, record, *arguments, **options):
        with around("logging the level", isinstance(record, Level)):
            return await propose(partition, record, *arguments, **options)

    ClusterView.commit, identity.write_private, Partition.propose = committing, writing, proposing


if __name__ == "__main__":
    install()
    sys.exit(main())
