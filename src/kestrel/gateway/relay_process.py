"""A child of a gateway with TLS. It decrypts clients' connections, and gives the node a plain socket for each."""

import asyncio
import socket
import sys

from kestrel.gateway import child
from kestrel.gateway.briefing import Briefing, Report, Setup
from kestrel.http.handover import Handover
from kestrel.http.relay import Relay
from kestrel.net.certificates import Certificates


class RelayProcess:
    def __init__(self, setup: Setup, _: Briefing, end: socket.socket, tasks: asyncio.TaskGroup) -> None:
        if setup.tls is None:
            raise ValueError("a relay needs a certificate")
        certificates = Certificates(setup.tls, setup.host, setup.pem)
        self._handover = Handover(end, self._adopt)
        self._relay = Relay(certificates.server_context(), self._handover.send)
        tasks.create_task(certificates.run())
        tasks.create_task(self._relay.run())

    def follow(self, briefing: Briefing) -> Report:
        return Report(self._handover.adopted, self._relay.connections)

    def _adopt(self, client: socket.socket, *_: object) -> None:
        self._relay.add(client)


if __name__ == "__main__":
    child.run(RelayProcess, *sys.argv[1:])
