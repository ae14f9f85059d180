"""Other designs for TLS, one at a time. `journal/tls-in-the-node.md` has the results.

    DESIGN=readers_in_node PYTHONPATH=experiments/tls python -m benchmarks.capacity 400000 --tls

readers_in_node  Nothing is relayed: the node answers streams and polls on its own loop.
eager_balance    One busy second sends up to 30% of a gateway's senders away, as in 0.4.0.
no_balance       No sender is sent away. This one also works with --checkout of 0.4.0.
"""

import os
import sys


def readers_in_node():
    from kestrel.http.relay import Relay

    Relay.lend = lambda *_: False


def eager_balance():
    from kestrel.gateway import balance

    balance.LASTING_ROUNDS, balance.MOST_UNDER_TLS = 1, sys.maxsize


def no_balance():
    from kestrel.gateway import balance

    balance.BUSY = sys.maxsize


if "node" in sys.orig_argv and (design := os.environ.get("DESIGN")):
    {each.__name__: each for each in (readers_in_node, eager_balance, no_balance)}[design]()
