# Fresh near capacity

## The questions for separate machines

On 32 cores all nodes share one disk, and its stalls make the worst seconds. So only separate machines can answer these:

1. With one decider for leaders, short turns and cheap late events, do 24 machines keep 4 million events/s fresh, half in one advertiser? If not, why is the last log last?
2. What do they carry of the Zipf load, and how soon is a step of 2.5 million on one campaign fresh?
3. How long does one frozen machine of six delay the standard load?

That takes 24 machines of four cores, and as many for the generators. 0.7.0 runs on the same ones, in turn.
