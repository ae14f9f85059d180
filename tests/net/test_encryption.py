"""Peers' TLS, also against the event loop's own layer, which the previous release uses."""

import asyncio
import contextlib
import gc
import random
import select
import socket
import ssl
import time
import weakref
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from kestrel.bench import tls as certificates
from kestrel.cluster.config import TlsFiles
from kestrel.errors import Unconfirmed, Unreachable
from kestrel.http import tls
from kestrel.net import connection
from kestrel.net.certificates import Certificates
from tests.launch.certificates import issue, issue_at, make_certificates
from tests.net.test_rpc import Echo, start  # noqa: F401
from tests.storage.waiting import until


@pytest.fixture(params=["native", "through ssl"])
def contexts(request, tmp_path, monkeypatch):
    monkeypatch.setattr(tls, "IS_NATIVE", tls.IS_NATIVE and request.param == "native")
    certificates.certify(tmp_path, ["127.0.0.1"])
    cert, key = certificates.files_in(tmp_path)
    server, client = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH), ssl.create_default_context(cafile=cert)
    server.load_cert_chain(cert, key)
    return SimpleNamespace(server_context=lambda: server, client_context=lambda: client)


@pytest.fixture
async def between(start):  # noqa: F811
    """Puts a proxy before node b. It passes each piece that comes from the caller through `change`."""
    servers, writers = [], []

    async def copy(reader, writer, change):
        writers.append(writer)
        try:
            while data := await reader.read(random.Random(len(writers)).choice([1000, 70_000])):
                writer.write(change(data))
                await writer.drain()
        except OSError:
            pass
        writer.close()

    async def put(change=bytes, contexts=None):
        port = start.ports["b"]

        async def serve(reader, writer):
            far = await asyncio.open_connection("127.0.0.1", port, ssl=contexts and contexts.client_context())
            await asyncio.gather(copy(reader, far[1], change), copy(far[0], writer, bytes))

        servers.append(await asyncio.start_server(serve, "127.0.0.1", 0, ssl=contexts and contexts.server_context()))
        start.ports["b"] = servers[-1].sockets[0].getsockname()[1]

    yield put
    for server in servers:
        server.close()
    for writer in writers:
        writer.transport.abort()


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
async def test_both_sides_understand_another_layer(start, between, contexts, version):  # noqa: F811
    contexts.server_context().maximum_version = version
    a, b = await start("a", tls=contexts), await start("b", tls=contexts)
    await between(contexts=contexts)
    requests = [Echo(random.Random(size).randbytes(size)) for size in (0, 16_360, 32_768, 131_072, 3_000_000, 1)]
    assert await asyncio.gather(*(a.call("b", request, Echo, 30) for request in requests)) == requests
    await a.close()
    await until(lambda: not b.counters.connections)


async def test_nothing_passes_in_the_clear_and_a_changed_record_ends_the_connection(start, between, contexts):  # noqa: F811
    seen, flips = bytearray(), []

    def change(data):
        seen.extend(data)
        return data[:-1] + bytes([data[-1] ^ flips.pop()]) if flips else data

    a, _ = await start("a", tls=contexts), await start("b", tls=contexts)
    await between(change)
    for request in Echo(b"a user's address"), Echo(b"a user's address" * 20_000):
        assert await a.call("b", request, Echo, 30) == request
    assert len(seen) > 320_000 and b"address" not in seen
    flips.append(1)
    with pytest.raises(Unconfirmed, match="disconnected"):
        await a.call("b", Echo(), Echo, 30)
    assert await a.call("b", Echo(b"again"), Echo, 30) == Echo(b"again")


@pytest.mark.parametrize(("size", "writes"), [(100, 1), (40_000, 1), (125_000, 1), (250_000, 2)])
async def test_a_header_takes_no_write_of_its_own(start, contexts, size, writes):  # noqa: F811
    a, _ = await start("a", tls=contexts), await start("b", tls=contexts)
    await a.call("b", Echo(), Echo, 30)
    encryption = a.session_with("b").encryption
    spy = encryption._transport = Mock(wraps=encryption._transport)
    assert await a.call("b", request := Echo(random.Random(size).randbytes(size)), Echo, 30) == request
    assert spy.write.call_count + spy.writelines.call_count == writes


async def test_a_certificate_for_another_host_is_refused(start, contexts, monkeypatch):  # noqa: F811
    monkeypatch.setattr("kestrel.net.dial.certified_name", lambda host: "another.example")
    a, _ = await start("a", tls=contexts), await start("b", tls=contexts)
    with pytest.raises(Unreachable, match=r"another\.example"):
        await a.call("b", Echo(), Echo, 30)


@pytest.mark.parametrize(("caller", "callee"), [(True, False), (False, True)])
async def test_tls_on_one_side_only_is_refused(start, contexts, monkeypatch, caller, callee):  # noqa: F811
    monkeypatch.setattr(connection, "HANDSHAKE_S", 0.2)
    a, b = await start("a", tls=contexts if caller else None), await start("b", tls=contexts if callee else None)
    with pytest.raises(Unreachable):
        await a.call("b", Echo(), Echo, 30)
    await until(lambda: a.counters.connections == b.counters.connections == 0)


def break_writing(session):
    """As when OpenSSL gets no memory for a record: all later writes fail, and no alert tells the other side."""
    with contextlib.suppress(ssl.SSLError):
        session._tls.unwrap()
    session.seal(b""), session._outgoing.read()


@pytest.mark.parametrize("lacking", ["OpenSSL", "Python"])
async def test_a_write_that_finds_no_memory_ends_the_connection(start, contexts, monkeypatch, lacking):  # noqa: F811
    """Bug 1750."""

    def encrypt(session, content, usual=tls.Session.encrypt):
        if len(content) > 100_000:
            raise MemoryError
        return usual(session, content)

    a, _ = await start("a", tls=contexts), await start("b", tls=contexts)
    await a.call("b", Echo(), Echo, 30)
    if lacking == "OpenSSL":
        break_writing(a.session_with("b").encryption._session)
    else:
        monkeypatch.setattr(tls.Session, "encrypt", encrypt)
    with pytest.raises(Unconfirmed, match="disconnected"):
        await a.call("b", Echo(bytes(200_000)), Echo, 10)
    assert await a.call("b", Echo(b"again"), Echo, 30) == Echo(b"again")


async def test_an_expired_peer_is_refused_until_it_has_renewed(start, tmp_path, monkeypatch):  # noqa: F811
    files, dialled, make = TlsFiles(**make_certificates(tmp_path)), [], connection.Dialled.__init__
    monkeypatch.setattr(connection.Dialled, "__init__", lambda *on: dialled.append(weakref.ref(on[0])) or make(*on))
    monkeypatch.setattr("kestrel.net.link.BACK_OFF_S", 0)
    issue_at(tmp_path, -10)
    a, _ = await start("a", tls=files), await start("b", tls=(own := Certificates(files, "127.0.0.1")))
    gc.disable()
    try:
        with pytest.raises(Unreachable, match="expired"):
            await a.call("b", Echo(), Echo, 30)
        await until(lambda: dialled[0]() is None)
    finally:
        gc.enable()
    issue(tmp_path)
    own.reload()
    assert await a.call("b", Echo(b"renewed"), Echo, 30) == Echo(b"renewed")


def hello_of(context):
    out = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), out, server_hostname="127.0.0.1").do_handshake()
    return out.read()


def strangers(stack, port, count):
    connect = partial(socket.create_connection, ("127.0.0.1", port), source_address=("127.0.0.9", 0))
    return [stack.enter_context(connect()) for _ in range(count)]


async def test_a_crowd_of_handshakes_holds_up_neither_calls_nor_new_peers(start, contexts, monkeypatch):  # noqa: F811
    def slow_hello(session, received, shake_hands=tls.Session.shake_hands):
        if received == hello:
            answered.append(time.sleep(0.01))
        return shake_hands(session, received)

    a, c, _ = [await start(name, tls=contexts) for name in "acb"]
    await a.call("b", Echo(), Echo, 30)
    hello, answered = hello_of(contexts.client_context()), []
    monkeypatch.setattr(tls.Session, "shake_hands", slow_hello)
    with contextlib.ExitStack() as stack:
        crowd = strangers(stack, start.ports["b"], 300)
        await asyncio.sleep(0.1)
        for each in crowd:
            each.send(hello)
        await until(lambda: answered)
        await asyncio.gather(*(peer.call("b", Echo(), Echo, 30) for peer in (a, c)))
        assert len(answered) < len(crowd) / 2


async def test_silent_strangers_lock_no_peer_out_and_are_dropped(start, contexts, monkeypatch):  # noqa: F811
    monkeypatch.setattr("kestrel.net.rpc.UNPROVEN_CONNECTIONS", 8)
    a, _ = await start("a", tls=contexts), await start("b", tls=contexts)
    with contextlib.ExitStack() as stack:
        crowd = strangers(stack, start.ports["b"], 8)
        await asyncio.sleep(0.1)
        await a.call("b", Echo(), Echo, 30)
        await until(lambda: len(select.select(crowd, [], [], 0)[0]) == len(crowd))


async def test_a_new_handshake_shows_a_refused_certificate_while_the_open_connection_lasts(start, contexts):  # noqa: F811
    """Bug 2092."""
    a, _ = await start("a", tls=contexts), await start("b", tls=contexts)
    await a.call("b", Echo(), Echo, 30)
    await a.shake_hands("b", 30)
    contexts.client_context = ssl.create_default_context
    with pytest.raises(Unreachable, match="certificate verify failed"):
        await a.shake_hands("b", 30)
    assert await a.call("b", Echo(), Echo, 30) == Echo() and a.counters.connections_opened == 1
