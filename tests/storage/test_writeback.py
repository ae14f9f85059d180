from kestrel.archive.frames import FrameWriter
from kestrel.storage import writeback


def test_a_file_goes_to_the_disk_in_pieces_while_it_is_written(tmp_path, monkeypatch):
    path, sent = tmp_path / "file", []
    monkeypatch.setattr(writeback, "_sync_file_range", lambda *_: sent.append(path.stat().st_size))
    with FrameWriter(path) as file:
        for _ in range(13):
            file.write(bytes(writeback.EVERY_BYTES // 4))
    assert [size // writeback.EVERY_BYTES for size in sent] == [1, 2, 3]
