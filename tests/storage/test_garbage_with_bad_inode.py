"""One file that can't be looked up keeps no other garbage on the disk."""

from types import SimpleNamespace

from kestrel.files.garbage import READER_ROUNDS, Collector, Verdicts
from kestrel.storage.copies import Copies
from kestrel.storage.store import FileStore


async def test_other_garbage_is_deleted_beside_a_bad_inode(tmp_path):
    async def retire_all(partition, question, *_):
        return Verdicts(question.names, [], [])

    (folder := tmp_path / "0").mkdir()
    (folder / "bad").symlink_to("bad")
    (folder / "obsolete").touch()
    node = SimpleNamespace(partitions={}, name="n0", leaders=SimpleNamespace(call=retire_all))
    collector = Collector(node, Copies(FileStore(tmp_path)), None)
    for _ in range(READER_ROUNDS):
        await collector.collect(0, ["0/bad", "0/obsolete"])
    assert [path.name for path in folder.iterdir()] == ["bad"]
