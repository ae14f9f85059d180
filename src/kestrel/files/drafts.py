"""A *draft* is a staged block with only one copy. See `journal/cost-of-files.md`.

Many replays are only previewed, so their first blocks stay on the node that counted them. A draft names the positions
that it covers, so the leader can count it again if that node fails. Drafts get their other copies once the replay has
an end, or their raw records are due to expire. The switch and the expiry both wait for those copies.
"""

from collections.abc import Callable

from kestrel.settings import MINUTE_MS
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline


def staged_blocks(timeline: Timeline) -> list[FileRef]:
    replay = timeline.replay
    return [file for file in timeline.select("block") if file.epoch == replay.epoch.number] if replay else []


def can_stage_again(timeline: Timeline, file: FileRef) -> bool:
    """Whether the file is a staged block, and the raw records of the replay's minutes in it are still kept."""
    if (replay := timeline.replay) is None or file.kind != "block" or file.epoch != replay.epoch.number:
        return False
    return max(file.start, replay.start) >= timeline.floor


def is_draft(timeline: Timeline, file: FileRef) -> bool:
    return file.first > 0 and len(file.holders) == 1 and can_stage_again(timeline, file)


def needs_copies(timeline: Timeline, draft: FileRef) -> bool:
    """Whether the replay may soon switch, or retention wants the raw records that the draft was counted from."""
    aged = (timeline.time - timeline.settings.retention_ms) // MINUTE_MS
    has_end = timeline.replay is None or timeline.replay.governs is not None
    return has_end or draft.start < max(aged, timeline.change.floor if timeline.change else aged)


def on_one_machine(timeline: Timeline, machine_of: Callable[[str], str]) -> list[FileRef]:
    """The staged blocks that the switch, and the expiry of their minutes, must wait for."""
    return [file for file in staged_blocks(timeline) if len({*map(machine_of, file.holders)}) == 1]
