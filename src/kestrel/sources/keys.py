"""The hashes by which a file's rows are looked up in the log. Loader and cluster compute them alike."""

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.columns import Columns
from kestrel.counting.text import Text, hash_keys
from kestrel.sources.wire import KEY

_CONTENT = ("type", "advertiser", "campaign", "time", "user", "ip", "server")


def keys_of(events: Columns) -> NDArray[np.void]:
    columns = events.to_arrow(("id", *_CONTENT))
    texts = [Text.from_arrow(columns[name].combine_chunks()) for name in ("id", *_CONTENT)]
    keys = np.zeros(len(events), KEY)
    keys["content"], keys["event"] = hash_keys(*texts[1:])[:, 0], hash_keys(*texts)[:, 0]
    return keys
