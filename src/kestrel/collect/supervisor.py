"""Runs the collector's workers, each with a socket and a queue of its own, and restarts any that ends."""

import asyncio
import logging
import os
import signal
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from kestrel.collect.figures import Figures
from kestrel.collect.repeats import Repeats
from kestrel.collect.tickets import read_keys
from kestrel.collect.worker import Config, Worker
from kestrel.errors import Invalid, KestrelError
from kestrel.net.loop import Loop

log = logging.getLogger("kestrel.collect")

BACKLOG = 4096
RESTART_EVERY_S = 1.0
_SIGNALS = {signal.SIGCHLD, signal.SIGHUP, signal.SIGINT, signal.SIGTERM}
_READY = b"\0"


def listen(host: str, port: int, count: int) -> list[socket.socket]:
    """Sockets among which the system divides one port's connections. The empty host is every address."""
    is_dual = not host and socket.has_dualstack_ipv6()
    try:
        family = socket.AF_INET6 if is_dual else socket.getaddrinfo(host or "0.0.0.0", port)[0][0]
        # With `reuse_port` alone, a second collector would silently share the port.
        socket.create_server((host, port), family=family, dualstack_ipv6=is_dual).close()
        return [
            socket.create_server((host, port), family=family, dualstack_ipv6=is_dual, backlog=BACKLOG, reuse_port=True)
            for _ in range(count)
        ]
    except (OSError, OverflowError) as error:
        raise Invalid(f"can't listen on port {port} of {host or 'every address'}: {error}") from None


class Supervisor:
    """It has no threads and no event loop, so it can fork. A dead worker's connections wait in its socket."""

    def __init__(self, config: Config, host: str, port: int) -> None:
        self._config = config
        self._keys, self._tls = read_keys(config.key_file), config.tls()
        self._repeats = Repeats(config.queue_bytes)
        self._repeats.add_queued(config.queue_dir)  # Before it listens, so that a balancer goes elsewhere meanwhile.
        self._listeners = listen(host, port, config.workers)
        self._figures = Figures(config.workers)
        self._lifeline = os.pipe()
        """Workers see it close when this process ends, however that happens."""
        self._workers: dict[int, int] = {}
        """Their numbers, by process id."""

    def run(self, on_ready: Callable[[], None]) -> None:
        """Until SIGINT or SIGTERM. Raises if a worker can't start the first time."""
        signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS)
        try:
            for number in range(self._config.workers):
                if problem := self._start(number):
                    raise KestrelError(problem)
            on_ready()
            while (received := signal.sigwait(_SIGNALS)) in (signal.SIGCHLD, signal.SIGHUP):
                self._reload() if received == signal.SIGHUP else self._restart()
        finally:
            self._signal_all(signal.SIGTERM)
            for listener in self._listeners:
                listener.close()
            for pid in self._workers:
                os.waitpid(pid, 0)

    def _signal_all(self, number: int) -> None:
        for pid in self._workers:
            os.kill(pid, number)

    def _reload(self) -> None:
        try:
            self._keys, self._tls = read_keys(self._config.key_file), self._config.tls()
        except (Invalid, OSError) as error:
            log.error("keeping the earlier keys and certificate: %s", error)
        else:
            self._signal_all(signal.SIGHUP)
            log.info("read %s again; keys: %d", self._config.key_file, len(self._keys))

    def _restart(self) -> None:
        for pid in [pid for pid in self._workers if os.waitpid(pid, os.WNOHANG)[0]]:
            log.error("worker %d has ended; starting it again", number := self._workers.pop(pid))
            if problem := self._start(number):
                log.error("worker %d can't start: %s", number, problem)
                time.sleep(RESTART_EVERY_S)

    def _start(self, number: int) -> str:
        """Returns once the worker has opened its queue, or else with the reason why it has ended."""
        reading, writing = os.pipe()
        if (pid := os.fork()) == 0:
            self._work(number, writing)
        self._workers[pid] = number
        os.close(writing)
        with open(reading, "rb", buffering=0) as pipe:
            said = pipe.read(4096)
        return "" if said.startswith(_READY) else said.decode(errors="replace") or "a worker ended as it started"

    def _work(self, number: int, report: int) -> NoReturn:
        try:
            os.close(self._lifeline[1])
            threading.Thread(target=self._end_with_supervisor, daemon=True).start()
            listener = self._listeners.pop(number)
            for other in self._listeners:
                other.close()

            def on_ready() -> None:
                os.write(report, _READY)

            with asyncio.Runner(loop_factory=Loop) as runner:
                worker = Worker(self._config, number, self._keys, self._figures, self._repeats)
                runner.run(worker.run(listener, self._tls, on_ready))
            os._exit(0)
        except Exception as error:
            with suppress(OSError):
                os.write(report, str(error).encode(errors="replace"))
            if not isinstance(error, KestrelError):
                log.exception("worker %d failed", number)
        finally:
            os._exit(1)

    def _end_with_supervisor(self) -> None:
        """At once, to free the port and the queue for the next collector. What it has marked as queued is synced."""
        os.read(self._lifeline[0], 1)
        os._exit(1)
