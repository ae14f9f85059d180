"""Fuzzes the native code against Python's own JSON reader and the naive recount.

`python -m tests.counting.fuzz --seconds 60` builds a copy under AddressSanitizer and UBSan, and fuzzes that.
A failure prints its seed; add that to `test_fuzz.py`.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from ipaddress import IPv4Address
from pathlib import Path
from random import Random
from uuid import UUID

import numpy as np
import pyarrow as pa

from kestrel.archive.schema import PACKED
from kestrel.archive.tally import count_batches
from kestrel.counting.columns import TEXT_FIELDS, Columns, select_rows
from kestrel.counting.decode import Router, count_lines
from kestrel.counting.definition import Counter, id_keys, supports
from kestrel.counting.fold import Fold
from kestrel.counting.ids import Ids
from kestrel.counting.sums import Sums
from kestrel.counting.text import Text, hash_keys
from kestrel.counting.versions import definition_of
from kestrel.errors import Damaged, Invalid
from kestrel.settings import Settings
from tests.counting import naive
from tests.counting.traffic import NETWORKS, NOW, counts_of, epoch, random_event, random_rules, rows_of

ROOT = Path(__file__).parents[2]
SANITIZE = "-fsanitize=address,undefined -fno-sanitize-recover=all"
KNOWN = {"type", "time", *TEXT_FIELDS} - {"extra"}
NAMES = TEXT_FIELDS[:3]
TOKENS = [bytes([byte]) for byte in b'{}[]",:\\/.-+eE019 \t\r\n\0\x7f\x80\xc3\xed\xf4\xff']
TOKENS += [b"\\u", b"\\ud83e", b"\\udd85", b"\\u0000", b"null", b"true", b'"id":', b"1e9", b"9" * 30, b"[" * 70]
TIMES = ["2027-01-15T08:00:00.250+01:00", "2028-02-29t23:59:60z", "1800000000000", 1.8e12 + 0.5]
UNKNOWN = [None, 1.5e-9, -0, "é\n🦅", [], {"x": [1, {"y": "}"}]}, "x" * 300]


def mutate(random: Random, data: bytes) -> bytes:
    for _ in range(random.choice([0, 1, 1, 1, 2, 8])):
        at, other = random.randint(0, len(data)), random.randint(0, len(data))
        new = random.choice([b"", random.choice(TOKENS), random.randbytes(1), data[other : other + 20]])
        data = data[:at] + new + data[at + random.choice([0, 0, 1, 1, 5, 1000]) :]
    return data


def exactly(data: bytes) -> memoryview:
    """In a block of its own size, so that the sanitizer sees a read just past the end."""
    return memoryview(np.frombuffer(data, np.uint8).copy())


def random_line(random: Random) -> bytes:
    event = random_event(random, NOW, 20)
    event["time"] = random.choice([event["time"]] * 8 + TIMES)
    event |= {random.choice("xyé"): random.choice(UNKNOWN) for _ in range(random.randrange(3))}
    shuffled = dict(random.sample(list(event.items()), len(event)))
    separators = random.choice([(",", ":"), (" , ", " :\t")])
    return mutate(random, json.dumps(shuffled, ensure_ascii=random.random() < 0.5, separators=separators).encode())


def parse(text: bytes):
    """Strictly, with integers as their digits. Raises `ValueError`."""

    def no_constant(name):
        raise ValueError(name)

    return json.loads(text.decode(), parse_int=Digits, parse_constant=no_constant)


def mended(line: bytes) -> bytes:
    """With U+FFFD in place of bad bytes and half pairs, by way of Python's own decoders."""

    def again(string: re.Match) -> str:
        return json.dumps(re.sub("[\ud800-\udfff]", "\ufffd", json.loads(string[0])))

    return re.sub(r'"(?:[^"\\]|\\.)*"', again, line.decode(errors="replace")).encode()


class Digits(str):
    pass


def is_plainly_valid(line: bytes) -> bool:
    """Sufficient, not necessary."""
    try:
        event = parse(line)
        json.dumps(json.loads(line, object_pairs_hook=list), ensure_ascii=False).encode()
    except ValueError:
        return False
    names = [name for name, _ in json.loads(line, object_pairs_hook=list)] if isinstance(event, dict) else []
    return (
        0 < len(names) == len(set(names))
        and line.count(b"[") < 50
        and all(isinstance(event.get(name), str | None) for name in KNOWN)
        and all(1 <= len((event.get(name) or "").encode()) <= 128 for name in TEXT_FIELDS[:3])
        and event.get("type") in ("impression", "click")
        and isinstance(event.get("time"), Digits)
        and 10**11 <= int(event["time"]) < 10**14
    )


def changed_windows(fold: Fold, stamp: int = 0) -> list[tuple[str, int]]:
    """Those since the call with the stamp before this one."""
    return [(name, minute) for minute, _, names in fold.changed(max(0, stamp - 1), stamp=stamp) for name in names]


def fuzz_decoding(random: Random) -> None:
    body = b"\n".join(random_line(random) for _ in range(random.choice([1, 30])))
    router = Router(1)
    try:
        events, rejected = router.add(exactly(body), array=False)
    except Invalid:
        return
    unmarked = (re.sub(rb"\A(?:[ \t\r]|\xef\xbb\xbf)+", b"", line) for line in body.split(b"\n"))
    lines = [line for line in unmarked if line]
    assert events == len(lines) == count_lines(exactly(body))
    assert not any(is_plainly_valid(lines[index]) for index, _ in rejected)
    accepted = [line for index, line in enumerate(lines) if index not in dict(rejected)]
    rows = b"".join(chunk.rows for chunk in router.drain())
    columns = Columns.from_rows(exactly(rows))
    table = columns.to_arrow()
    table.validate(full=True)
    log = table.to_pylist()
    for line, got, x in zip(accepted, log, columns.text("extra").member("x").to_arrow().to_pylist(), strict=True):
        sent = parse(mended(line))
        assert all(
            got[name] == json.loads(line.decode(errors="surrogateescape"), parse_int=str)[name] for name in NAMES
        )
        assert all(got[name] == (sent.get(name) or None) for name in KNOWN - {"time"})
        assert not isinstance(sent["time"], Digits) or got["time"] == int(sent["time"])
        assert parse((got["extra"] or "{}").encode()) == {name: sent[name] for name in sent.keys() - KNOWN}
        assert not isinstance(sent.get("x"), str | None) or x == (sent.get("x") or None)

    rules, fold = random_rules(random), Fold(Settings())
    fold.add(columns, 0, [(0, epoch(**rules))])
    assert counts_of(fold.table()) == naive.recount(log, 5, lambda _: rules)
    for advertiser, minute in changed_windows(fold):
        window = json.loads(fold.render(advertiser, minute))
        assert window.keys() == fold.counts(advertiser, minute, minute + 1)[minute].keys()
        assert all(json.loads(fold.render(advertiser, minute, name)) == {name: window[name]} for name in window)
        assert fold.render(advertiser, minute, "") == b"{}"
    original = ~Ids(Settings()).mark_keys(id_keys(columns), columns.minute)
    summed, _ = count_batches(Counter(), [(columns, original)], [(0, epoch(**rules))])
    assert counts_of(summed.to_table(fold.table().schema)) == counts_of(fold.table())

    array = b"[" + b",".join(accepted) + b"]"
    assert router.add(exactly(array), array=True) == (len(accepted), [])
    assert b"".join(chunk.rows for chunk in router.drain()) == rows
    try:
        router.add(exactly(mutate(random, array)), array=True)
    except Invalid:
        assert not router.drain()


def fuzz_large_extras(random: Random) -> None:
    pages = [random.randbytes(random.choice([0, 50, 2500])).hex() for _ in range(random.randint(1, 8))]
    events = [random_event(random, NOW, 20) | ({"page": page} if page else {}) for page in pages]
    router = Router(1)
    router.add(exactly(json.dumps(events).encode()), array=True)
    rows = b"".join(chunk.rows for chunk in router.drain(random.choice([6000, 1 << 20])))
    assert Columns.from_rows(exactly(rows)).to_arrow() == Columns.from_rows(rows_of(events)).to_arrow()
    at = random.choice([40, len(rows)])
    with contextlib.suppress(Damaged):
        Columns.from_rows(exactly(mutate(random, rows[:at]) + rows[at:])).to_arrow().validate()


def decode(router: Router, body: bytes, array: bool):
    try:
        outcome = router.add(exactly(body), array)
    except Invalid as error:
        return str(error)
    return outcome, Columns.from_rows(b"".join(chunk.rows for chunk in router.drain())).to_arrow().to_pylist()


def fuzz_repeated_layout(random: Random) -> None:
    """A router remembers what lay between the last event's values. It must decode as one that has seen nothing."""
    model = random_event(random, NOW, 20) | {random.choice("xyé") * n: random.choice(UNKNOWN) for n in (1, 2, 12)}
    names = random.sample(list(model), len(model))
    style = random.choice([{"separators": (",", ":")}, {}, {"indent": 0}, {"separators": (" ,", "\t: ")}])
    router, texts = Router(1), []
    for _ in range(12):
        event = model | random_event(random, NOW, 20)
        text = json.dumps({name: event[name] for name in names if random.random() < 0.97}, **style).encode()
        texts.append(mutate(random, text))
        for body, array in ((b"[%s]" % texts[-1], True), (texts[-1], False)):
            assert decode(router, body, array) == decode(Router(1), body, array)
    lines = [line for line in b"\n".join([b"{}", *texts]).split(b"\n") if line.strip(b" \t\r")]
    alone = [decode(Router(1), b"\n" + line, array=False) for line in lines]
    rejected = [(index, reason) for index, ((_, reasons), _) in enumerate(alone) for _, reason in reasons]
    accepted = [event for _, events in alone for event in events]
    assert decode(router, b"\n".join(lines), False) == ((len(lines), rejected), accepted)


def fuzz_addresses(random: Random) -> None:
    def address() -> str:
        return ".".join(str(random.choice([0, 1, 9, 10, 99, 100, 255, random.randrange(256)])) for _ in range(4))

    networks = [f"{address()}/{random.choice([2, 8, 13, 14, 15, 16, 17, 24, 32])}" for _ in range(random.randrange(12))]
    texts = [address() for _ in range(20)] + [network.partition("/")[0] for network in networks]
    texts = [mutate(random, text.encode()).decode("latin-1") for text in texts]
    minute = np.zeros(len(texts), np.int64)
    columns = Columns(minute, minute, minute > 0, lambda _: Text.from_arrow(pa.array(texts)))
    blocked = definition_of(epoch(block_ips=networks)).blocked(columns)
    assert blocked.tolist() == [naive.in_networks(text, networks) for text in texts]


def fuzz_rows(random: Random) -> None:
    """Checksums keep damaged rows away, but even such rows must not be read out of bounds."""
    rows = exactly(mutate(random, rows_of([random_event(random, NOW, 5) | {"x": UNKNOWN} for _ in range(4)])))
    try:
        if random.random() < 0.02:  # So many are read without the interpreter's lock.
            Columns.from_rows([rows_of([random_event(random, NOW, 5)] * 64)] * 128 + [rows])
        columns = Columns.from_rows(rows)
    except Damaged:
        return
    assert Columns.from_rows(select_rows(rows, np.ones(len(columns), np.bool_))).to_arrow() == columns.to_arrow()
    columns.to_arrow()
    columns.text("extra").member("x")
    fold = Fold(Settings())
    fold.add(columns, random.choice([0, NOW // 60_000]), [(0, epoch(**random_rules(random)))])
    for window in changed_windows(fold):
        fold.render(*window)
    fold.forget(random.randint(-(2**40), 2**40))


def fuzz_columns_and_rules(random: Random) -> None:
    bounds, codes = (np.array([random.randint(-2, 12) for _ in range(6)], np.int32) for _ in range(2))
    text = Text(exactly(random.randbytes(10)), bounds, *(random.randrange(4) for _ in range(3)), codes)
    if text.first + (text.values - 1) * text.stride + 2 <= len(bounds):
        assert len(text.to_arrow()) == len(hash_keys(text)) == len(text.member("x").to_arrow()) == len(codes)
        minute, yes = np.array([random.randrange(2 ** random.randint(1, 30)) for _ in codes]), np.ones(6, np.bool_)
        sums = Sums(b"/")
        sums.add(Columns(minute, minute, yes, lambda _: text), np.arange(6, dtype=np.uint8) % 4, yes)
        assert sums.result()[-1].sum() == len(codes)
    supports(epoch(block_ips=[mutate(random, random.choice(NETWORKS).encode()).decode("latin-1")]))


def fuzz_packing(random: Random) -> None:
    """Whatever the archive stores for an id or an address reads back as the same text."""
    uuid, address = UUID(int=random.getrandbits(128)), IPv4Address(random.getrandbits(32))
    for packing, sample in zip(PACKED.values(), (uuid, address), strict=True):
        texts = [mutate(random, str(sample).encode()).decode("latin-1") for _ in range(random.randint(1, 9))]
        column = pa.array([None, *texts, None], pa.string())[random.randrange(2) : random.choice([-1, None])]
        assert packing.unpack(packing.pack(column).__getitem__).equals(column)


def run(seed: int) -> None:
    for target in (
        fuzz_decoding,
        fuzz_repeated_layout,
        fuzz_addresses,
        fuzz_rows,
        fuzz_columns_and_rules,
        fuzz_packing,
        fuzz_large_extras,
    ):
        target(Random(seed))


def run_for(seconds: float, first_seed: int) -> None:
    seed, deadline = first_seed, time.monotonic() + seconds
    while time.monotonic() < deadline:
        print(f"\rseed {seed}", end=" ", flush=True)  # Beforehand, since a sanitizer ends the process at once.
        run(seed)
        seed += 1
    print(f"\n{seed - first_seed} seeds passed")


def run_sanitized(seconds: float, first_seed: int) -> int:
    """Also runs the tests of this folder and of the stored formats, which reach the sizes at which tables grow."""
    with tempfile.TemporaryDirectory() as build:
        shutil.copytree(ROOT / "src", f"{build}/src", ignore=shutil.ignore_patterns("*.so", "*.egg-info"))
        for name in ("setup.py", "pyproject.toml", "README.md"):
            shutil.copy(ROOT / name, build)
        compiling = {**os.environ, "CC": "gcc", "CFLAGS": f"{SANITIZE} -O1 -g -fno-wrapv", "LDFLAGS": SANITIZE}
        subprocess.run([sys.executable, "setup.py", "-q", "build_ext", "-i"], cwd=build, env=compiling, check=True)
        runtime = [subprocess.getoutput(f"gcc -print-file-name={name}") for name in ("libasan.so", "libstdc++.so.6")]
        environment = os.environ | {
            "PYTHONPATH": f"{build}/src",
            "PYTHONMALLOC": "malloc",
            "LD_PRELOAD": " ".join(runtime),
            "ASAN_OPTIONS": "detect_leaks=0",
            "PASS_SEEDS": str(int(seconds) + 1),
            "ARROW_DEFAULT_MEMORY_POOL": "system",
        }
        tests = ["pytest", "-qs", "tests/counting", "tests/slowpath/test_formats.py", "--ignore-glob", "*_cluster.py"]
        tests += ["tests/gateway/test_passes.py"]
        fuzzing = ["tests.counting.fuzz", "--as-built", f"--seconds={seconds}", f"--seed={first_seed}"]
        may_run_out = environment | {"ASAN_OPTIONS": "detect_leaks=0:allocator_may_return_null=1"}
        jobs = (tests, may_run_out), (fuzzing, environment)
        return int(any(subprocess.call([sys.executable, "-m", *job], cwd=ROOT, env=env) for job, env in jobs))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=int(time.time()) * 10_000, help="the first seed")
    parser.add_argument("--as-built", action="store_true", help="fuzz the installed build, without sanitizers")
    options = parser.parse_args()
    sys.exit((run_for if options.as_built else run_sanitized)(options.seconds, options.seed))
