"""`accept-loss` looks for a part of the file only in the nodes' folders."""

import contextlib

from kestrel.errors import Conflict
from kestrel.storage.store import Unfetchable
from tests.known_bugs.expecting import Broken, known_bug
from tests.storage.test_partial_copies import lose, rig  # noqa: F401


@known_bug("a copy that will be moved into place can lie anywhere")
async def test_a_file_is_not_lost_while_it_is_copied_into_a_folder_nearby(rig):  # noqa: F811
    ref, data = await lose(rig)
    (folder := rig.folder / "downloads").mkdir()
    (folder / rig.path("a", ref).name).write_bytes(data[:400])
    try:
        with contextlib.suppress(Conflict):
            await rig.nodes["a"].files.search([ref])
    except Unfetchable as error:
        raise Broken("the file counts as lost") from error
