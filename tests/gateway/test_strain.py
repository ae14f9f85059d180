import pytest

from kestrel.load.strain import Strain


def after(strain: Strain, start: float, seconds: float, share: float, runnable_s: float = 0.0) -> float:
    return [strain.update(runnable_s + share * step / 2, start + step / 2) for step in range(1, int(2 * seconds) + 1)][
        -1
    ]


@pytest.mark.parametrize(("share", "expected"), [(0.1, 0.0), (0.7, 0.0), (0.775, 0.25), (0.9, 1.0), (1.3, 1.0)])
def test_it_follows_the_share_of_time_in_which_the_node_is_busy(share: float, expected: float) -> None:
    assert after(Strain(0.0, 0.0), 0, 20, share) == pytest.approx(expected, abs=1e-6)


def test_a_short_burst_hardly_counts_and_a_long_one_is_forgotten_within_a_second() -> None:
    strain = Strain(0.0, 0.0)
    after(strain, 0, 10, 0.35)
    assert after(strain, 10, 0.5, 1.0, runnable_s=3.5) < 0.01
    assert after(strain, 10.5, 10, 1.0, runnable_s=4.0) == 1
    assert after(strain, 20.5, 1, 0.35, runnable_s=14.0) == 0


def test_a_backlog_brings_full_strain_at_once_which_lasts_only_while_the_node_is_busy() -> None:
    strain = Strain(0.0, 0.0)
    assert strain.saturate() == after(strain, 0, 0.5, 0.9) == 1
    assert after(strain, 0.5, 1, 0.35, runnable_s=0.45) == 0
