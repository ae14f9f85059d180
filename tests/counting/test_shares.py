"""The router and `share_indexes` must agree for ever, since a stripe keeps only the ids of its own share."""

import json
from itertools import product

import numpy as np
import pyarrow as pa
import pytest

from kestrel.counting.columns import Columns
from kestrel.counting.decode import Router, partition_of
from kestrel.counting.definition import id_keys
from kestrel.counting.routing import Logs, share_indexes
from kestrel.counting.shares import overlap
from kestrel.counting.text import Text

IDS = [f"{number:x}" * (1 + number % 9) for number in range(4000)]
HOME = partition_of("acme", 3)


def indexes(ids, shares):
    return share_indexes(Text.from_arrow(pa.array(ids)), shares)


def routed(stripes, advertiser="acme", types=("impression",), **limits):
    router = Router(3, lambda: ("conversion",))
    fields = {"advertiser": advertiser, "campaign": "c", "time": 1_800_000_000_000}
    lines = (json.dumps({"id": each, "type": kind, **fields}) for each in IDS for kind in types)
    router.add("\n".join(lines).encode(), False)
    return router.drain(logs=Logs(3, {HOME: stripes}), **limits)


def test_the_hash_never_changes():
    assert indexes(["a", "b", "e17", "0123456789abcdef" * 3], 64).tolist() == [44, 18, 18, 26]


@pytest.mark.parametrize("count", [1, 2, 7, 64])
def test_clicks_stay_at_home_and_all_other_types_go_to_the_stripe_of_their_id(count):
    stripes = [HOME + 1024 * serial for serial in range(5, 5 + count)]
    clicks, *others = routed(stripes, types=("impression", "click", "conversion"))
    assert (clicks.partition, clicks.count) == (HOME, len(IDS)) and Columns.from_rows(clicks.rows).click.all()
    assert [chunk.partition for chunk in others] == stripes
    for index, chunk in enumerate(others):
        assert (chunk.ordinals // 3).tolist() == (indexes(IDS, count) == index).nonzero()[0].repeat(2).tolist()


def test_other_partitions_keep_their_one_log():
    other = next(name for name in "abcdef" if partition_of(name, 3) != HOME)
    assert [chunk.partition for chunk in routed([HOME + 1024], other)] == [partition_of(other, 3)]


def test_credit_goes_by_the_logs_number():
    first, second, ended = (HOME + 1024 * serial for serial in (2, 3, 1))
    chunks = routed([first, second], first_bytes={second: 1, ended: 1})
    assert [(chunk.partition, chunk.count == 1) for chunk in chunks] == [
        (first, False),
        (second, True),
        (second, False),
    ]


def test_a_shares_keys_still_fill_tables_evenly():
    keys = id_keys(Columns.from_rows(routed([HOME + 1024, HOME + 2048])[0].rows))
    for word in keys.T:
        for bits in word >> np.uint64(61), word & np.uint64(7):
            assert np.bincount(bits.astype(np.int64), minlength=8).min() > len(keys) / 10


def test_shares_overlap_if_they_have_an_id_in_common():
    for one, other in product(range(1, 7), repeat=2):
        met = set(zip(indexes(IDS, one).tolist(), indexes(IDS, other).tolist(), strict=True))
        assert met == {(i, j) for i in range(one) for j in range(other) if overlap((i, one), (j, other))}
