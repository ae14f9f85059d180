# Bug 1763: a full log still moves between sound machines

**Open.** It is what remains of [bug 1630](bug-1630-a-full-log-goes-to-and-fro.md).

**Seen** after that fix, on 24 machines at 2.5 million events/s: 18 handovers in 190 s, four of them of one log, which ended where its first handover had put it. The slowest leaders of that run mostly waited 15 to 24% for a core, with under 12% withheld.
In the simulated fleet, let each of four nodes lose 22% while it leads, and 10% otherwise. Two logs then move 17 times in 200 s, against 20 before that fix, and status calls three machines slow.

**Cause.** The rule of the lasting excess counts waits for a core, which the log's own load causes. Each replica must fail a trial to learn that, and forgets it after 80 to 320 s.

**Not tried:** let `Pace` state the waits for a core apart, and leave them out of that rule. Competing processes would then move a log only by the rule for large losses.
The simulator has no such waits, so only real machines near their capacity can judge it.
