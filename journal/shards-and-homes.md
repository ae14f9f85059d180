# Shards and homes

**Problem.** `Partition` was one class of 582 lines and 42 attributes. It played an unspread log, a home and a stripe, and asked which in 11 places. No type said which a function needed:
a stripe had a screen, a resize and a lock for replays, and kept its failures in the home's `Rounds`. Steps, seals and merges each had one version for the home's log and one for stripes, and those had
drifted apart ([bug 1420](bugs/bug-1420-a-stripes-damaged-part-restarted-its-home.md)). Overlapping a step's copies with its computing would have had to be built twice.

## The classes

| Option | Verdict |
|---|---|
| A `Home` that *has* a `Shard` | Rejected on paper. The home's records and its first shard's events are in one log, with one timeline and one leadership. So the home would forward `timeline`, `propose`, `until` and more, or every caller would hold two objects that live and die together. It becomes right only if a home gets a log without events. |
| **A `Home` that *is* a `Shard`, beside a `StripeShard`** | Chosen. Nothing is forwarded, and mypy refuses a home's call on a stripe. |
| A third class for an unspread partition | Rejected. A partition is spread and returns to one log while its replica runs, and a home without stripes is that case already. |

`Node.leading` returns a `Home`, which nearly all requests need. `Replication.leading_stripe` returns a `StripeShard`, and `Replication.leading` either.

## The jobs

`Archiver` has three methods: `archive`, `seal` and `merge`. `LocalArchiver` does them for any shard. `RemoteArchiver` sends the same messages as before, and their handlers call a `LocalArchiver`.
The home retries a part in one loop (`run_part`), and publishes a merge in one function. Two differences are real, and stay:

- A stripe finds its own entries and takes its own lock, since the home knows neither its log nor its leader's state.
- A stripe's merge takes two messages, so that the home knows the new names before any holder asks whether they are garbage.

**Recounts and warm-ups were not merged.** They looked like copies, but already share their computing (`subtotal_archive`, `restore_ids`). The rest differs by format.
A home's recount fills a counter in each folding replica's memory, while the stripes' is logged in `Recounted` records. A home warms up from its own timeline, and needs counts. A stripe asks its home, needs only ids, and
may follow other logs meanwhile. Merging either changes records or timing, so it belongs with thin homes.

## The size

| | Before | After |
|---|---|---|
| Lines of the classes | 582 | 421 in `Shard`, 176 in `Home`, 90 in `StripeShard` |
| Attributes | 42 | 27, 13 and 3 |
| Tests of the role (`is_stripe`, or `isinstance` of a role's class) in them | 11 | 0 |
| The same in all of the source | 40 | 30 |

**The source did not shrink, as had been hoped.** It grew by about 300 lines, a quarter of them imports. The duplicates were only a few lines each, and an interface costs more than that.
Most of the remaining tests of the role are about a log's *number*, in placement, status and routing, where no replica is at hand.

## How it was checked

`tests/simulator/fingerprints.py` hashes every entry that any replica applies, with its node and its simulated moment. Eight seeds each of five kinds of run
(plain, spread, upsets, disks that go back, and whole fleets) gave **the same 40 hashes before and after,** over 245,919 applied entries.

The check is sharp. The first attempt differed on spread seeds, from the 3,211th entry on in one of them. The filing of invoices had stopped visiting stripes, where it does nothing but yield once to the loop.
That changed the order of the simulator's random draws. The yield was put back, so that the runs can be compared.

It can't see paths that these seeds don't take. By reading, these differ:

- Bug 1420 is fixed. Damage to the home's own log still restarts its replica, now from within its part.
- A home's run of ids names the replicas from before the seal, as a stripe's always did, and no longer those after it.
- A request for a home that names a stripe gets `NotLeader`. No caller sends one.

## What comes next

- **Copies that overlap computing:** `write_part` and `copy_part` are apart, for all shards. The home still holds `stepping` until the `Cutover`, and plans each step from the published timeline.
- **Shards at their own pace:** `parts.run_parts` and `join` are where they meet. A `Cutover` has one `through` for all shards, so this needs a new record.
- **Thin homes:** `fastpath.State` is still a home's, and `StripeState` inherits its feed, sums and recounts without using them. Split it in the same way.
