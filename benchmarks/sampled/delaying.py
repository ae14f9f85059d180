"""Holds back each leader's answer inside its gateway, so that a load is bound by latency and not by CPU."""

import asyncio

from kestrel.ingest.endpoint import Ingest


def begin(delay_s: float) -> None:
    receive = Ingest._receive

    def receive_later(self, session, message):
        message.wall_ms += round(1000 * delay_s)  # Gateways time their turns by it.
        asyncio.get_running_loop().call_later(delay_s, receive, self, session, message)

    Ingest._receive = receive_later
