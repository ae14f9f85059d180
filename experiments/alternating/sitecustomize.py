"""Each node and serving process draws the old or the new code of `net` for every 0.2 s, and notes its loop's CPU time.

See `run.py`. It applies to `7cc028cb`, with `7432c191` as the old checkout.
"""

import asyncio
import os
import random
import sys
import time
from operator import attrgetter
from pathlib import Path
from types import CodeType

SLOT_S, OFFSET_S = 0.2, 0.09
CHANGED = {
    "connection": "Connection.buffer_updated Connection.get_buffer Connection.write Connection.send Dialled._receive",
    "rpc": "Network._receive",
    "link": "Link.for_peer",
    "frames": "FrameReader.feed pack",
    "encryption": "Encryption.write",
}


def codes_in(code):
    for each in code.co_consts:
        if isinstance(each, CodeType):
            yield each
            yield from codes_in(each)


def install(kind):
    from kestrel.net import connection, encryption, rpc

    swaps, out = [], Path(os.environ["SLOTS"], f"{kind}-{os.getpid()}").open("w", buffering=1)  # noqa: SIM115
    for name, functions in CHANGED.items():
        path = Path(os.environ["OLD"], f"src/kestrel/net/{name}.py")
        old = {code.co_qualname: code for code in codes_in(compile(path.read_text(), path, "exec"))}
        for each in functions.split():
            function = attrgetter(each)(sys.modules[f"kestrel.net.{name}"])
            swaps.append((function, (old[each], function.__code__)))
    make_dialled, make_network = connection.Dialled.__init__, rpc.Network.__init__

    def draw(last):
        now, is_new = time.time(), random.randrange(2)
        if last:
            began, used_s, was_new = last
            print(round((began - OFFSET_S) / SLOT_S), was_new, time.thread_time() - used_s, now - began, file=out)
        for function, codes in swaps:
            function.__code__ = codes[is_new]
        encryption._SEALED_BYTES = (126 if is_new else 128) * 1024
        wait_s = 1.5 * SLOT_S - (now - OFFSET_S + SLOT_S / 2) % SLOT_S
        asyncio.get_running_loop().call_later(wait_s, draw, (now, time.thread_time(), is_new))

    def dialled(self, *arguments):
        make_dialled(self, *arguments)
        self._deliver = arguments[-1]

    def first_network(*arguments, **options):
        rpc.Network.__init__ = make_network
        make_network(*arguments, **options)
        asyncio.get_running_loop().call_soon(draw, None)

    connection._JOINED_BYTES, connection.Dialled.__init__, rpc.Network.__init__ = 32 * 1024, dialled, first_network


if "node" in sys.orig_argv:
    install("nodes")
elif "kestrel.gateway.serving_process" in sys.orig_argv:
    install("serving")
