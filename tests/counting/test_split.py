"""Splitting JSON into members, against Python's own parser."""

import json
from random import Random

import pyarrow as pa
import pytest

from kestrel.counting.text import Text

SCALARS = ['""', '"a\\"b"', '"é:,}"', '"\\ud83d\\ude00"', "0", "-1.5e3", "null", "true"]


def random_json(random, depth=0):
    kind, space = random.choice("{{[s" if depth < 3 else "s"), random.choice(["", " ", "\t\r"])
    if kind == "s":
        return random.choice(SCALARS)
    items = [random_json(random, depth + 1) for _ in range(random.randrange(4))]
    if kind == "[":
        return "[" + f",{space}".join(items) + f"{space}]"
    return "{" + ",".join(f"{space}{random.choice(SCALARS[:4])}{space}:{space}{item}" for item in items) + "}"


def members_of(text, arrays):
    try:
        value = json.loads(text, object_pairs_hook=tuple)
        json.dumps(value, ensure_ascii=False).encode()  # Raises for half of a surrogate pair.
    except ValueError:
        return None
    if isinstance(value, list) and arrays:
        return [(None, item) for item in value]
    return list(value) if isinstance(value, tuple) else None


@pytest.mark.parametrize("arrays", [False, True])
def test_members_are_those_that_python_finds_and_broken_records_have_none(arrays):
    random, texts = Random(1), []
    for _ in range(3000):
        texts.append(text := random_json(random))
        at = random.randrange(len(text))
        texts.append(text[:at] + random.choice(["", *',:{}[]"\\0\x01']) + text[at + random.randrange(2) :])
    counts, names, values = Text.from_arrow(pa.array(texts)).split(arrays)
    found = zip(names.to_arrow().to_pylist(), values.to_arrow().to_pylist(), strict=True)
    members = [(name and json.loads(name), json.loads(value, object_pairs_hook=tuple)) for name, value in found]
    expected = [members_of(text, arrays) for text in texts]
    assert counts.tolist() == [-1 if each is None else len(each) for each in expected]
    assert members == [member for each in expected for member in each or ()]
