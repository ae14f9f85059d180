"""How long a reader may show no progress."""

from types import SimpleNamespace

import pytest

from kestrel import limits
from kestrel.http.responder import Phase, Responder


@pytest.mark.parametrize(("steps", "patience"), [([], 15), ([1, 2, 1], 15), ([10, 22, 9], 45), ([8], 24)])
def test_a_reader_whose_steps_were_slow_has_longer_for_the_next(steps, patience):
    assert limits.STALLED_READER_S == 15
    socket = SimpleNamespace(unsent_bytes=100, untaken_bytes=lambda: socket.unsent_bytes, close=lambda: None)
    responder, now = Responder(SimpleNamespace(now=0, is_relayed=False), socket), 0
    responder.set_congested(True)
    for seconds in steps:
        responder.check_time(now + seconds - 0.5)
        socket.unsent_bytes -= 1
        responder.check_time(now := now + seconds)
    responder.check_time(now + patience - 0.5)
    assert responder.phase is Phase.OPEN
    responder.check_time(now + patience + 0.5)
    assert responder.phase is Phase.GONE
