"""A *draft* is a staged block with only one copy. See `journal/cost-of-files.md`.

Many replays are only previewed, so their first blocks stay on the node that counted them. A draft names the positions
that it covers, so the leader can count it again if that node fails. Drafts get their other copies once the replay has
an end, and it never switches while one is left.
"""

from collections.abc import Callable

from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline


def staged_blocks(timeline: Timeline) -> list[FileRef]:
    replay = timeline.replay
    return [file for file in timeline.select("block") if file.epoch == replay.epoch.number] if replay else []


def is_draft(timeline: Timeline, file: FileRef) -> bool:
    staged = timeline.replay is not None and file.kind == "block" and file.epoch == timeline.replay.epoch.number
    return staged and file.first > 0 and len(file.holders) == 1


def on_one_machine(timeline: Timeline, machine_of: Callable[[str], str]) -> list[FileRef]:
    """The staged blocks that the switch must wait for."""
    return [file for file in staged_blocks(timeline) if len({*map(machine_of, file.holders)}) == 1]
