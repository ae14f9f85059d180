"""Bug 2202: a metadata store that has lost an order gives its number again if the leaders that know it are silent."""

import contextlib

from kestrel.epochs import numbering
from kestrel.errors import Unavailable
from tests.known_bugs.expecting import Broken, known_bug
from tests.meta.test_lost_orders import gateway


@known_bug("a leader that does not answer is taken to know no such epoch")
async def test_a_number_that_only_unreachable_leaders_know_is_refused():
    """A fix must still let an order through that a partition needs in order to have a leader again."""
    with contextlib.suppress(Unavailable):
        await numbering.require_unused(gateway([Unavailable("it is cut off")] * 3, stored=None), 2)
        raise Broken("number 2 passed for unused, although no leader could be asked")
