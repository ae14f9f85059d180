"""Small, awkward traffic in which ids, users and rules often collide."""

import json
from random import Random
from typing import Any

import msgspec
import pyarrow as pa

from kestrel.counting.columns import Columns
from kestrel.counting.decode import Router
from kestrel.counting.epoch import Epoch, Rules
from tests.counting.naive import Counts, Event

MINUTE = 30_000_000
NOW = MINUTE * 60_000

NAMES = ["a", "b", "ab", "A", "é", 'q"\\', "\0", "a\0", "\n", "🦅", 7, "7", 2**70, "x" * 128]
AGENTS = ["Mozilla", "GoogleBOT/2", "robo", "bo", "ÉBot", "ébot", "aab", "abab", "@[", "`{", "b"]
IPS = ["10.0.0.1", "10.0.1.0", "10.1.0.0", "9.255.255.255", "010.0.0.1", "10.0.0", "10.0.0.*", "10.0.0.256", "::1"]
IPS += ["2001:db8::1", "2001:DB9::", "::ffff:10.0.0.1", "::a00:1", "255.255.255.255", "fe80::1%eth0", " 10.0.0.1"]
NETWORKS = ["10.0.0.0/24", "10.0.0.0/16", "10.0.0.1", "10.0.1.9/24", "0.0.0.0/0", "2001:db8::/32", "::/0", "::1"]
WORDS = ["bot", "BO", "é", "ab", "bab", "aba", "a", "@", "{", "zilla", "mozillas"]


def event(**fields: Any) -> Event:
    return {"id": "1", "type": "impression", "advertiser": "a", "campaign": "c", "time": NOW, **fields}


def random_event(random: Random, now: int, ids: int) -> Event:
    optional = {"user": NAMES[:4], "ip": IPS, "user_agent": AGENTS, "publisher": NAMES, "server": NAMES}
    return event(
        id=random.randrange(ids),
        type=random.choice(["impression", "click"]),
        advertiser=random.choice(NAMES[: random.choice([2, 2, len(NAMES)])]),
        campaign=random.choice(NAMES[: random.choice([2, 2, len(NAMES)])]),
        time=now + random.choice([0, 0, 0, random.randrange(-900_000, 120_000)]),
        **{name: random.choice([*values, None, ""]) for name, values in optional.items() if random.random() < 0.8},
    )


def random_rules(random: Random) -> dict[str, Any]:
    lists = {"block_publishers": NAMES, "block_servers": NAMES, "block_ips": NETWORKS, "block_user_agents": WORDS}
    rules = {name: list(map(str, random.sample(values, random.randrange(4)))) for name, values in lists.items()}
    return {**rules, "max_clicks_per_user": random.choice([None, 0, 1, 2, 3])}


def epoch(number: int = 1, definition: int = 1, **rules: Any) -> Epoch:
    return Epoch(number, msgspec.convert(rules, Rules), definition)


def rows_of(events: list[Event]) -> bytes:
    router = Router(1)
    assert router.add(json.dumps(events).encode(), array=True) == (len(events), [])
    return b"".join(chunk.rows for chunk in router.drain())


def columns_of(events: list[Event]) -> Columns:
    return Columns.from_rows(rows_of(events))


def any_columns(random: Random, events: list[Event]) -> Columns:
    """The events in one of the forms that the log and the archive give: rows, or sliced and encoded Arrow."""
    if random.random() < 0.4:
        return columns_of(events)
    padded = columns_of([event(), *events, event(user="u")]).to_arrow()
    if random.random() < 0.5:
        padded = pa.concat_tables([padded.slice(0, len(padded) // 2), padded.slice(len(padded) // 2)])
    for index, name in enumerate(padded.column_names):
        if name != "time" and random.random() < 0.6:
            encoded = padded[name].dictionary_encode(random.choice(["mask", "encode"]))
            padded = padded.set_column(
                index, name, encoded if encoded.num_chunks == 1 else padded[name].dictionary_encode()
            )
    return Columns.from_arrow(padded.slice(1, len(events)))


def counts_of(table: pa.Table) -> Counts:
    rows = [tuple(row.values()) for row in table.to_pylist()]
    counts = {row[:3]: row[3:] for row in rows}
    assert len(counts) == len(rows)
    return counts
