"""Bug 2226: when all disks and the metadata store go back to snapshots, only the books return from the journal."""

from tests.backup.model import acts
from tests.backup.model.acts import with_history
from tests.backup.model.rig import simulated
from tests.backup.test_gaps import undone_by_snapshots
from tests.backup.test_recording import LEAKED
from tests.known_bugs.expecting import known_bug, require


@known_bug("later revocations are not taken back from the journal")
@simulated
async def test_a_revoked_token_stays_revoked(site):
    async with undone_by_snapshots(cluster := await with_history(site, archive=True)):
        await acts.revoke(cluster, LEAKED)
    require(LEAKED in cluster.node.view.revoked, "the revoked token is valid again")
