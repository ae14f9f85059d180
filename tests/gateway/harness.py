"""A real server on its own thread, and a client that speaks raw bytes to it."""

import asyncio
import contextlib
import json
import socket
import ssl
import threading
import time
from collections.abc import Callable, Coroutine, Iterator
from dataclasses import dataclass
from typing import Any

import uvloop

from kestrel.http.api import Api
from kestrel.http.server import Server
from kestrel.http.tokens import Kind, Tokens

SECRET = "a secret for the gateway's tests"
TOKENS = Tokens(SECRET)
ADMIN = TOKENS.mint(Kind.ADMIN)
PATIENCE_S = 20


@dataclass
class Answer:
    status: int
    headers: dict[str, str]
    body: bytes

    @property
    def json(self) -> Any:
        return json.loads(self.body)

    @property
    def detail(self) -> str:
        assert self.headers["content-type"] == "application/problem+json"
        assert self.json["status"] == self.status
        return self.json["detail"]


def request(method: str, target: str, body: bytes | None = None, token: str | None = ADMIN, **headers: Any) -> bytes:
    fields = {"Host": "test"} | ({"Authorization": f"Bearer {token}"} if token else {})
    fields |= {} if body is None else {"Content-Length": len(body)}
    fields |= {name.replace("_", "-"): value for name, value in headers.items()}
    lines = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
    return f"{method} {target} HTTP/1.1\r\n{lines}\r\n".encode() + (body or b"")


class Client:
    def __init__(self, port: int, tls: ssl.SSLContext | None = None) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), PATIENCE_S)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.input = self.socket.makefile("rb")

    def send(self, data: bytes) -> "Client":
        self.socket.sendall(data)
        return self

    def call(self, *args: Any, **kwargs: Any) -> Answer:
        return self.send(request(*args, **kwargs)).read()

    def read_head(self) -> Answer:
        status = int(self.input.readline().split()[1])
        fields = (line.decode().partition(":") for line in iter(self.input.readline, b"\r\n"))
        return Answer(status, {name.lower(): value.strip() for name, _, value in fields}, b"")

    def read_chunk(self) -> bytes:
        if not (line := self.input.readline()):
            raise ConnectionError("the body was cut short")
        return self.input.read(int(line, 16) + 2)[:-2]

    def read(self) -> Answer:
        answer = self.read_head()
        if "content-length" in answer.headers:
            answer.body = self.input.read(int(answer.headers["content-length"]))
        elif "transfer-encoding" in answer.headers:
            answer.body = b"".join(iter(self.read_chunk, b""))
        else:
            answer.body = self.input.read()
        return answer

    def is_ended(self) -> bool:
        try:
            return self.input.read(1) == b""
        except ConnectionError:
            return True

    def close(self) -> None:
        self.input.close()
        self.socket.close()


class Running:
    def __init__(self, server: Server, loop: asyncio.AbstractEventLoop, port: int) -> None:
        self.server, self.loop, self.port = server, loop, port
        self.clients: list[Client] = []

    def connect(self, tls: ssl.SSLContext | None = None) -> Client:
        self.clients.append(Client(self.port, tls))
        return self.clients[-1]

    def do(self, action: Callable[[], Any]) -> Any:
        """Runs `action` on the server's thread."""

        async def run() -> Any:
            return action()

        return asyncio.run_coroutine_threadsafe(run(), self.loop).result(PATIENCE_S)


@contextlib.contextmanager
def running(
    api: Api,
    *jobs: Callable[[], Coroutine[Any, Any, None]],
    tls: ssl.SSLContext | None = None,
    server: Server | None = None,
) -> Iterator[Running]:
    api.tokens = TOKENS
    server = server or Server(api, tls)
    loop = uvloop.new_event_loop()
    errors: list[dict[str, Any]] = []
    loop.set_exception_handler(lambda _, context: errors.append(context))
    handle = Running(server, loop, loop.run_until_complete(server.listener.listen("127.0.0.1", 0)))
    tasks = [loop.create_task(job()) for job in (server.run, *jobs)]
    thread = threading.Thread(target=loop.run_until_complete, args=[asyncio.wait(tasks)])
    thread.start()
    try:
        yield handle
    finally:
        for client in handle.clients:
            client.close()
        loop.call_soon_threadsafe(lambda: [task.cancel() for task in tasks])
        thread.join()
        loop.close()
    assert not errors
    assert all(task.cancelled() for task in tasks), tasks


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, "the condition never held"
        time.sleep(0.005)
