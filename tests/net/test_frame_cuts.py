"""The native short way must never judge a stream otherwise than the general one, wherever the reads end."""

import random
from itertools import pairwise

from kestrel.net import frames
from kestrel.net.frames import FrameReader, Kind, Malformed

SIZES = 0, 0, 1, 23, 24, 25, 240, 241, frames.HANDSHAKE_BYTES, frames.HANDSHAKE_BYTES + 1


def judged(reads):
    reader, found = FrameReader(), []
    try:
        for read in reads:
            for frame in reader.feed(memoryview(buffer := bytearray(read))):
                found.append(frame)
            buffer[:] = bytes(len(buffer))
    except Malformed as error:
        return found, str(error)
    return found, ""


def some_frame(draw):
    body = some_frame(draw) if draw.random() < 0.2 else draw.randbytes(draw.choice(SIZES))
    frame = bytearray().join(frames.pack(draw.choice(list(Kind)), draw.getrandbits(32), draw.getrandbits(32), body))
    if (harm := draw.random()) < 0.1:
        frame[draw.randrange(draw.choice((24, len(frame))))] ^= 1 << draw.randrange(8)
    return bytes(frame[: draw.randrange(len(frame))] if harm > 0.95 else frame)


def test_split_joined_truncated_damaged_and_oversize_frames_are_judged_alike_both_ways(monkeypatch, streams=1000):
    draw, verdicts = random.Random(1), set()
    for _ in range(streams):
        stream, cuts = b"", [0]
        for _ in range(4):
            cuts += [len(stream)] * (draw.random() < 0.8) + [len(stream) + draw.randrange(25)] * (draw.random() < 0.2)
            cuts += [len(stream) + 24] * (draw.random() < 0.2)
            stream += some_frame(draw)
        cuts = [*sorted(cuts), len(stream)]
        reads = [stream[start:end] for start, end in pairwise(cuts)]
        verdict = judged(reads)
        with monkeypatch.context() as patch:
            patch.setattr(frames, "whole_frame", lambda *_: None)
            assert judged(reads) == verdict
        verdicts.add(verdict[1][:9])
    assert verdicts == {"", "a frame o", "a frame f", "the peer "}
