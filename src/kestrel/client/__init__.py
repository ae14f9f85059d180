"""The Python client, blocking (`Client`) and asyncio (`AsyncClient`). `docs/client.md` is its manual.

with Client(["http://127.0.0.1:7400"], token) as client, client.sender() as sender:
    sender.put({"id": "e1", "type": "click", "advertiser": "a1", "campaign": "c1", "time": 1799064000000})
"""

from kestrel.client.access import Access
from kestrel.client.answers import Counts, Rates, Tally, Window
from kestrel.client.asynchronous import AsyncClient
from kestrel.client.blocking import Client, Reader, Sender
from kestrel.client.delivery import Delivery, Rejection
from kestrel.client.errors import BufferFull, Denied, Undelivered
from kestrel.client.reader import AsyncReader
from kestrel.client.resending import Lost
from kestrel.client.sender import AsyncSender, SenderOptions, SenderStats

__all__ = [
    "Access",
    "AsyncClient",
    "AsyncReader",
    "AsyncSender",
    "BufferFull",
    "Client",
    "Counts",
    "Delivery",
    "Denied",
    "Lost",
    "Rates",
    "Reader",
    "Rejection",
    "Sender",
    "SenderOptions",
    "SenderStats",
    "Tally",
    "Undelivered",
    "Window",
]
