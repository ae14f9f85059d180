"""No event is sent from bytes that fail their checksum."""

import bz2
import gzip
import io
import json
import lzma
import socket
import struct
import zipfile

import pyarrow as pa
import pytest

from kestrel.errors import Invalid
from kestrel.loading.mapping import Mapping
from kestrel.loading.rows import bytes_of
from kestrel.loading.source import Layout, Source
from tests.cluster import event
from tests.loading.test_kafka import brokers  # noqa: F401
from tests.loading.test_kafka_losses import relaying


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def with_length(data):
    """Kafka writes a length as a zigzag varint. Those from 64 to 8,191 take two bytes."""
    return bytes([2 * len(data) % 128 + 128, 2 * len(data) // 128]) + data


def produce_batch(address, sent, damage):
    """The mock stores a batch as it comes, so it can stand for a broker whose disk has flipped a bit."""
    record = with_length(b"\0\0\0\1" + with_length(json.dumps(sent).encode()) + b"\0")
    checked = struct.pack(">hiqqqhii", 0, 0, sent["time"], sent["time"], -1, -1, -1, 1) + record
    batch = struct.pack(">qiibI", 0, len(checked) + 9, 0, 2, crc32c(checked)) + damage(checked)
    request = struct.pack(">hhihhhiih6siii", 0, 3, 1, 0, -1, 1, 5000, 1, 6, b"events", 1, 0, len(batch)) + batch
    with socket.create_connection(address.split(":")) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        assert connection.recv(4096)


async def test_a_damaged_kafka_batch_stops_the_consumer_uncommitted(brokers, tmp_path):  # noqa: F811
    brokers.produce([event("0")], partition=0)
    produce_batch(brokers.address, event("1"), bytes)
    produce_batch(brokers.address, event("2"), lambda batch: batch.replace(b'"a1"', b'"a3"'))
    brokers.produce([event("3")], partition=0)
    async with relaying(brokers, tmp_path) as run:
        with pytest.raises(Invalid, match=r"offset 2 of events/0.*CRC32C"):
            await run.task
    assert (run.gateway.written, brokers.committed()) == (["0", "1"], 2)


def zipped(data):
    with zipfile.ZipFile(packed := io.BytesIO(), "w") as archive:
        archive.writestr("events.ndjson", data)
    return packed.getvalue()


@pytest.mark.parametrize("pack", [zipped, lambda data: gzip.compress(data, 0)])
def test_a_damaged_compressed_file_gives_no_event(tmp_path, pack):
    packed = pack((json.dumps(event("e", pad="x" * 1000)) + "\n").encode() * 5000)
    (path := tmp_path / "events").write_bytes(packed.replace(b'"a1"', b'"a3"', 1))
    with pytest.raises(Invalid, match=r"damaged.*CRC"):
        next(Source(str(path), Layout(), Mapping()).parts())


@pytest.mark.parametrize("pack", [zipped, gzip.compress, bz2.compress, lzma.compress, "zstd", "lz4"])
def test_a_sound_one_is_read_whole_after_its_check(tmp_path, pack):
    data = (json.dumps(event("e")) + "\n").encode() * 3
    (path := tmp_path / "events").write_bytes(pa.compress(data, pack) if isinstance(pack, str) else pack(data))
    assert b"".join(bytes_of(part.convert().json) for part in Source(str(path), Layout(), Mapping()).parts()) == data
