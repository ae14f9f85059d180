"""A repeated `/readyz` on a new connection is answered without the parser, and as it would have been otherwise."""

import socket
from types import SimpleNamespace

import pytest

from kestrel.gateway.service import Front
from tests.gateway.harness import request

PROBE = request("GET", "/readyz", token=None)


@pytest.fixture
def node():
    return SimpleNamespace(
        api=None,
        certificates=None,
        network=SimpleNamespace(handle=lambda *_, **__: None),
        leaders=None,
        view=None,
        control=SimpleNamespace(leaving=False, troubles=None),
        pulse=SimpleNamespace(slow=None, delays_clients=False),
        partitions={0: SimpleNamespace(caught_up=True)},
    )


def answer_to(node, sent):
    """After one probe has been parsed. None if it is left to the parser, with all its bytes."""
    server = Front(node).server
    node.api, adopted = server.api, []
    server.start = lambda handling: handling.close()
    first, its_client = socket.socketpair()
    ours, theirs = socket.socketpair()
    with first, its_client, ours, theirs:
        server.arrivals.add = lambda take, *_: take(False)
        server.adopt(first, PROBE)
        server._open = lambda _, data: adopted.append(data)
        theirs.sendall(sent)
        server._take_plain(ours)
        if adopted:
            assert adopted == [sent]
            return None
        with theirs.makefile("rb") as answer:
            return answer.read()


def test_a_ready_gateway_says_so_and_closes(node):
    answer = answer_to(node, PROBE)
    assert answer.startswith(b"HTTP/1.1 200 ") and b"Connection: close" in answer and answer.endswith(b'{"ready":true}')


def test_a_slow_gateway_gives_the_cause(node):
    node.pulse.slow, node.pulse.delays_clients = "network", True
    answer = answer_to(node, PROBE)
    assert answer.startswith(b"HTTP/1.1 503 ") and b"slow network" in answer


@pytest.mark.parametrize("sent", [PROBE[:-2], PROBE + PROBE, request("GET", "/healthz")])
def test_anything_but_one_whole_probe_is_left_to_the_parser(node, sent):
    assert answer_to(node, sent) is None


def test_so_is_one_that_needs_other_nodes(node):
    node.partitions[0].caught_up = False
    assert answer_to(node, PROBE) is None
