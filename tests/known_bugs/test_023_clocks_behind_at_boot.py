"""Setting right the clocks that booted behind stops saving."""

from kestrel.log.logtime import Watch
from tests.backup.story import HOUR
from tests.known_bugs.expecting import known_bug, require
from tests.log.test_logtime import Trio


@known_bug("the correction is doubted as a jump")
def test_clocks_that_booted_behind_are_believed_once_they_are_right():
    trio = Trio()
    trio.wall = [-3 * HOUR] * 3
    trio.watches = [Watch(trio.now(index)) for index in range(3)]
    trio.run(20)
    trio.wall = [0, 0, 0]
    trio.run(90)
    require((doubts := trio.run(1)) == {None}, f"90 s later: {doubts}")
