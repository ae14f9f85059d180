# Proving the causes of chance failures

**Problem.** [The list of full runs](ci-runs.md) had failures whose causes were only read from logs. Here each test was made to fail with the same error on purpose, and then to pass with only the suspected cause removed.
Each experiment ran once, at a load average of 60 to 135 on 32 cores.

| Test | Cause | Proof | Change |
|---|---|---|---|
| `serving/test_paused_answers.py`, twice | Its only wait for a restarted node was a request to the first node that is awake. | A pause just after the restart failed both cases that were tried. | It waits for that node. |
| `node/test_main_job.py` | It stopped the step workers that existed. A new leader starts another. | A takeover by the node that led nothing failed it. | A file holds steps in every worker. |
| `node/test_hanging_identities.py` | Its replay needs 5 s of CPU at idle priority, and gets only what other tests leave. | In a failure, two workers waited 133 and 121 s for a core. At ordinary priority the test took 29 s. | That file's replays run at ordinary priority. |
| `control/test_live_changes.py`, twice under pauses | No replica moves for balance while one of its partition's nodes is on probation, which doubles with each failure. | Four pauses of 3.5 s failed it. With probation off, the replica came after 3.7 s. | None. It is the design, and the test has no pauses. |
| The same, in a full run | [Bug 769](bugs/bug-769-slower-newcomer-got-no-work.md) | A newcomer with a slowed probe failed it without that fix, with the same empty logs. With the fix it passed. The speeds in the original run stay unknown. | None |
| `bucket/test_archive.py`, the trickle | [Bug 840](bugs/bug-840-takeovers-put-off-uploads.md) | A unit test. The cluster's test was not provoked again. | The product |
| `control/test_rotten_files.py`, twice at a simulated midnight | The simulation moved `time.time`, but not the dates of files. | Both fail at a simulated noon too, and pass across midnight if files get the same clock. | None |
| `control/test_safe_to_go_on.py`, the stopped store | A wait first needs a new report from each node, and its 1 s could end before that. | A first look of 1 s failed it. | In that case the next obstacle must name the store. |
| `storage/test_files.py`, emptied disks | [Bug 841](bugs/bug-841-closed-network-kept-serving.md) | Two of about 150 repeats failed before the fix, and none of 300 after. | The product |
| `node/test_lost_disks.py`, on spread partitions | A new coordinator takes 2.5 s to call a silent node down, and `trust-disks` was given 2 s. | Status showed the stripes as unknown for that long, in all three runs in which the coordinator died. | It waits for that verdict first. |
| `control/test_safe_to_go_on.py`, one unavailable partition, on spread ones | A stripe of the other partition could lie on both stopped nodes. | Not provoked. The coordinator's log shows that placement. | Only the first partition is spread for it. |
| `storage/test_starting_on_bad_disks.py`, on spread partitions | A restarted node can lead and give way before its gateway listens. | A gateway that starts 8 s late failed it, once other nodes answered the other requests. | It waits for a first answer, which must be 503. |

## The overloaded partition

Its cause was already in [the entry on surges](surge-on-one-partition.md#large-bodies): large bodies were refused whole, which failed one run in twelve until a dominant partition took only two at a time.
CI's own output is lost, so that this failed it there is inferred.

With that limit taken out, up to 9% of the neighbours' events were refused in eight runs, where the test allows about 19%.
With it, none were in 24 runs. Four of those had one core in all, and eight had nodes paused at random.

## The upgrade under traffic

**Its one failure in CI is still unexplained.** The output and the commit are both lost.

It passed 4 times of 4 on two busy cores. With a node paused for up to 1.2 s about every 3 s, it passed 3 of 3, and 6 of 6 on `072772c4`, which is close to the refused work.
It has no mark as an expected failure, since there is no symptom to limit one to, and a general one would turn the history check off.

## A count of reads that depends on the seed

With seed 5, `test_each_event_is_read_once_for_all_new_stripes_and_their_first_steps` counts 70 reads for 50 events. The last 20 are read from the log, and 0.47 s later again from an archive.
The counts are right, so it costs only work. Why a stripe asked for the archive was not traced. The test's own seed is fixed, but a change to any timer can bring the same order.

## Three more, on a crowded machine

Each had failed once, and its output is lost. So a cause that is shown here explains that failure only by inference.

| Test | Provoked by | What happened | Change |
|---|---|---|---|
| `test_overloaded_partition.py`, with clicks | Eight spinning processes on the gateway's core | 76% of the large advertiser's events were refused, and 70% of the others'. Few were refused for credit or a surge, so the gateway refused whole requests, and each holds every advertiser. With three rivals there, or three on the replicas' core, the others lost 2% and none. | None. The test is about a slow log, and has the mark `alone` so that its gateway has CPU. |
| `test_long_reads.py` | Six spinning processes on the nodes' core | All 900 reads were answered, but nine took over 10 s. The crowd's 429s come after a fixed 6 s. Each advertiser's first reads are never refused, and those 46 then go at the core's speed. | None. It has that mark too, and the late 429s are [bug 113](bugs/bug-113-late-refusals.md). |
| `test_other_clocks.py`, the early page | Three runs at a load of 35, and six with nodes paused for up to 4 s | **Not found.** All passed. The [suspected refusal](bugs/bug-1022-silence-confirmed-wrong-clocks.md) is unlikely: by the code a light client's read is never refused unparsed, and the first answer was 200 in all six. | None |
