"""The usual cases of `frames.py`, built from `native/frames.c`."""

def header_for(version: int, kind: int, topic: int, call: int, body: bytes, /) -> bytes: ...
def whole_frame(data: bytes | memoryview, version: int, limit: int, /) -> tuple[int, int, int, bytes] | None:
    """Its kind, topic, call and a copy of its body, if the data is exactly one sound frame within the limit."""
