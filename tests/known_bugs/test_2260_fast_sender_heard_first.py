"""Bug 2260: while the nodes' clocks are in doubt, log time follows a fast sender that is the first to be heard."""

from kestrel.log.logtime import ClockMonitor
from tests.known_bugs.expecting import known_bug, require
from tests.log.test_logtime import HOUR, Trio, offer


@known_bug("its first event can't be told from that of a lone sender's backlog")
def test_log_time_does_not_pass_the_true_time():
    trio = Trio(has_client=False)
    trio.wall = [3 * HOUR] * 3
    trio.watches = [ClockMonitor(trio.now(index)) for index in range(3)]
    trio.run(60)
    assert trio.log_time <= trio.true
    for _ in range(30):
        offer(trio, trio.true + 840_000)
        offer(trio, trio.true)
        trio.run(1)
    require(trio.log_time <= trio.true, f"log time is {(trio.log_time - trio.true) // 1000} s in the future")
