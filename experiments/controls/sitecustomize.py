"""Takes one load control out, to see what it is worth. `journal/front-overload.md` has the results.

    WITHOUT=arrivals PYTHONPATH=experiments/controls python -m benchmarks.front spike

arrivals  New requests are parsed as they are read, oldest first.
window    A turn takes all that has arrived, up to its limit, whatever is in flight.
credits   Leaders always grant the most.
"""

import os
import sys


def without_arrivals():
    import asyncio

    from kestrel.http.arrivals import Arrivals

    Arrivals.add = lambda _, take, *__: asyncio.get_running_loop().call_soon(take, False)


def without_window():
    from kestrel.load.window import MOST_IN_A_TURN, Window

    Window.room = MOST_IN_A_TURN


def without_credits():
    from kestrel.load.credits import Credits

    Credits.saved = lambda *_: None


if "node" in sys.orig_argv and (control := os.environ.get("WITHOUT")):
    {"arrivals": without_arrivals, "window": without_window, "credits": without_credits}[control]()
