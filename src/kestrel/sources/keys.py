"""What is compared between an imported row and the event whose id it repeats. Loader and cluster compute it alike."""

from collections.abc import Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.counting.columns import Columns
from kestrel.counting.text import Text, hash_keys
from kestrel.settings import MINUTE_MS
from kestrel.sources.wire import KEY, Verdict

Keys = NDArray[np.void]
_NO_USER = hash_keys(Text.from_arrow(pa.array([None], pa.string())))[0, 0].astype(np.uint32)


def keys_of(events: Columns, ids: NDArray[np.uint64], summed: Mapping[str, tuple[str, ...]]) -> Keys:
    """`ids` are the first words of their `id_keys`."""
    keys = np.zeros(len(events), KEY)
    keys["id"], keys["time"], keys["amount"] = ids, events.time, np.nan
    for name in "campaign", "user":
        keys[name] = hash_keys(events.text(name))[:, 0].astype(np.uint32)
    for field, types in sorted(summed.items()):
        text = events.text("extra").member(field).to_arrow()
        is_number = pc.match_substring_regex(text, r"^\d{1,9}(\.\d+)?([eE](-\d\d?|\+?0?\d))?$")
        is_summed = pc.is_in(events.to_arrow(("type",))["type"].combine_chunks(), pa.array(types, pa.string()))
        amounts = pc.if_else(pc.and_(is_number, is_summed), text, None).cast(pa.float64()).fill_null(np.nan).to_numpy()
        keys["amount"] = np.where(np.isnan(amounts), keys["amount"], np.nan_to_num(keys["amount"]) + amounts)
    return keys


def verdicts(asked: Keys, logged: Keys, window: int) -> NDArray[np.uint8]:
    """A `Verdict` for each asked row. Its original is the first logged one with its id within `window` minutes."""
    both = np.append(asked["id"], logged["id"]), np.append(asked["time"], logged["time"])
    ours, theirs = np.split(np.unique(both[0], return_inverse=True)[1] << 32 | both[1] // MINUTE_MS, [len(asked)])
    places, firsts = np.unique(theirs, return_index=True)
    ranges = np.stack([places.searchsorted(ours - window), places.searchsorted(ours + window, "right")], axis=1)
    order = ours.argsort()
    order = order[ranges[order, 0] < ranges[order, 1]]
    originals = np.minimum.reduceat(np.append(firsts, 0), ranges[order].ravel())[::2]
    found = np.full(len(asked), Verdict.NEW, np.uint8)
    found[order] = _compare(asked[order], logged[originals])
    return found


def _compare(rows: Keys, originals: Keys) -> NDArray[np.uint8]:
    """A log may leave out the user, price or milliseconds of an event that it repeats."""
    have_users = (rows["user"] != _NO_USER) & (originals["user"] != _NO_USER)
    is_alike = (abs(rows["time"] - originals["time"]) >= 1000) | (have_users & (rows["user"] != originals["user"]))
    has_other_amount = abs(rows["amount"] - np.nan_to_num(originals["amount"])) > 5e-10  # Sums keep nine places.
    is_other = (rows["campaign"] != originals["campaign"]) | has_other_amount
    return np.select([is_other, is_alike], [Verdict.OTHER, Verdict.ALIKE], Verdict.SAME).astype(np.uint8)
