"""A leader can be full because its machine is a little slower, and neither remedy then applies."""

from tests.control.test_spreading import changes
from tests.known_bugs.expecting import known_bug, require


@known_bug("time that a host withholds is no CPU time, and a fifth of it is too little for a move")
def test_a_full_leader_on_a_slower_machine_is_relieved():
    require(changes((600, 0.5)), "the log stays on that leader, and is not spread")
