"""A restored cluster rejects a type that neither its backup, the old namespace nor the operator has named."""

from tests.backup.story import FLAGS, run
from tests.backup.test_later_types import back_up_between_two_types, queued_sales
from tests.backup.tokens import KEEP, successor
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import ok


@known_bug("nothing tells such a type from a misspelt one")
def test_queued_events_wait_for_a_forgotten_type(start_cluster, tmp_path):
    back_up_between_two_types(old := start_cluster(*FLAGS), backup := tmp_path / "backup")
    with successor(old, tmp_path / "new") as new, queued_sales(new) as rejected:
        run(new, "restore", backup, KEEP)
        within(15, lambda: rejected)
        ok(new.post("/v1/settings", {"add_types": ["sale"]}))
    require(not rejected, f"the sender has deleted {len(rejected)} events")
