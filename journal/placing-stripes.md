# Placing stripes, and deleting them

Until stripes, a cluster's logs were created once and never deleted. Status, the census, enrolment, readiness and the
metadata mirror all relied on that.

## Routes that come and go

A home's leader publishes its layout. The coordinator creates a route and a plan for each planned stripe, and deletes them and
the witness once the layout says that the stripe has ended.

| Question | Choice | Why not the other |
|---|---|---|
| What proves that a log may go? | Only the layout | An absent route is also what a store that has gone back looks like. |
| Keep ended routes as tombstones? | No | Every node watches and mirrors them, and each resize would add up to 128 keys for good. |
| A table of their own for stripes' routes? | No | Replication and `Leaders` want all logs. The few others ask for `home_routes()` or `open_routes()`. |

Four traps were found by reading:

- A node that was down while its stripe ended still has that log. Its start-up check took the missing route for an outdated store.
- `--recover-metadata` ranks routes by their own counter, so an old mirror's route beat its deletion. It would then have asked
  for disks that had rightly dropped the log.
- A planned stripe has no serving leader. Counted in readiness, it would have failed every node's probe at each resize.
- The garbage collector knew only the home's runs of ids, and would have deleted the stripes' after 70 s.

## Which machines

A stripe stops when two of its machines fail, and its whole partition is then stale. So we count the *pairs* of machines that share
a stripe. Placed independently, 27 stripes on 24 machines can expose 81 of the 276 pairs. Disjoint trios expose at most 24.

Each stripe's leader is the idlest node that leads none of the others. Its followers complete that machine's trio, or begin a new one
from unused machines. Zones and nodes' health come before that.

| Machines of two nodes | Stripes | Trios |
|---|---|---|
| 9 | 3 | 2 |
| 24 | 8 | 4 |
| 24 | 16 or 27 | 8 |

Filling each trio with six leaders would give fewer trios. But each node would then also be a standby and a follower, at 1.7 times a
stripe's load, while other machines were idle. `NEW_TRIO_TOLL` is the compromise. It was reasoned, not measured.
Since each replica [gets a node of its own](where-the-time-goes.md), machines of one node begin a new trio for each stripe, while there are unused ones.

Repairs prefer the machine that already replaced the lost one, so a trio stays one. Balancing may add a pair only if that gains
more than the stripe's load squared. A ban would have kept 12 stripes on three machines after the cluster had grown to twelve.

## Disks

Sharing a trio also shares its disks. So a machine is *cramped* if a further stripe would fill its disk within a day, and a fifth sooner than the median machine's. New stripes and moves for balance avoid
such machines, even if trios then overlap. Large disks keep the few trios. Moving open stripes off filling disks was not built, since their archives would move too, under load.
[The runs](spreading-by-default.md) show that it is needed.

## Files

An open stripe's files stay on its replicas. Files of ended stripes stay where they are, and only their gaps are filled. Moving them
to the new stripes would copy up to two days of archives at each resize: 12 TB at 2 million events/s, three times.

## How many

See [spreading by load](spreading-by-load.md).
