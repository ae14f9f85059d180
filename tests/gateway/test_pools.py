"""How many child processes a gateway runs, and who gets which connection."""

from dataclasses import dataclass

from kestrel.gateway.pools import UNUSED_S, Pool


@dataclass(eq=False)
class Process:
    connections: int = 0
    is_ready: bool = True
    sent_at: float = 0.0


def filled(pool, connections):
    for _ in range(connections):
        pool.choose().connections += 1
    return [process.connections for process in pool.processes]


def test_connections_fill_one_process_after_another_and_then_share_the_cores():
    pool = Pool(Process, print, each=100, cores=3, least=1)
    assert filled(pool, 50) == [50]
    assert filled(pool, 100) == [100, 50]
    assert filled(pool, 450) == [200, 200, 200]
    assert filled(Pool(Process, print, each=100, cores=0, least=0), 600) == [600]


def test_no_connection_waits_for_a_process_that_is_starting_or_silent_while_another_answers():
    pool = Pool(lambda: Process(is_ready=False), print, each=100, cores=8, least=1)
    pool.processes[0].is_ready = True
    assert filled(pool, 150) == [150, 0]
    pool.processes[0].is_ready, pool.processes[0].connections, pool.processes[1].is_ready = False, 0, True
    assert filled(pool, 1) == [0, 1]


def test_unused_processes_end_but_for_the_first():
    pool = Pool(Process, (stopped := []).append, each=100, cores=8, least=1)
    filled(pool, 250)
    first, second, third = pool.processes
    first.connections = third.connections = 0
    pool.stop_unused(UNUSED_S - 1)
    assert not stopped
    pool.stop_unused(UNUSED_S + 1)
    assert (pool.processes, stopped) == ([first, second], [third])


def test_without_a_core_for_it_the_next_process_starts_only_when_the_others_are_overfull():
    pool = Pool(Process, print, each=100, cores=3, least=1)
    for _ in range(850):
        pool.choose(lacks_cores=True).connections += 1
    assert [process.connections for process in pool.processes] == [800, 50]
