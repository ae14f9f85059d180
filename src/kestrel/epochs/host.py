"""What this package needs of the node that it runs in."""

from typing import Protocol

from kestrel.control.agent import Control
from kestrel.log.timing import Now
from kestrel.serving.host import Host as ServingHost
from kestrel.workers.pacer import Pacer


class Host(ServingHost, Protocol):
    pacer: Pacer
    control: Control

    def now(self) -> Now: ...
