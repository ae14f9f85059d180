"""The index of a timeline's files gives what a walk through them all would."""

import asyncio
import pickle
import random

import pytest
from msgspec.structs import replace

from kestrel.archive.minutes import Minutes
from kestrel.counting.shares import overlap
from kestrel.files.slices import summaries
from kestrel.settings import DAY_MINUTES, Settings
from kestrel.timeline import checkpoint
from kestrel.timeline.files import FileRef
from kestrel.timeline.table import FILES_AT_ONCE, FileTable
from kestrel.timeline.timeline import Timeline

SHARES = None, (0, 2), (1, 2), (2, 3)


def test_every_search_follows_every_change():
    chance, timeline = random.Random(1), Timeline(Settings())

    def minutes():
        start = chance.randrange(6 * DAY_MINUTES)
        return start, start + chance.choice([1, 100, 3 * DAY_MINUTES])

    for version in range(2000):
        name, kind, bucket = f"0/{chance.randrange(40)}", chance.choice(["archive", "block"]), chance.choice(["", "b"])
        if name in timeline.files and chance.random() < 0.5:
            del timeline.files[name]
        else:
            file = FileRef(name, kind, version, b"", 1, *minutes(), version=version, bucket=bucket)
            timeline.files[name] = replace(file, share=chance.choice(SHARES))
        if version % 300 == 0:
            timeline = chance.choice([Timeline.restore(timeline.snapshot()), pickle.loads(pickle.dumps(timeline))])
        files, asked = sorted(timeline.files.values(), key=lambda file: file.version), minutes()
        assert timeline.select(kind, *asked) == [file for file in files if file.kind == kind and file.overlaps(*asked)]
        share, wanted = chance.choice(SHARES), Minutes(*sorted(chance.sample(range(9 * DAY_MINUTES), 4)))
        near = [file for file in files if file.kind == kind and wanted.overlaps(file.start, file.end)]
        assert timeline.table.search(kind, wanted.overlaps, share) == [f for f in near if overlap(f.share, share)]
        assert set(timeline.table.ending_by(asked[0])) == {file for file in files if file.end <= asked[0]}
        assert Timeline.restore(timeline.snapshot()) == timeline
        assert timeline.table.size() == sum(file.size for file in files)
        assert set(timeline.table.on_disks()) == {file for file in files if not file.bucket}


async def test_a_long_list_is_summarised_in_turns_and_as_of_the_last():
    files = [FileRef(f"0/{n}", "archive", 1, b"", 1, n * 10, n * 10 + 1) for n in range(20 * FILES_AT_ONCE)]
    table, turns = FileTable({file.name: file for file in files}), 0
    survey = asyncio.create_task(summaries(table, len))
    while not survey.done():
        del table[files[turns].name]
        turns += 1
        await asyncio.sleep(0)
    assert turns > 15 and sum(survey.result()) == len(table)


def test_a_long_checkpoint_is_read_in_turns_and_is_not_encoded_again():
    files = [FileRef(f"0/{n}", "archive", 1, b"", 1, n * 10, n * 10 + 1) for n in range(20 * FILES_AT_ONCE)]
    timeline = Timeline(Settings(), files={file.name: file for file in files})
    decoding, turns = checkpoint.Decoding(timeline.snapshot().state, Timeline), 1
    while (read := decoding.some()) is None:
        turns += 1
    assert turns > 4 and read == timeline and checkpoint.encode_some(read)


def test_a_change_that_the_index_would_miss_is_refused():
    with pytest.raises(TypeError):
        Timeline(Settings()).table.update({})
