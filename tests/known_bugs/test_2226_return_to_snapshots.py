"""Bug 2226: when all disks and the metadata store go back to snapshots, later epochs and settings don't return."""

from tests.backup.model import acts
from tests.backup.model.acts import with_history
from tests.backup.model.rig import DAY_MS, simulated
from tests.backup.test_gaps import undone_by_snapshots
from tests.known_bugs.expecting import known_bug, require


@known_bug("later epochs and settings are not taken back from the journal")
@simulated
async def test_a_longer_retention_outlasts_a_return_to_snapshots(site):
    async with undone_by_snapshots(cluster := await with_history(site, archive=True)):
        await acts.set_retention(cluster, 200 * DAY_MS)
    require(cluster.timeline.settings.retention_ms == 200 * DAY_MS, "the retention is 90 days again")
