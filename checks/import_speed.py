"""Measures `kestrel import` for each file format, on events of the standard load spread over the past days.

python checks/import_speed.py                       # reading and converting only (--dry-run)
python checks/import_speed.py --dir data            # into a running cluster, until everything is counted
"""

import argparse
import io
import json
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute
import pyarrow.csv
import pyarrow.json
import pyarrow.parquet

from kestrel.bench.events import EventSource, Shape

DAY_MS = 86_400_000

COLUMNS = "id", "type", "advertiser", "campaign", "time", "user", "ip", "publisher", "user_agent"


def bid(_: int, event: dict) -> str:
    """As an exchange logs it."""
    slot = {"tagid": event.get("publisher"), "bidfloor": 0.25, "banner": {"w": 300, "h": 250}}
    device = {"ip": event.get("ip"), "ua": event.get("user_agent"), "geo": {"country": "DEU", "city": "Köln"}}
    won = {"adomain": [event["advertiser"]], "cid": event["campaign"], "price": 1.2345}
    head = {"id": event["id"], "type": event["type"], "time": event["time"] / 1000}
    return json.dumps(head | {"imp": [slot], "device": device, "bid": won}) + "\n"


def with_line_breaks(row: int, event: dict) -> str:
    note = "two\nlines" if row % 1000 == 999 else ""
    cells = ",".join(f'"{event.get(name, "")}"' for name in COLUMNS)
    return ",".join([*COLUMNS, "note\n"]) * (row == 0) + f'{cells},"{note}"\n'


def ragged(row: int, event: dict) -> str:
    cells = [str(event.get(name, "")) for name in COLUMNS]
    return ("\t".join(COLUMNS) + "\n") * (row == 0) + "\t".join(cells) + "\t" * (row % 1000 == 999) + "\n"


def w3c(row: int, event: dict) -> str:
    cells = (str(event.get(name, "-")).replace(" ", "%20") for name in COLUMNS)
    return f"#Version: 1.0\n#Fields: {' '.join(COLUMNS)}\n" * (row == 0) + "\t".join(cells) + "\n"


REWRITTEN = {
    "ndjson, nested": (
        bid,
        "--map publisher=imp.0.tagid,ip=device.ip,user_agent=device.ua,advertiser=bid.adomain,campaign=bid.cid "
        "--time-format s",
    ),
    "ndjson, padded": (lambda _, event: json.dumps(event | {"campaign": event["campaign"] + " "}) + "\n", "--clean"),
    "json, indented": (lambda _, event: json.dumps(event, indent=2) + "\n", ""),
    "csv, line breaks": (with_line_breaks, ""),
    "tsv, ragged": (ragged, ""),
    "w3c": (w3c, ""),
}
KINDS = ["ndjson", "parquet", "csv", "csv, local times", "json", "ndjson, mapped", *REWRITTEN]


def make_ndjson(count: int, days: int, seed: int) -> bytes:
    source = EventSource(Shape(), seed=seed)
    end = int(time.time() * 1000) - DAY_MS
    times = np.linspace(end - days * DAY_MS, end, count).astype(np.int64)
    return b"".join(
        bytes(source.render(source.draw(part)).body()) for part in np.array_split(times, count // 50_000 + 1)
    )


def write(kind: str, ndjson: bytes, path: Path) -> list[str]:
    """Writes the file, and returns the flags that it needs."""
    if kind in ("ndjson", "ndjson, mapped"):
        path.write_bytes(ndjson)
        return ["--tz", "UTC"] if "mapped" in kind else []
    if kind == "json":
        path.write_bytes(b"[" + ndjson.rstrip().replace(b"\n", b",\n") + b"]")
        return []
    if kind in REWRITTEN:
        rewrite, flags = REWRITTEN[kind]
        with path.open("w") as file:
            file.writelines(rewrite(row, json.loads(line)) for row, line in enumerate(ndjson.splitlines()))
        return flags.split()
    table = pyarrow.json.read_json(io.BytesIO(ndjson))
    if kind == "parquet":
        pyarrow.parquet.write_table(table, path, compression="zstd")
        return []
    flags = []
    if kind == "csv, local times":
        local = pa.compute.strftime(table["time"].cast(pa.timestamp("ms")), "%d/%m/%Y %H:%M:%S")
        table = table.set_column(table.schema.get_field_index("time"), "time", local)
        flags = ["--time-format", "%d/%m/%Y %H:%M:%S.%f", "--tz", "Asia/Shanghai"]
    pyarrow.csv.write_csv(table, path)
    return flags


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--events", type=int, default=2_000_000)
    parser.add_argument("--days", type=int, default=1)
    parser.add_argument("--dir")
    parser.add_argument("kinds", nargs="*", default=KINDS)
    args = parser.parse_args()
    target = ["--dir", str(Path(args.dir).absolute()), "--json"] if args.dir else ["--dry-run"]
    with tempfile.TemporaryDirectory() as folder:
        for kind in args.kinds:
            path = Path(folder, "events")
            flags = write(kind, make_ndjson(args.events, args.days, time.time_ns()), path)
            rejected = args.events // 1000 if "ragged" in kind else 0
            before, began = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
            command = [sys.executable, "-m", "kestrel", "import", str(path), *flags, *target]
            done = subprocess.run(
                command, check=not rejected, cwd=folder, stdout=subprocess.PIPE if args.dir else subprocess.DEVNULL
            )
            seconds, after = time.monotonic() - began, resource.getrusage(resource.RUSAGE_CHILDREN)
            if args.dir and json.loads(done.stdout)["saved"] != args.events - rejected:
                sys.exit(f"{kind}: {done.stdout.decode()}")
            cpu = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
            print(f"{kind:<18}{args.events / seconds:>12,.0f} events/s{args.events / cpu:>12,.0f} per CPU-second")


if __name__ == "__main__":
    main()
