"""The collector's server and its limits, on its real event loop."""

import asyncio
import contextlib
import functools
import random
import re
import socket
import ssl
import time

import pytest

from kestrel.collect import server
from kestrel.collect.hits import Answer
from kestrel.http.tls import Session
from kestrel.net.loop import Loop
from tests.collect.test_hits import mutated
from tests.launch.certificates import make_certificates
from tests.net.test_encryption import hello_of, strangers

GET = b"GET /%b HTTP/1.1\r\nHost: a\r\n\r\n"


def on_uvloop(test):
    @functools.wraps(test)
    def run(**fixtures):
        with asyncio.Runner(loop_factory=Loop) as runner:
            runner.run(asyncio.wait_for(test(**fixtures), 120))

    return run


@contextlib.asynccontextmanager
async def serving(tls=None, most=100, handle=None):
    """It answers with the target: later if that says so, and at length if it says that."""
    loop, faults, writers = asyncio.get_running_loop(), [], []
    loop.set_exception_handler(lambda _, context: faults.append(context))

    def echo(request, exchange):
        connect.handled += 1
        answer = Answer(200, b"", b"<%b>" % request.target * (10_000 if b"long" in request.target else 1))
        loop.call_later(0.001, exchange.answer, answer) if b"later" in request.target else exchange.answer(answer)

    async def connect(data=b""):
        reader, writer = await asyncio.open_connection(*listener.getsockname())
        writers.append(writer)
        writer.write(data)
        return reader, writer

    connect.handled = 0
    with socket.create_server(("127.0.0.1", 0)) as listener:
        task = asyncio.create_task(server.Server(listener, tls, handle or echo, most).run())
        try:
            yield connect
        finally:
            task.cancel()
            await asyncio.wait([task])
            for writer in writers:
                writer.transport.abort()
    assert not faults


async def rest(reader):
    with contextlib.suppress(ConnectionError):
        return await reader.read()
    return b""


@on_uvloop
async def test_pipelined_answers_keep_their_order_after_the_client_has_closed_its_half():
    targets = [b"%b%d" % (b"later" * (number % 3 > 0), number) for number in range(2000)]
    async with serving() as connect:
        reader, writer = await connect(b"".join(GET % each for each in targets))
        writer.write_eof()
        assert re.findall(rb"</(.*?)>", await reader.read()) == targets


@pytest.mark.parametrize(
    ("sent", "status"),
    [
        (GET % (b"a" * 36_000), 431),
        (b"GET / HTTP/1.1\r\n" + b"a: b\r\n" * 6000, 431),
        (b"POST / HTTP/1.1\r\nContent-Length: 99999\r\n\r\n" + b"a" * 72_000, 413),
        (b"POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: 65536\r\n\r\n" + b"a" * 65_536, 200),
        (b"POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", 400),
        (b"\x16\3\1 not HTTP", 400),
        (b"GET / HTTP/1.0\r\n\r\n", 200),
        (b"GET / HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: h2c\r\n\r\n", 200),
    ],
    ids=lambda each: each if isinstance(each, int) else "",
)
@on_uvloop
async def test_a_connections_last_answer(sent, status):
    async with serving() as connect:
        reader, _ = await connect(sent)
        head = await reader.readuntil(b"\r\n\r\n")
        assert head.startswith(b"HTTP/1.1 %d " % status) and b"Connection: close" in head
        assert b"HTTP/1.1 " not in await rest(reader)


@pytest.mark.parametrize("has_tls", [False, True])
@on_uvloop
async def test_silent_and_slow_connections_are_closed(monkeypatch, tmp_path, has_tls):
    monkeypatch.setattr(server, "REQUEST_S", 0.2)
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH) if has_tls else None
    if tls:
        files = make_certificates(tmp_path)
        tls.load_cert_chain(files["cert"], files["key"])
    async with serving(tls) as connect, asyncio.timeout(30):
        silent, _ = await connect()
        stuck, _ = await connect(b"\x16" if tls else GET % b"" + b"GET /")
        slow, writer = await connect(b"\x16\3\1\x3f\0" if tls else GET % b"" + b"GET /")
        ending = asyncio.create_task(rest(slow))
        while not (await asyncio.wait([ending], timeout=0.05))[0]:
            if not writer.is_closing():
                writer.write(b"\1" if tls else b"a")
        assert await rest(silent) == b""
        await rest(stuck)


@on_uvloop
async def test_idle_connections_make_room_for_new_ones():
    async with serving(most=5) as connect:
        active, writer = await connect()
        idle = []
        for _ in range(20):
            idle.append((await connect(GET % b"once"))[0])
            await idle[-1].readuntil(b">")
            writer.write(GET % b"again")
            await active.readuntil(b">")
        assert await asyncio.gather(*map(rest, idle[:16])) == [b""] * 16


@on_uvloop
async def test_a_client_that_reads_no_answers_is_not_read_either():
    async with serving() as connect:
        reader, _ = await connect(GET % b"long" * 2000)
        for _ in range(20):
            await (await connect(GET % b"other"))[0].readuntil(b">")
        assert connect.handled < 1000
        while connect.handled < 2020:
            assert await reader.read(1 << 20)


@on_uvloop
async def test_fuzzed_requests_in_any_pieces_end_with_whole_answers():
    rng = random.Random(1)
    chunked = b"POST /c HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nA: b\r\n\r\n"
    async with serving() as connect:
        for _ in range(400):
            reader, writer = await connect(GET % b"first-later")
            data = mutated(b"".join(rng.choices([GET % b"a", GET % b"later", chunked], k=3)), rng)
            cut = rng.randrange(len(data))
            writer.write(data[:cut])
            await reader.readuntil(b"</first-later>")
            with contextlib.suppress(OSError, RuntimeError):
                writer.write(data[cut:])
                writer.write_eof()
            assert re.fullmatch(rb"(HTTP/1\.1 (200|400) .*[>\n])?", await rest(reader), re.DOTALL)
            writer.close()


@on_uvloop
async def test_a_trailer_is_no_header():
    """A proxy adds the visitor's address to the head, and passes its trailers on."""
    seen = []

    def handle(request, exchange):
        seen.append(request.headers)
        exchange.answer(Answer(200, b"", b""))

    head = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nX-Forwarded-For: 192.0.2.1\r\n\r\n"
    trailers = b"1\r\nx\r\n0\r\nX-Forwarded-For: 192.0.2.2\r\nUser-Agent: forged\r\n\r\n"
    async with serving(handle=handle) as connect:
        reader, _ = await connect(head + trailers + b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n")
        await rest(reader)
    assert seen == [{b"transfer-encoding": b"chunked", b"x-forwarded-for": b"192.0.2.1"}, {b"connection": b"close"}]


@pytest.mark.parametrize("pipelines", [1, 30])
@on_uvloop
async def test_a_visitor_is_served_between_pipelined_requests(pipelines):
    handled = []

    def handle(request, exchange):
        if len(handled) == 50:
            visitor.write(GET % b"visitor")
        handled.append(request.target)
        time.sleep(0.001 * (b"/visitor" not in handled))
        exchange.answer(Answer(200, b"", b""))

    async with serving(handle=handle) as connect:
        reader, visitor = await connect()
        for _ in range(pipelines):
            await connect(GET % b"metrics" * 600)
        await reader.readuntil(b"\r\n\r\n")
    assert handled.index(b"/visitor") < 100


@on_uvloop
async def test_connections_that_read_no_answers_share_one_budget(monkeypatch):
    """Bug 2245."""
    monkeypatch.setattr(server, "BACKLOG_BYTES", 100_000)
    monkeypatch.setattr(server, "IDLE_S", 3600)
    monkeypatch.setattr(server, "REQUEST_S", 3600)
    async with serving() as connect:
        visitor, writer = await connect()
        strangers = [await connect(GET % b"long" * 3000) for _ in range(3)]
        while not any(each.is_closing() for _, each in strangers):
            for _, each in strangers:
                each.write(GET % b"long")
            await asyncio.sleep(0.01)
            assert connect.handled < 3 * 3000
        writer.write(GET % b"visitor")
        assert await visitor.readuntil(b"</visitor>")


@on_uvloop
async def test_a_head_of_very_many_lines_is_refused_before_it_ends():
    """Bugs 2261 and 2262."""
    async with serving() as connect:
        reader, _ = await connect(b"GET / HTTP/1.1\r\n" + b"a:\r\n" * (server.HEAD_LINES + 2))
        assert (await rest(reader)).startswith(b"HTTP/1.1 431")


@on_uvloop
async def test_a_visitor_passes_a_crowd_of_handshakes(monkeypatch, tmp_path):
    """Bug 2263."""

    def slow_hello(session, received, shake_hands=Session.shake_hands):
        if received == hello:
            answered.append(time.sleep(0.01))
        return shake_hands(session, received)

    files, tls = make_certificates(tmp_path), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(files["cert"], files["key"])
    hello, answered = hello_of(trust := ssl.create_default_context(cafile=files["ca"])), []
    monkeypatch.setattr(Session, "shake_hands", slow_hello)
    async with serving(tls, 1000) as connect:
        reader, visitor = await connect()
        with contextlib.ExitStack() as stack:
            crowd = []
            for _ in range(6):
                crowd += strangers(stack, visitor.get_extra_info("peername")[1], 50)
                await asyncio.sleep(0.02)
            for each in crowd:
                each.send(hello)
            await visitor.start_tls(trust, server_hostname="127.0.0.1")
            visitor.write(GET % b"visitor")
            await reader.readuntil(b"</visitor>")
            assert 0 < len(answered) < len(crowd) / 2
