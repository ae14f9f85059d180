# Bug 1741: a takeover during a return to one log leaves no replica with a fold

**Open.** It costs time, and no answer was wrong.

## How it showed

On six overloaded machines, a partition saved nothing for 6.7 s just after it had returned to one log. Its leader had changed three times in the seconds before.
All three replicas then built a fold of 1.2 million ids, in 5 to 12 s. A planned handover fell into that time, but the old leader was ready no sooner.

## Cause

A home keeps its fold through `Opened` only if it has its stripes' ids. The leader loads those before it begins the pause, and its standbys don't.
A leader that takes over in the pause has no `Inheritance`, so it opens without one, and every replica drops its fold. Clicks and reads then wait too.

## Why it is open

The new leader could load the ids in the pause. Impressions would wait about as long, so only clicks and reads would gain. And a load that meets a lost archive would have to give way to today's path.
A real fix has the standbys load the ids beforehand, as planned stripes' standbys do.

## Test

`tests/known_bugs/test_1741_takeover_in_a_return_to_one_log.py`. Without the takeover, the same story keeps its fold.
