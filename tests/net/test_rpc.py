import asyncio
import contextlib
import ctypes
import random
import socket
import ssl
import struct
import subprocess
import time
from types import SimpleNamespace

import pytest
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from kestrel.errors import Invalid, NotLeader, Overloaded, Unavailable, Unconfirmed, Unreachable
from kestrel.keyring import Keyring
from kestrel.net import codec, connection, dial, frames, link, parcels, rpc
from kestrel.net._frames import whole_frame
from kestrel.net.frames import FrameReader, Kind, Malformed
from kestrel.net.rpc import Network
from kestrel.topics import topic, topic_of
from tests.storage.waiting import until


@topic(3)
class Echo(Struct):
    data: bytes = b""
    delay: float = 0.0


@topic(4)
class Fail(Struct):
    how: str


@topic(1)
class Note(Struct):
    number: int
    padding: bytes = b""


async def echo(request):
    await asyncio.sleep(request.delay)
    return request


async def fail(request):
    raise {"leader": NotLeader, "nested": Unreachable, "bug": KeyError}[request.how]("why")


@pytest.fixture
async def start():
    ports, networks = {}, []

    async def resolve(name):
        return f"127.0.0.1:{ports[name]}"

    async def start(name, secret="secret", known_as=None, tls=None):
        network = Network(name, secret, resolve, tls)
        network.handle(Echo, echo)
        network.handle(Fail, fail)
        await network.start("127.0.0.1", 0)
        ports[known_as or name] = network.port
        networks.append(network)
        return network

    start.ports = ports
    yield start
    for network in networks:
        await network.close()


async def test_calls_of_any_size_overlap(start):
    a, _ = await start("a"), await start("b")
    requests = [Echo(bytes([n]) * size, 0.01 * (n % 3)) for n, size in enumerate([0, 1, 5000, 3_000_000, 9_000_000])]
    assert await asyncio.gather(*(a.call("b", request, Echo, 30) for request in requests)) == requests
    assert a.counters.connections == 1


@pytest.mark.parametrize("target", ["a", "b"])
async def test_errors_say_whether_the_request_may_have_run(start, target):
    a, _ = await start("a"), await start("b")
    for request, expected in [
        (Fail("leader"), NotLeader),
        (Fail("nested"), Unavailable),
        (Fail("bug"), Unconfirmed),
        (Note(1), Unreachable),
    ]:
        with pytest.raises(Unavailable) as raised:
            await a.call(target, request, Echo, 30)
        assert type(raised.value) is expected
    with pytest.raises(Unconfirmed):
        await a.call(target, Echo(delay=60), Echo, 0.05)


async def test_a_dead_peer_is_unreachable_until_it_is_back(start):
    a, b = await start("a"), await start("b")
    call = asyncio.create_task(a.call("b", Echo(delay=60), Echo, 60))
    await until(lambda: b.counters.messages_received)
    await b.close()
    with pytest.raises(Unconfirmed):
        await call
    with pytest.raises(Unreachable):
        await a.call("b", Echo(), Echo, 30)
    await start("b")
    await asyncio.sleep(2 * link.BACK_OFF_S)
    assert await a.call("b", Echo(), Echo, 30) == Echo()


async def test_a_connection_that_was_made_during_a_stall_is_used(start, monkeypatch):
    async def unnoticed(sock, address):
        sock.settimeout(30)
        sock.connect(address)
        await asyncio.Event().wait()

    monkeypatch.setattr(dial, "CONNECT_S", 0.05)
    monkeypatch.setattr(asyncio.get_running_loop(), "sock_connect", unnoticed)
    a, _ = await start("a"), await start("b")
    assert await a.call("b", Echo(), Echo, 30) == Echo()


def cut_off(sock, cut):
    """Makes the kernel drop every packet for this socket without a word, as a broken network does."""
    attach_filter, detach_filter, accept_nothing = 26, 27, ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(accept_nothing))
    sock.setsockopt(socket.SOL_SOCKET, attach_filter if cut else detach_filter, program)


async def test_a_silent_cut_ends_the_connection_and_a_new_one_follows_the_heal(start):
    a, b = await start("a"), await start("b")
    await a.call("b", Echo(), Echo, 30)
    listener = b._server.sockets[0]
    for sock in listener, b._accepted["a", False].transport.get_extra_info("socket"):
        cut_off(sock, True)
    with pytest.raises(Unconfirmed, match="disconnected"):
        await a.call("b", Echo(), Echo, 50)
    with pytest.raises(Unreachable, match="did not answer"):
        await a.call("b", Echo(), Echo, 50)
    cut_off(listener, False)
    await asyncio.sleep(2 * link.BACK_OFF_S)
    assert await a.call("b", Echo(), Echo, 30) == Echo()


async def test_messages_arrive_in_order_despite_a_failing_listener(start):
    a, b = await start("a"), await start("b")
    heard = []

    def listen(sender, note):
        heard.append((sender, note.number))
        return 1 / note.number

    b.listen(Note, listen)
    for number in range(200):
        a.send("b", Note(number))
        if number % 20 == 0:
            await asyncio.sleep(0)
    await until(lambda: len(heard) == 200)
    assert heard == [("a", number) for number in range(200)]


async def test_buffers_and_requests_are_bounded(start, monkeypatch):
    monkeypatch.setattr(rpc, "REQUESTS_IN_PROGRESS", 1)
    monkeypatch.setattr(link, "BUFFER_BYTES", 1 << 20)
    monkeypatch.setattr(rpc, "MESSAGE_BYTES", 2 << 20)
    a, b = await start("a"), await start("b")
    slow = asyncio.create_task(a.call("b", Echo(delay=60), Echo, 60))
    await until(lambda: b.counters.messages_received)
    with pytest.raises(Overloaded):
        await a.call("b", Echo(), Echo, 30)
    with pytest.raises(Invalid):
        await a.call("b", Echo(bytes(3 << 20)), Echo, 30)
    for number in range(100):
        a.send("b", Note(number, bytes(1 << 20)))
    assert a.counters.messages_dropped > 50
    with pytest.raises(Unreachable):
        await a.call("b", Echo(), Echo, 30)
    slow.cancel()


@pytest.mark.parametrize("other", [{"name": "b", "secret": "another"}, {"name": "c", "known_as": "b"}])
async def test_a_node_with_another_secret_or_name_hears_nothing(start, other):
    a, b = await start("a"), await start(**other)
    with pytest.raises(Unreachable):
        await a.call("b", Echo(), Echo, 30)
    assert (b.counters.messages_received, b.counters.malformed) == (0, 1)


async def test_a_peer_that_keeps_being_refused_is_logged_once_a_minute(start, caplog):
    connection._log_refusal.cache_clear()
    a, b, began = await start("a"), await start("b", "another"), time.monotonic()
    await until(lambda: a.send("b", Note(1)) or b.counters.malformed >= 5)
    minutes = int(time.monotonic()) // 60 - int(began) // 60 + 1
    assert 1 <= caplog.text.count("another cluster secret") <= minutes


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
async def test_a_connection_outlasts_a_rotation_unless_its_peer_is_left_behind(start, order):
    keyrings = Keyring("old"), Keyring("old")
    a, b, left = await start("a", keyrings[0]), await start("b", keyrings[1]), await start("left", "old")
    await left.call("b", Echo(), Echo, 30)
    await a.call("left", Echo(), Echo, 30)
    for secrets in ["old", "new"], ["new"]:
        for index in order:
            await a.call("b", Echo(), Echo, 30)
            keyrings[index].replace(secrets)
    await a.call("b", Echo(), Echo, 30)
    assert (a.counters.connections_opened, b.counters.connections_opened) == (2, 2)
    await until(lambda: not left.counters.connections)
    for caller, name in (left, "b"), (a, "left"):
        with pytest.raises(Unreachable):
            await caller.call(name, Echo(), Echo, 30)


async def test_a_listener_that_cannot_prove_the_secret_is_sent_no_request(start):
    received = asyncio.Future()

    async def pretend(reader, writer):
        writer.writelines([*frames.pack(Kind.CHALLENGE, 0, 0, bytes(16)), *frames.pack(Kind.WELCOME, 0, 0, bytes(32))])
        received.set_result(await read_until_closed(reader))
        writer.close()

    a = await start("a")
    async with await asyncio.start_server(pretend, "127.0.0.1", 0) as server:
        start.ports["b"] = server.sockets[0].getsockname()[1]
        with pytest.raises(Unreachable):
            await a.call("b", Echo(b"private"), Echo, 30)
        assert b"private" not in await received


async def read_until_closed(reader):
    try:
        return await asyncio.wait_for(reader.read(), 30)
    except ConnectionError:
        return b""


@pytest.mark.parametrize("greeting", [b"", b"GET / HTTP/1.1\r\n" * 3, frames.pack(Kind.HELLO, 0, 0, bytes(9999))[0]])
async def test_strangers_are_dropped(start, monkeypatch, greeting):
    monkeypatch.setattr(connection, "HANDSHAKE_S", 60 if greeting else 0.05)
    b = await start("b")
    reader, writer = await asyncio.open_connection("127.0.0.1", b.port)
    writer.write(greeting)
    await read_until_closed(reader)
    writer.close()
    await until(lambda: not b.counters.connections)


async def test_idle_connections_close(start, monkeypatch):
    monkeypatch.setattr(rpc, "IDLE_S", 0.05)
    a, b = await start("a"), await start("b")
    await a.call("b", Echo(delay=0.3), Echo, 30, bulk=True)
    await until(lambda: a.counters.connections == b.counters.connections == 0)
    await a.call("b", Echo(), Echo, 30)


async def test_tls(start, tmp_path):
    cert, key = tmp_path / "cert.pem", tmp_path / "key.pem"
    options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(["openssl", *options.split(), "-out", cert, "-keyout", key], check=True, capture_output=True)
    server = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server.load_cert_chain(cert, key)
    tls = SimpleNamespace(server_context=lambda: server, client_context=lambda: ssl.create_default_context(cafile=cert))
    doubtful = SimpleNamespace(server_context=lambda: server, client_context=ssl.create_default_context)
    a, _, c = await start("a", tls=tls), await start("b", tls=tls), await start("c", tls=doubtful)
    assert await a.call("b", Echo(bytes(1 << 20)), Echo, 30) == Echo(bytes(1 << 20))
    with pytest.raises(Unreachable, match="CERTIFICATE"):
        await c.call("b", Echo(), Echo, 30)


@pytest.mark.parametrize("seed", range(20))
def test_a_stream_gives_the_frames_before_its_first_flipped_bit_however_it_is_cut(seed):
    chance = random.Random(seed)
    for _ in range(50):
        bodies = [chance.randbytes(10) * chance.choice([0, 1, 30, 500]) for _ in range(8)]
        packed = [b"".join(frames.pack(Kind.MESSAGE, 1, 2, body)) for body in bodies]
        intact = chance.randint(0, len(bodies))
        if intact < len(bodies):
            frame = packed[intact] = bytearray(packed[intact])
            frame[chance.randrange(len(frame))] ^= 1 << chance.randrange(8)
        stream, reader, found = b"".join(packed), FrameReader(), []
        reader.limit = 1 << 20
        try:
            while stream:
                size = chance.choice([1, 7, 100, 10_000])
                for frame in reader.feed(buffer := bytearray(stream[:size])):
                    found.append(frame.body)
                buffer[:] = bytes(len(buffer))  # As the next read would.
                stream = stream[size:]
        except Malformed:
            assert intact < len(bodies)
        assert found == bodies[:intact]


def test_a_read_of_one_whole_frame_is_checked_like_any_other():
    whole = b"".join(frames.pack(Kind.MESSAGE, 1, 2, body := bytes(range(40))))
    (frame,) = FrameReader().feed(memoryview(buffer := bytearray(whole)))
    buffer[:] = bytes(len(buffer))
    assert frame == frames.Frame(Kind.MESSAGE, 1, 2, body)
    for bit in range(8 * len(whole)):
        (flipped := bytearray(whole))[bit // 8] ^= 1 << bit % 8
        with contextlib.suppress(Malformed):
            assert not list(FrameReader().feed(flipped))
    with pytest.raises(Malformed, match="over the limit"):
        list(FrameReader().feed(b"".join(frames.pack(Kind.HELLO, 0, 0, bytes(frames.HANDSHAKE_BYTES + 1)))))


@pytest.mark.parametrize("size", [0, 3, 16, 128, 240, 241, 1024, 1025, 300_000])
def test_native_code_writes_and_reads_the_header_of_earlier_releases(size):
    body, topic, call = random.Random(size).randbytes(size), 0xFFFF_FFFE, 0xFFFF_FFFF
    fields = struct.pack("<BBxxIII", frames.VERSION, Kind.REPLY, size, topic, call)
    header = fields + struct.pack("<Q", xxh3_64_intdigest(body, xxh3_64_intdigest(fields)))
    assert frames.pack(Kind.REPLY, topic, call, body) == (header, body)
    assert whole_frame(header + body, frames.VERSION, size) == (Kind.REPLY, topic, call, body)
    for other in b"", header[:-1], (header + body)[:-1], header + body + b"\0":
        assert whole_frame(other, frames.VERSION, size + 1) is None
    assert whole_frame(header + body, frames.VERSION + 1, size) is None
    with pytest.raises(OverflowError):
        frames.pack(Kind.REPLY, topic, call + 1, body)


def test_a_read_that_ends_a_body_is_not_taken_for_a_frame():
    inner, reader = b"".join(frames.pack(Kind.MESSAGE, 1, 0, b"inner")), FrameReader()
    header, body = frames.pack(Kind.MESSAGE, 2, 0, inner)
    assert [(frame.topic, frame.body) for read in (header, body) for frame in reader.feed(read)] == [(2, inner)]


async def test_no_frame_from_a_proven_peer_harms_the_node(start):
    failures = []
    asyncio.get_running_loop().set_exception_handler(lambda loop, context: failures.append(context))
    a, b = await start("a"), await start("b")
    b.listen(Note, lambda sender, note: None)
    chance = random.Random(1)
    for _ in range(300):
        body = bytearray(chance.choice([codec.encode(Echo(b"abc")), codec.encode(Note(5)), b"\x81\xa1x" * 50_000]))
        for _ in range(chance.randrange(3)):
            body[chance.randrange(len(body))] = chance.randrange(256)
        dialled = await a._dial("b", False)
        dialled.write(chance.randrange(9), topic_of(chance.choice([Echo, Note, Fail])), 0, bytes(body))
        dialled.transport.close()
    await until(lambda: not b.counters.connections)
    assert await a.call("b", Echo(), Echo, 30) == Echo()
    assert b.counters.malformed > 100
    assert not failures


@topic(2)
class Endless(Struct):
    pass


@pytest.mark.parametrize("stoppable", [True, False])
@pytest.mark.parametrize(("callee", "how"), [("a", "cancel"), ("b", "cancel"), ("b", "timeout"), ("b", "close")])
async def test_only_a_stoppable_handler_ends_with_its_caller(start, stoppable, callee, how):
    networks, running = {name: await start(name) for name in "ab"}, []

    async def endless(request):
        running.append(asyncio.current_task())
        await asyncio.Event().wait()

    networks[callee].handle(Endless, endless, stoppable)
    await networks["a"].call(callee, Echo(), Echo, 30)  # So that dialling takes none of the next call's time.
    call = asyncio.create_task(networks["a"].call(callee, Endless(), bool, 1 if how == "timeout" else 60))
    await until(lambda: running)
    if how == "cancel":
        call.cancel()
    elif how == "close":
        await networks["a"].close()
    await asyncio.gather(call, return_exceptions=True)
    await asyncio.wait(running, timeout=30 if stoppable else 0.2)
    assert running[0].cancelled() == stoppable


async def test_a_peer_of_another_release_is_named_until_it_is_upgraded():
    def greet(reader, writer):
        header, body = frames.pack(Kind.CHALLENGE, 0, 0, bytes(16))
        writer.write(bytes([frames.VERSION - 1]) + header[1:] + body)
        writers.append(writer)

    async def resolve(node):
        return f"127.0.0.1:{port}"

    writers, caller, upgraded = [], Network("a", "secret", resolve), Network("b", "secret", resolve)
    upgraded.handle(Echo, echo)
    await upgraded.start("127.0.0.1", 0)
    async with await asyncio.start_server(greet, "127.0.0.1", 0) as old:
        port = old.sockets[0].getsockname()[1]
        with pytest.raises(Unreachable):
            await caller.call("b", Echo(), Echo, 5)
        assert caller.other_releases == ("b",)
        for writer in writers:
            writer.close()
    port = upgraded.port
    await until(lambda: caller.send("b", Note(1)) or not caller.other_releases)
    await caller.close()
    await upgraded.close()


async def test_a_message_that_is_too_large_is_dropped_and_logged(start, monkeypatch, caplog):
    monkeypatch.setattr(rpc, "MESSAGE_BYTES", 1000)
    a, b, heard = await start("a"), await start("b"), []
    b.listen(Note, lambda _, note: heard.append(note.number))
    a.send("b", Note(1, bytes(2000)))
    a.send("b", Note(2))
    await until(lambda: heard == [2])
    assert a.counters.messages_dropped == 1 and "a Note for b was dropped" in caplog.text


async def test_a_parcel_may_be_larger_than_any_message(start, monkeypatch):
    monkeypatch.setattr(rpc, "MESSAGE_BYTES", 1000)
    a, b, pieces = await start("a"), await start("b"), [bytes([number]) * 900 for number in range(5)]
    assert await parcels.collect(a, parcels.Parcels("b", b).hold(pieces)) == pieces
    with pytest.raises(Unavailable, match="no longer holds"):
        await parcels.collect(a, parcels.Parcel("b", "forgotten", 1))
