"""A copy of a log that ends in mid-cell looks like a whole file without a last line end."""

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_growing_file import log  # noqa: F401


@known_bug("the same bytes can be a finished file")
def test_a_cut_copy_and_then_the_whole_log_count_rightly(log):  # noqa: F811
    path, run = log
    run()
    path.write_text(path.read_text() + "-sale\n")
    require(run()[1] == {"spring-sale": 3}, "a click counts for the cut name")
