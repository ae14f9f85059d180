"""A copy of a log that ends in mid-cell can equal a whole file without a last line end."""

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_growing_file import log  # noqa: F401


@known_bug("the same bytes can be a finished file, and no other row speaks against that")
def test_a_copy_that_is_cut_in_a_new_name_and_then_the_whole_log_count_rightly(log):  # noqa: F811
    path, run = log
    path.write_text(path.read_text() + "time")
    run()
    path.write_text(path.read_text() + "-offer\n")
    require(run()[1] == {"spring-sale": 2, "springtime-offer": 1}, "a click counts for the cut name")
