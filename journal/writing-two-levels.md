# Writing only two levels

**Problem.** 0.6.0 ran beside 0.4.0 and 0.5.0. So it wrote three levels, 88 lines in 56 files tested the level, and `previous/` answered 0.4.0's loaders.
Bugs 542 to 544, 620 and half of 750 existed only below level 6. A fourth level would have added to all of that.

**Decision.** A release rolls only from the one before it. It reads every level, and writes two. An older cluster is stopped, and rises to level 6 before it writes.

## Where the rise happens

| What | When | Why there |
|---|---|---|
| The cluster's record | When the first new node starts, before it touches its folder | A node that is refused must leave the way back open. |
| A folder's format | Straight after that | The old release then refuses the folder, which may hold newer frames. |
| A log | Its leader logs `Level`, and serves only once that is applied | An unarchived tail and a half-done resize are replayed under the old level's effects, and nothing new is mixed in. |
| A checkpoint | None is taken below level 6 | A follower would otherwise need the old writer for the moment in which it replays an old tail. |

| Other option | Why not |
|---|---|
| A command that migrates folders offline | Replicas differ in their tails, so only a leader can say where the level changes. |
| Treat an old timeline as level 6 on reading | `Opened`, `Book` and three more records have other effects at level 5. Replicas with different checkpoints would part. |
| Keep logging the level in a duty, beside the others | Events and steps would be written at level 5 for some milliseconds, so every old writer would have to stay. |

The same gate serves level 7. Each new stripe of an upgraded cluster begins at the cluster's first level, and used to serve at it for a moment.

## Has the old cluster stopped?

| Option | Outcome |
|---|---|
| Trust the operator | One machine that is restarted by habit would end the running cluster, and the way back with it. |
| Does anything listen at a member's address? | Landed first, and was wrong. Within ten minutes, 0.4.0's stored folder was refused because another test had its port. And a copy could not be opened beside its original, which is how people rehearse an upgrade. |
| **The claim that guards a node's name** | Chosen. The old node admits it only if it is in its own store. Releases before 0.4.0 know no claims, so any node of their protocol counts. |

A paused or cut-off node is not seen. `test_full_stop.py` wakes two such nodes of 0.4.0 and of 0.5.0 after the rise: they are refused by name, and nothing confirmed is lost.

## What could not go

- **Marks in books, epochs and archives' listings.** They looked as dead as the rest. But of two versions of an uninvoiced day the greater bytes stand, so a longer array would outlast a later one.
- **`digest_of_level_5`,** since old cutovers in a tail are still compared.
- **Four flags in requests to stripes.** A stripe of 0.6.0 takes a missing flag for false, so they are sent, always true.
- **The level check of a restore.** I deleted it as one that "can no longer fail". It had meant the *newest* level: without it, a backup of level 7 could enter a cluster of level 6.

## Holes in the guard

Reading how a field of level 7 could reach 0.6.0 showed four ways that nothing checked.

| Hole | Now |
|---|---|
| Only replies were trimmed. A request with a widened `FileRef` or `Epoch` would have been refused by 0.6.0, even at the default. | Everything is trimmed. While a link has no connection, its peer counts as old. |
| 0.6.0 drops a checkpoint's unknown top-level fields, so its replica would part from the others in silence. | They are left out at level 6, and encoding raises if one is set. |
| A message with a new value was silently misread. | It logs an error, which fails the tests beside real old nodes, unless the field is marked `ignorable`. Refusing to send it was rejected: that would turn a slip into an outage in the middle of an upgrade. |
| `test_shapes.py` saw neither format numbers, nor structs given to a bare `decode`, such as invoices. | It sees both. On its first run it found the log's new mark, which 0.6.0 turned out to read. |

Still unseen: a new value of an old field, a new key in the metadata store, and a format whose number was not raised.

To test the guard, I added an unmarked field to `Prefix`, an unmarked topic, a format of blocks and a kind of frame. It caught all four.

## The upgrade under traffic

Its [one failure in CI](proving-chance-failures.md#the-upgrade-under-traffic) left no output, and **its cause is still not proven.**

| Suspect | Finding |
|---|---|
| [Bug 622](bugs/bug-622-trimming-dropped-old-fields.md) | It garbled replies to older nodes, could keep `cluster wait` from passing, and failed another test by chance. It was in the source from `7d23006b` to `644bb3be`, and the failure was recorded between the two, in `934ad0c9`. But six runs on a commit that had it passed. |
| A bug of 0.4.0, such as [rates set twice](bugs/bug-453-rates-set-twice.md) | The test ran that release unpatched, through restarts. Not provoked. It no longer runs 0.4.0. |
| A tripwire that no node reaches, so that the check waits for ever | By reading, all three nodes would have to be killed between a rename and the next line, at two different kills. Too unlikely. |
| The check asks once for the 409 after going back, and once for each node's status | A gateway that takes 10 s would fail it. Not seen, so the check is unchanged. |

From 0.6.0, the same load and seed passed 7 runs of 7 at load averages of 10 to 57, three of them on two shared cores. On one shared core, a run was cut off after 700 s, with the upgrade finished and no verdict.
With partitions resized during the upgrade it passed 2 of 2. Two runs with all ordinary faults failed only on sums, since the check expected nine places of sums that 0.6.0 had declared.
Their records pass the check as `b34f6a11` mended it.
