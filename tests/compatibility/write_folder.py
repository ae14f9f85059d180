"""Writes this version's data folder, which `test_old_folders.py` opens in every later version.

    .venv/bin/python -m tests.compatibility.write_folder

Run it once for each release. Never rewrite the folder of a version that has been released.
"""

import io
import json
import shutil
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
LOGS = 2
"""The stripes of the partition that holds the advertisers."""
MEASURES = {"sums": {"conversion": "revenue"}, "views": {"geo": ["campaign", "country"]}}
RATES = {"currency": "EUR", "cpc": "0.25", "prices": {"conversion": {"each": "5", "of_sum": "0.1"}}}
SOURCE, IMPORT_FLAGS = "source.ndjson", ("--make-ids", "--source", "partner")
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


def views(cluster, start, end):
    queries = {name: {"advertiser": name, "from": start, "to": end, "step": "hour"} for name in story.ADVERTISERS}
    found = {name: story.read(cluster, "/v1/counts", query | {"view": "geo"}) for name, query in queries.items()}
    return {
        name: {each["start"]: [each["rows"], each["other"]] for each in reply.json()["windows"] if each["rows"]}
        for name, reply in found.items()
    }


def priced(prefix, **fields):
    """Events of every type and advertiser, with the fields of `MEASURES`."""
    types, countries = ("impression", "click", "conversion"), ("DE", "FR", "JP", "US", None)
    return [
        event(f"{prefix}{n}", f"a{n % 4}", type=types[n % 3], revenue=n / 8, country=countries[n % 5], **fields)
        for n in range(24)
    ]


def large(prefix, count):
    """Their unknown fields get frames of their own in the log. Some hundreds get a row group in the log's order."""
    return [event(f"{prefix}{n}", "a1", page=f"{prefix}/{n:04}/" * 500) for n in range(count)]


def fill(cluster, root):
    start = story.days_ago(5)
    invoice = story.fill(cluster, start)
    assert cluster.cli("cluster", "set", "--add-type", "conversion").returncode == 0
    assert cluster.cli("cluster", "spread", "a1", "--over", str(LOGS)).returncode == 0
    rows = [{key: value for key, value in each.items() if key != "id"} for each in priced("", time=start)]
    (root / SOURCE).write_text("".join(json.dumps(row) + "\n" for row in rows))
    story.run(cluster, "import", root / SOURCE, *IMPORT_FLAGS)
    order = {"rules": RULES, "replay_from": start, "note": "a click farm"} | MEASURES
    assert cluster.post("/v1/epochs", order).status == 202
    save(cluster, [event(f"live{n}", f"a{n % 4}", ip="203.0.113.9", placement={"slot": n}) for n in range(8)])
    story.reach(cluster, 2, "active")
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", RATES))
    period = {"advertiser": "a1", "from": start, "to": start + DAY}
    priced_invoice = wait_until(lambda: ok(cluster.post("/v1/invoices", period)))
    save(cluster, story.history(start, "late", 20))
    save(cluster, priced("closed") + large("closed-large", 1000))
    minute = {"advertiser": "a1", "from": this_minute(), "to": this_minute() + MINUTE}
    wait_until(lambda: ok(cluster.get("/v1/counts", minute))["windows"][0]["kind"] == "exact", "a closing", 120)
    order = {"rules": {}, "replay_from": start, "activate": False, "note": "undone"}
    assert cluster.post("/v1/epochs", order).status == 202
    story.reach(cluster, 3, "staged")
    story.run(cluster, "backup", root / "backup")
    end = this_minute() + 2 * MINUTE
    backed_up = answers(cluster, start, end) | {"views": views(cluster, start, end)}
    tail = [event(f"tail{n}", f"a{n % 4}", publisher="bad" if n % 3 else "good") for n in range(12)]
    tail += priced("open") + large("open-large", 40)
    save(cluster, story.history(start)[:1])  # That waits for a step, so the next is half a minute away.
    assert cluster.send(tail).status == 200
    counted = {"hours": story.counts(cluster, start, end), "views": views(cluster, start, end)}
    cluster.kill(0, 1, 2)
    shutil.copytree(cluster.dir, root / "data", ignore=shutil.ignore_patterns(*_LEFT_OUT))
    # Reading the raw log of a spread partition archives its events, so that comes after the copy.
    cluster.restart(0, 1, 2)
    data = wait_until(lambda: answers(cluster, start, end)) | counted
    invoices = {"invoice": invoice, "priced_invoice": priced_invoice}
    return {"start": start, "end": end, "tail": tail, "backup": backed_up, "data": data} | invoices


def logs_with_events(node_dir):
    found = set()
    for number, (_, slots, _) in recover(node_dir / "log").logs.items():
        for slot in slots:
            data = memoryview((node_dir / "log" / slot.segment.name).read_bytes())[slot.offset :]
            if unpack(data, slot.segment.salt, slot.offset).kind == Kind.EVENTS:
                found.add(number)
    return found


def pack(root):
    def anonymous(member):
        return member.replace(uid=0, gid=0, uname="", gname="", deep=False)

    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w:xz") as archive:
        for path in sorted(root.iterdir()):
            archive.add(path, path.name, filter=anonymous)
    with tarfile.open(fileobj=io.BytesIO(packed.getvalue())) as archive:
        for member in filter(tarfile.TarInfo.isfile, archive):
            assert bytes(root.parent) not in archive.extractfile(member).read(), f"{member.name} holds a path"
    assert len(packed.getvalue()) < MOST_BYTES
    return packed.getvalue()


def main():
    target = FOLDERS / f"{levels.RELEASE}.tar.xz"
    with tempfile.TemporaryDirectory() as folder:
        (root := Path(folder, "packed")).mkdir()
        with Cluster(Path(folder, "running"), *story.FLAGS, "--retention", "36500d") as cluster:
            expected = fill(cluster, root)
        logs = logs_with_events(root / "data/n0")
        assert len(logs) == 1 + LOGS, f"only the logs {logs} hold events; if a minute has just closed, run this again"
        (root / "expected.json").write_text(json.dumps(expected))
        FOLDERS.mkdir(exist_ok=True)
        target.write_bytes(pack(root))
    print(f"wrote {target.name}, {target.stat().st_size:,} bytes")


if __name__ == "__main__":
    main()
