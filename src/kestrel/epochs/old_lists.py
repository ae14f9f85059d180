"""Release 0.2.0 took a list file's comments and quotes for parts of its values, which therefore block nothing."""

from __future__ import annotations

import re

from kestrel.counting.epoch import LISTS, Epoch
from kestrel.counting.lists import rules_of
from kestrel.epochs import orders
from kestrel.epochs.host import Host
from kestrel.errors import Conflict
from kestrel.partition.home import Home
from kestrel.storage.store import FileStore

DUTY = "checking block lists"
_LINE = re.compile(r'"(.+)"(?:\s+#.*)?|(.+?)\s+#.*')


def find_lines(store: FileStore, epoch: Epoch) -> str:
    """Describes the values that look like whole lines, unless what they meant is listed too. It runs in a worker."""
    rules = rules_of(epoch)
    for rule in LISTS:
        values = set(getattr(rules, rule))
        lines = filter(None, map(_LINE.fullmatch, values))
        if found := sorted(line[0] for line in lines if (line[1] or line[2]) not in values):
            return (
                f"{rule} has {len(found):,} values with a comment or quotes, such as {found[0][:100]!r}. "
                "If 0.2.0 loaded them from a file, they block nothing: add it again, and replay what they missed"
            )
    return ""


class OldListCheck:
    """One leadership's, in the first partition. It looks at each epoch in force, if 0.2.0 took any order."""

    def __init__(self) -> None:
        self._checked, self._found = 1, ""

    async def work(self, node: Host, partition: Home) -> bool:
        if (epoch := partition.timeline.in_force).number != self._checked:
            first = orders.known(node.view, 2)
            is_old = first is not None and first.based_on is None
            self._found = await node.workers.run("lists", find_lines, epoch) if is_old else ""
            self._checked = epoch.number
        if self._found:
            raise Conflict(self._found)
        return False
