# Where the time goes, at full size

## The questions

No run of 0.7.0 has had more than 32 cores and one disk, where a request waits for eight leaders at most. Only separate machines can answer these:

1. At 4 and 6 million events/s on 24 machines, how long do half, nine tenths and all of a request's logs take, and why is the last one last?
2. Do handovers for lost time and spreading by load, which were built on one machine, help where hosts really withhold time?
3. Is a closing still felt when each machine has a disk of its own?
