"""Writes this version's data folder, which `test_old_folders.py` opens in every later version.

    .venv/bin/python -m tests.compatibility.write_folder

Run it once for each release. Never rewrite the folder of a version that has been released.
"""

import io
import json
import tarfile
import tempfile
from pathlib import Path

from kestrel import levels
from kestrel.storage.wal.format import Kind, unpack
from kestrel.storage.wal.recovery import recover
from tests.backup import story
from tests.backup.story import DAY, RULES
from tests.cluster import Cluster, event, wait_until
from tests.serving.reading import MINUTE, ok, save, this_minute

FOLDERS = Path(__file__).parent / "folders"
MOST_BYTES = 300_000
_LEFT_OUT = {"logs", "cluster.json", "lock", "ballast", "meta.sqlite-shm"}
"""They name this machine's paths, or are made again at start."""


def answers(cluster, start, end):
    """What must never change. A later version may add fields, so only today's are kept."""
    epochs = ok(cluster.get("/v1/epochs"))["epochs"]
    return {
        "hours": story.counts(cluster, start, end),
        "minutes": story.counts(cluster, start, start + DAY, "minute"),
        "log": [{key: line[key] for key in ("position", "event")} for line in story.raw_log(cluster, start, end)],
        "epochs": [
            [each["epoch"], each["state"], each["note"], each["rules"].get("block_publishers") or []] for each in epochs
        ],
        "cpm": ok(cluster.get("/v1/advertisers/a0/rates"))["cpm"],
    }


def fill(cluster, backup):
    start = story.days_ago(5)
    invoice = story.fill(cluster, start)
    assert cluster.post("/v1/epochs", {"rules": RULES, "replay_from": start, "note": "a click farm"}).status == 202
    save(cluster, [event(f"live{n}", f"a{n % 4}", ip="203.0.113.9", placement={"slot": n}) for n in range(8)])
    story.reach(cluster, 2, "active")
    save(cluster, story.history(start, "late", 20))
    order = {"rules": {}, "replay_from": start, "activate": False, "note": "undone"}
    assert cluster.post("/v1/epochs", order).status == 202
    story.reach(cluster, 3, "staged")
    story.run(cluster, "backup", backup)
    end = this_minute() + 2 * MINUTE
    backed_up = answers(cluster, start, end)
    tail = [event(f"tail{n}", f"a{n % 4}", publisher="bad" if n % 3 else "good") for n in range(12)]
    assert cluster.send(tail).status == 200
    expected = {"start": start, "end": end, "invoice": invoice, "tail": tail, "backup": backed_up}
    return expected | {"data": wait_until(lambda: answers(cluster, start, end))}


def has_log_tail(node_dir):
    for _, slots, _ in recover(node_dir / "log").logs.values():
        for slot in slots:
            data = memoryview((node_dir / "log" / slot.segment.name).read_bytes())[slot.offset :]
            if unpack(data, slot.segment.salt, slot.offset).kind == Kind.EVENTS:
                return True
    return False


def pack(root):
    def anonymous(member):
        if Path(member.name).name in _LEFT_OUT:
            return None
        return member.replace(uid=0, gid=0, uname="", gname="", deep=False)

    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w:xz") as archive:
        for path in sorted(root.iterdir()):
            archive.add(path, path.name, filter=anonymous)
    with tarfile.open(fileobj=io.BytesIO(packed.getvalue())) as archive:
        for member in filter(tarfile.TarInfo.isfile, archive):
            assert bytes(root) not in archive.extractfile(member).read(), f"{member.name} holds a path"
    assert len(packed.getvalue()) < MOST_BYTES
    return packed.getvalue()


def main():
    target = FOLDERS / f"{levels.RELEASE}.tar.xz"
    with tempfile.TemporaryDirectory() as folder:
        root = Path(folder)
        with Cluster(root / "data", *story.FLAGS, "--retention", "36500d") as cluster:
            expected = fill(cluster, root / "backup")
            cluster.kill(0, 1, 2)
        assert has_log_tail(root / "data/n0"), "a minute closed just before the stop; run this again"
        (root / "expected.json").write_text(json.dumps(expected))
        FOLDERS.mkdir(exist_ok=True)
        target.write_bytes(pack(root))
    print(f"wrote {target.name}, {target.stat().st_size:,} bytes")


if __name__ == "__main__":
    main()
