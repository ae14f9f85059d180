"""One bad inode on the leader makes exact counts unreadable."""

import os

from tests.backup import story
from tests.cluster import event
from tests.known_bugs.clusters import QUICK, polls, with_startup_code
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save

BAD_INODE = """
import errno, os, sys
def check(path):
    if str(path).endswith(".block") and os.path.lexists(mark := f"{path}.bad") and os.path.samestat(
        os.lstat(path), os.lstat(mark)
    ):
        raise OSError(errno.EUCLEAN, os.strerror(errno.EUCLEAN), str(path))
def stat(path, *, real=os.stat, **options):
    check(path)
    return real(path, **options)
os.stat = stat
sys.addaudithook(lambda event, arguments: event == "open" and check(arguments[0]))
"""


@known_bug("an error of stat is not taken for a lost copy")
def test_counts_are_read_from_a_replica_when_the_leaders_inode_is_bad(start_cluster, tmp_path, monkeypatch):
    for name, value in with_startup_code(tmp_path, BAD_INODE).items():
        monkeypatch.setenv(name, value)
    cluster, minute = start_cluster(*QUICK), story.days_ago(50)
    save(cluster, [event("e1", time=minute)])
    cluster.wait_healthy()
    (block,) = cluster.node_dir(cluster.leader(0)).glob("files/0/*.block")
    os.link(block, f"{block}.bad")
    is_read = within(12, lambda: polls(cluster, minute).status == 200)
    require(is_read, polls(cluster, minute).body)
