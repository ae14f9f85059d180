"""An overloaded gateway answers `/readyz` without opening the connection, and as it would have otherwise."""

import socket
from types import SimpleNamespace

import pytest

from kestrel.gateway.service import Front
from kestrel.overload import Level
from tests.gateway.harness import request

PROBE = request("GET", "/readyz", token=None)


@pytest.fixture
def node():
    return SimpleNamespace(
        api=None,
        certificates=None,
        network=None,
        control=SimpleNamespace(leaving=False),
        pulse=SimpleNamespace(slow=None),
        overload=SimpleNamespace(level=Level.READS),
        partitions={0: SimpleNamespace(caught_up=True)},
    )


def answer_to(node, sent):
    """None if it is left to the handler, with the request unread."""
    front = Front(node)
    node.api = front.server.api
    ours, theirs = socket.socketpair()
    with ours, theirs:
        theirs.sendall(sent)
        if not front._answer_probe(ours, sent):
            assert ours.recv(1000) == sent
            return None
        ours.close()
        with theirs.makefile("rb") as answer:
            return answer.read()


def test_a_ready_gateway_says_so_and_closes(node):
    answer = answer_to(node, PROBE)
    assert answer.startswith(b"HTTP/1.1 200 ") and b"Connection: close" in answer and answer.endswith(b'{"ready":true}')


def test_a_slow_gateway_gives_the_cause(node):
    node.pulse.slow = "disk"
    answer = answer_to(node, PROBE)
    assert answer.startswith(b"HTTP/1.1 503 ") and b"slow disk" in answer


@pytest.mark.parametrize("sent", [PROBE[:-2], PROBE + PROBE, request("GET", "/healthz")])
def test_anything_but_one_whole_probe_is_left_to_the_handler(node, sent):
    assert answer_to(node, sent) is None


def test_so_is_a_probe_of_an_idle_gateway(node):
    node.overload.level = Level.NONE
    assert answer_to(node, PROBE) is None


def test_so_is_one_that_needs_other_nodes(node):
    node.partitions[0].caught_up = False
    assert answer_to(node, PROBE) is None
