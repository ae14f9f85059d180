"""A fraud rule over a field that Kestrel does not know: clicks that follow their impression too soon to be human.

Name it in an epoch's rules as {"custom": {"quick_clicks": {"under_ms": 300}}}. See docs/counting.md.
"""

import pyarrow as pa
import pyarrow.compute as pc

from kestrel.counting.custom import rule


@rule("quick_clicks", fields={"type": str, "ms_since_impression": float})
def quick_clicks(events: pa.Table, under_ms: float) -> pa.ChunkedArray:
    return pc.and_(pc.equal(events["type"], "click"), pc.less(events["ms_since_impression"], under_ms))
