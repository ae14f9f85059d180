# Answers that were 4.3 s old, and not marked stale

**Problem.** At the peak on six machines, with one frozen for 15 s, `kestrel bench` counted 425 answers that were up to 4.3 s old and not marked stale. Nobody knew where they had waited.

**The benchmark takes an answer's age when it parses it,** not when it arrives. A fault is when answers come near 3 s, and also when the generator is busiest, since it moves
its connections. So its own lag is added to an age that was lawful.

To tell the two apart, a patched generator also asked its kernel when each stream's data had arrived (`tcpi_last_data_recv`). It ran 150,000 events/s and 2,000 streams against three
nodes on a busy machine. Two nodes were frozen for 3.5 s, three times.

| Answers that were not marked stale | |
|---|---|
| Over 2.5 s old | 2,382 |
| The oldest, by the kernel's time of arrival | 2.89 s |
| The generator's lag in that run: p99; most | 1.3 s; 1.5 s |

So the cluster sent nothing unmarked beyond its 3 s, and 2.9 s with such a lag makes 4.3. In that run the lag did not fall on those answers. In another, with no fault at all and a generator
that was 12.7 s behind, the benchmark counted 7,850.

The run on six machines was not repeated, so this is the likely cause there, and no proof. Nothing in the cluster was changed. The benchmark could take ages from the kernel.
