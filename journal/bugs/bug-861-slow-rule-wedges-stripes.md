# Bug 861: a rule within its allowance stopped a spread partition

**Found by** a model that wrote none of the code, with a rule of 0.06 ms an event and one backlog of 200,000 events. There was no
fault. Reads got 503 and no window closed for 134 s, until the run ended, and each stripe had 40 elections.

**Cause.** A stripe counted a whole stretch, of up to 4 MiB, in one turn of its loop. Its followers replaced it meanwhile, the home
dropped its answer, and the next leader began the same stretch. The limit was in bytes, but a rule's allowance is by events.

**Bug 863** is the same mistake elsewhere. There a finished fold is kept, and we saw no partition stay stopped.

| Where | In one turn before | Now, under plugins |
|---|---|---|
| A stripe's stretch | 4 MiB | Calls of 1,024 events, and a break after 50 ms. A node's stripes take turns. |
| A home's entry | 2 MiB of parts, or one part of any size | 1,024 events. A larger part is cut into several entries. |
| Applying the log | 512 KiB between looks at the deadline | Groups of 1,024 events, and a look after each |
| A new fold that catches up | 4 MiB | Such groups, and a break after 50 ms |
| A recount under an own identity | 8 entries | Also a break after 50 ms |

**Not chosen.** A thread would share the interpreter lock with the loop, and a rule may keep that. Shorter stretches can't be shorter
than one entry. The worker that tries rules must stay able to fork, so it can't call a plugin that starts threads.

**A wrong guess.** Limiting how a home joins parts seemed enough, until the test sent one large part.

**Measured.** The finder's script had fresh answers after 16, 18 and 18 s, with no election. Unspread it took 29 s, where the finder
had 28 s. A rule of 150 ms a call took 20 s for 100,000 events on two stripes, with no election.

**Cost.** Under plugins, a home packs a large part again and writes more entries, and a stripe decodes its stretch once more and rests
for up to a tenth of the time. What that costs a quick rule was not measured. A rule with a fixed cost for each call is called more
often: at 50 ms a call, another model's import took 17 s in place of 7.

**What remains.** Reads without a cursor get 503 until the backlog is gathered. An entry that an earlier release wrote is folded
whole. A node applies one group for each of its partitions in a turn, so many partitions with a backlog under a slow rule can
still cause takeovers.

**Test.** `tests/simulator/test_slow_rules.py`. Without the fix, three of its cases held the loop for about 0.5 s.
Its case of a recount fails without that break.
