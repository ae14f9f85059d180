import random

from kestrel.load.budget import MIB, Budget

TICK = 0.02


def run(budget, disk_rate, seconds, start=0.0, overloaded=False, usual=0.005):
    """A greedy reader on a disk that live work shares. Returns the bytes a second read, and live work's delays."""
    queue, read, delays, noise = 0.0, 0.0, [], random.Random(1)
    for step in range(int(seconds / TICK)):
        queue = max(0.0, queue - disk_rate * TICK)
        delays.append(noise.expovariate(1 / usual) + queue / disk_rate)
        budget.observe(start + step * TICK, delays[-1], overloaded)
        for _ in range(100):
            if budget.available:
                budget.spend(MIB // 4)
                queue, read = queue + MIB // 4, read + MIB // 4
    return read / seconds, sorted(delays)


def test_it_takes_most_of_an_idle_disk_and_keeps_live_work_quick():
    for disk_rate in 20 * MIB, 400 * MIB:
        rate, delays = run(Budget(), disk_rate, 120)
        assert rate > 0.6 * disk_rate
        assert delays[len(delays) * 99 // 100] < 0.3


def test_it_pauses_under_overload_and_comes_back():
    budget = Budget()
    assert run(budget, 100 * MIB, 10, overloaded=True)[0] == 0
    assert run(budget, 100 * MIB, 30, start=10)[0] > 40 * MIB


def test_it_is_not_starved_where_live_work_is_slow_by_itself():
    rate, _ = run(Budget(), 50 * MIB, 120, usual=0.05)
    assert rate > 15 * MIB


def test_one_stall_does_not_excuse_later_delay():
    budget = Budget()
    budget.observe(0.0, 20.0, False)
    _, delays = run(budget, 50 * MIB, 60, start=TICK)
    assert delays[len(delays) * 99 // 100] < 0.3


def test_a_fixed_rate_is_kept():
    assert 9.5 * MIB < run(Budget(10 * MIB), 100 * MIB, 20)[0] < 10.5 * MIB


def test_a_rate_learned_under_one_load_is_not_carried_into_the_next():
    budget = Budget()
    run(budget, 400 * MIB, 60)
    assert budget.rate > 100 * MIB
    for step in range(500):
        budget.observe(60 + step * TICK, 0.005, False)
    assert budget.rate <= 4 * MIB


def test_it_is_up_to_speed_within_seconds_of_a_new_load():
    budget = Budget()
    run(budget, 200 * MIB, 15, usual=0.04)
    assert run(budget, 200 * MIB, 10, start=15, usual=0.04)[0] > 80 * MIB


def test_nodes_that_share_a_disk_do_not_take_each_others_delay_for_the_usual():
    budgets, queue, delays, noise = [Budget() for _ in range(8)], 0.0, [], random.Random(1)
    disk_rate, read = 100 * MIB, 0
    for step in range(int(120 / TICK)):
        queue = max(0.0, queue - disk_rate * TICK)
        delays.append(noise.expovariate(1 / 0.03) + queue / disk_rate)
        for number, budget in enumerate(budgets):
            budget.observe(step * TICK, delays[-1], False)
            while step * TICK >= 10 * number and budget.available:
                budget.spend(MIB // 4)
                queue, read = queue + MIB // 4, read + MIB // 4
    assert read / 120 > 0.5 * disk_rate
    assert sorted(delays)[len(delays) * 99 // 100] < 0.3


def test_a_debt_is_paid_sooner_as_the_rate_grows():
    budget = Budget()
    budget.observe(0.0, 0.005, False)
    budget.spend(200 * MIB)
    assert run(budget, 400 * MIB, 8)[0] > 0
