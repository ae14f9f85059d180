"""Bug 2221: a loss marks the minutes that were open in the lost time, but not those of late events and imports."""

from tests.backup.model import acts
from tests.backup.model.acts import LATELY, clicks, with_history
from tests.backup.model.rig import simulated
from tests.backup.test_gaps import window
from tests.known_bugs.expecting import known_bug, require


@known_bug("only the lost log knew the minutes of its late events")
@simulated
async def test_a_window_that_has_lost_late_events_says_so(site):
    backup = await acts.back_up(old := await with_history(site))
    await acts.send(old, clicks("late", 5, LATELY[0]))
    await acts.restore(new := await acts.start_successor(site, old, backup), backup)
    await acts.confirm(new)
    require((found := await window(new, LATELY[0])).get("incomplete"), f"five lost clicks read as {found}")
