# Tests in one process that failed by chance

## The problem

One test of the file replicator failed once in CI, with five missing copies instead of three. It looked like the usual
mistake of waiting for one condition and asserting another. Waiting for both would have passed, and hidden a bug.

The replicator assessed its shortfall whenever a holder answered differently, from the newest set of gone nodes and a
list of wanted copies that its review had not yet caught up with. After a node's return that gave too many. After a node
was declared gone it gave **none missing**, which is the figure that tells an operator to take the next machine away.
Now only a finished review assesses. The test that failed is unchanged.

## How others were found

A throw-away pytest plugin, not kept, disturbed the tests on two cores that a dozen or more runs shared:

| Disturbance | Found |
|---|---|
| A sleep of up to 1.3 s at random lines of tests, and at the first calls of the product's functions | Most of what is below |
| Up to 80 ms around thread-pool work, 150 ms before a sync, and stalled or reordered callbacks | The census test, and the worker that was ended as idle |
| The process stopped for 50 to 650 ms at random | The look-up without etcd |
| Minute, hour and day boundaries within a second of a test's start; another time zone; shuffled files; other hash seeds | Nothing |

The simulator set the same timers at the same virtual times under two hash seeds, in all 189 tests that were compared.

## Bugs in the product

- The time limit on connecting also fired when the *caller* had stalled, and threw away a connection that the kernel had made.
- A link could be closed as idle between the end of a long dial and the call that had waited for it.
- A worker's time of use was noted one turn of the loop after its answer, so a review in that turn ended a new process.

## Wrong tests

Most left a real timer of the product running beside a scripted peer. Longer limits would only have made that rarer, so:

- The ingest tests give the dispatcher and admission a clock that advances at most 25 ms between two readings. Deadlines
  still pass while a leader is scripted to be silent, and a stall of the machine counts as one step. A virtual loop was no
  option, since these tests use real sockets from a second thread.
- A stream's wait of 125 ms for a second write is tested on the virtual loop, with the real limit.
- A test that asserts a passing state, such as a copy being remade, holds that state until it has looked.
- A paced worker read 25 and 45 MiB, against its test's limit of 24 and the usual 9 to 14, when only the pacer's thread stalled.
  The test's bucket now answers in step with the loop. With pacing switched off the worker still reads 236 MiB.

## Wrong guesses

- A spread that ended early was first blamed on its wait for a third copy, and the test was changed. That wait is a minute,
  so the change was taken back. The likely cause is the dropped connection; it has not recurred since that was mended.
- The first test of that connection stalled the loop for real, and itself failed by chance.
- Resuming the whole process group after a stop also woke the workers that tests had frozen, and a shifted `time.time`
  disagreed with OpenSSL's clock. Both failures were the plugin's.

## What remains

- A stall of 0.9 s between starting to dial and the `connect` call itself would still fail a first call. One run in which
  no message arrived probably met that.

## Two more, on a machine with more work than cores

- `test_no_urgent_copies_pile_up_for_a_stalled_node_unless_it_is_needed` gave the sound node 50 ms too, by its code. When that is late, using
  the stalled one is right. Only the stalled node has that limit now.
- `test_an_undo_holds_through_a_takeover_at[Switch-cut]` failed once a new duty had shifted the simulator's draws. It saw the switch
  on the old leader, and then read the new leader's timeline, which had it 50 ms later. It now waits on the timelines that it reads.

## A second search, before 0.6.0

CI failed the paced worker's test again, with 26 MiB. All the causes below are in tests, and none in the product.

| Test | Cause | How it was shown | Now |
|---|---|---|---|
| A paced worker's reads | The pacer looks every 50 to 100 ms, and charges afterwards. A *fast* machine reads more than the limit between two looks. The two earlier repairs had both assumed a slow one. | 7 failures in 10 with a bucket that answers from memory | The bucket serves 1 MiB for each tick of a virtual clock. 30 of 30 pass with that bucket. Uncharged, the worker reads 43 MiB. |
| The order of pipelined requests | It sent 6 MB before it read any answer, and those to junk have 569 kB each. Unless the kernel had grown its buffer, both sides blocked until the server dropped the client. | Once by itself, and then with receive buffers fixed at 128 KiB | It reads while it sends. |
| A refusal under TLS | A body of 110 kB could arrive in one read, which leaves nothing to refuse. | 12 failures in 150 with pauses | Its last byte waits for the refusal. |
| A lost receipt | Each `put` to a disk queue yields, so four events could get two receipts. | One aimed pause | They are offered together. |
| Rules that sleep for 0.6 s | A sandbox counts only the sleep that it sees, so it missed the limit of 0.25 s after a pause of its own. | One aimed pause | They sleep until it has seen 0.6 s. |
| A call to a paused leader | Its 0.2 s could pass before the first attempt. | One aimed pause | It runs on a virtual clock. |

Three sources of chance were common to many tests:

- **A seed no longer fixed a simulation.** The product had begun to draw from `random` and `secrets`, and to read the real clock
  when it serves reads. Whole nodes also walk through sets of names. All of that is now seeded or virtual, and pytest's workers
  share one hash seed. Of 614 tests on a virtual loop that were run twice, 613 set the same timers. The other ranked requests
  by their addresses, and is seeded now. The cost is that a repeated run explores nothing new: that takes other seeds,
  or `PYTHONHASHSEED`. One run before the change, with random seeds, passed all 619 simulator tests.
- Every test begins with `random` seeded by its name.
- A full garbage collection took 0.32 s once all tests were collected, and stopped whichever test was running. Those objects are now frozen.

Throw-away plugins did the following. Aimed pauses found five of the six, and the first pass of random pauses found none.

| Disturbance | Tests |
|---|---|
| Each process, or half its threads, paused for 20 to 400 ms at random | About 5,400 once. Up to 26 runs of 940 short ones, with pauses of up to 150 ms. |
| Up to nine more runs, each with one pause of 450 ms aimed at a line that reads a clock or sleeps | Those of about 5,400 that have such a line |
| Threads switched every 10 µs, with small socket buffers or with pauses | 1,087 and 409 |

Three kinds of failure were the plugins' own, to judge by the code. A sandbox takes a child that `ptrace` holds for a stopped one. A repeated test
met its last run's look-ups of names. And with midnight moved into a test, `time.time` disagreed with a file's date, as was [shown later](proving-chance-failures.md).

Nothing here makes a machine faster, so a test that fails only on a fast one can still be found only by reading.
