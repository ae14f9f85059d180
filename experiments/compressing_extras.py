"""Codecs for a batch's unknown fields: bytes, and ns to compress and to unpack, for each event.

See `journal/touching-payloads-once.md`.
"""

import base64
import json
import time
import uuid
from collections.abc import Callable
from random import Random

import lz4.block
import numpy as np
import zstandard

EVENTS, random = 300, Random(1)
WORDS = ["".join(random.choices("etaoinshrdlucmfw", k=random.randint(3, 9))) for _ in range(3000)]


def word() -> str:
    return WORDS[int(random.paretovariate(0.4)) % len(WORDS)]


def tokens() -> dict:
    """As the benchmark's, but no two are alike."""
    slot = {"width": 300, "floor": round(random.random(), 2), "tags": ["news", "video"]}
    return {"slot": slot, "page": f"https://news.example/{random.randbytes(405).hex()}"}


def bid() -> dict:
    """Made up, after the fields of a bid request."""
    place = {"lat": round(random.random() * 90, 4), "lon": round(random.random() * 90, 4)}
    device = {"make": word(), "model": word(), "os": "android", "ifa": str(uuid.UUID(bytes=random.randbytes(16)))}
    return {
        "auction": str(uuid.UUID(bytes=random.randbytes(16))),
        "page": f"https://www.{word()}.example/{word()}/{'-'.join(word() for _ in range(7))}?utm_source={word()}",
        "referrer": f"https://{word()}.example/",
        "geo": {"country": "US", "region": word(), "city": word(), **place},
        "device": {**device, "w": 1080, "h": 1920},
        "consent": base64.urlsafe_b64encode(random.randbytes(120)).decode(),
        "segments": [random.randrange(9999) for _ in range(20)],
        "price": random.random(),
        "deal": word(),
        "creative": {"id": random.randrange(99999), "size": "300x250", "format": "banner"},
    }


def searching(hash_log: int) -> Callable[[bytes], bytes]:
    options = {"strategy": zstandard.STRATEGY_FAST, "min_match": 7, "hash_log": hash_log, "window_log": 19}
    return zstandard.ZstdCompressor(compression_params=zstandard.ZstdCompressionParameters(**options)).compress


def main() -> None:
    unzstd, huffman = zstandard.ZstdDecompressor().decompress, searching(6)
    codecs = {
        "lz4": (lz4.block.compress, lz4.block.decompress),
        "zstd -3": (zstandard.ZstdCompressor(-3).compress, unzstd),
        "zstd 1": (zstandard.ZstdCompressor(1).compress, unzstd),
        "zstd, quicker search": (searching(13), unzstd),
        "quick lz4, then Huffman": (
            lambda data: huffman(lz4.block.compress(data, mode="fast", acceleration=8)),
            lambda data: lz4.block.decompress(unzstd(data)),
        ),
    }
    for make in tokens, bid:
        found: dict[str, list[tuple[int, int, int]]] = {name: [] for name in codecs}
        for _ in range(60):
            batch = "".join(json.dumps(make(), separators=(",", ":")) for _ in range(EVENTS)).encode()
            for name, (compress, unpack) in codecs.items():
                began = time.thread_time_ns()
                packed, middle = compress(batch), time.thread_time_ns()
                unpack(packed)
                found[name].append((len(packed), middle - began, time.thread_time_ns() - middle))
        print(f"{make.__name__}: {len(batch) // EVENTS} bytes")
        for name, each in found.items():
            print(" ", name, (np.median(each, axis=0) / EVENTS).round())


if __name__ == "__main__":
    main()
