# A busy log bypasses the page cache

**Problem.** At saturation with events of 1.2 KB, the log's writer took 6.1 of 30 µs an event, and 4.5 of those were the kernel clearing
fresh pages for its cache. [The last pass](log-writer.md) had left `O_DIRECT` aside, because the event loop reads the log too.

## The price of a fresh page depends on the host

| Machine | A page of 4 KiB, touched for the first time |
|---|---|
| Family 26, whose balloon hands free blocks back to the host after 2 s: a small page | 2.4 µs |
| The same, as part of a huge page, with the host busy | 29 to 34 µs |
| The same, in the log's cache, from the profile | About 6 µs |

A second virtual machine, of family 25, keeps its memory. Clearing pages hardly shows in its profiles. **So the gain below is large on the first
kind of machine and small on the second.** I had taken the prototype's 9% for a property of the code.

## Design

- **A file that follows one which filled within 5 s is direct.** That is 13 MB/s. The standard load has 10 on each node, and keeps the cache.
- **Each write covers the last, partial block again,** from one reused buffer, as the page cache's would. `fdatasync` still follows. Recovery
  already took zeros at the end for preallocated space, so the format is unchanged and needs no level.
- **Such a file's entries stay in the node's memory until they are archived,** up to 256 MiB. The loop therefore reads less from files than
  before, when it held 16 MiB: a standby's fold, a takeover and a follower that catches up wait for no disk.
- **Readers of such a file bypass the cache too.** Linux promises nothing for a cached read beside a direct write, and a stale page would
  pass for damage. They read neighbouring frames together.
- A file system that refuses the flag, or a write, gets ordinary calls from there on.

| Not chosen | Why |
|---|---|
| Let the loop read direct files with read-ahead | A slow disk would then stall the partitions that this node leads, which now commit on the other two |
| Pad each commit to a whole block | It changes the format, and is no safer than what the page cache does |
| Read into a huge page and copy out | 66 against 76 µs for 160 KB, and worse for 640 KB |

## By itself

`python experiments/direct_log.py`: commits of 1 MB for six partitions, in turn, three times each, on the busy machine of family 26.

| | Page cache | Direct |
|---|---|---|
| CPU to write, ns a KB | 835, 926, 1,032 | 515, 616, 653 |
| A commit, ms | 1.65, 2.03, 2.06 | 1.21, 1.45, 1.48 |
| CPU for a step to read, ns a KB | 220, 214, 188 | 596, 646, 663 |
| Its time for 43 MB, ms | 10, 10, 8 | 83, 77, 85 |
| Recovery of 320 MiB after the process alone has ended, s | 0.58, 0.54, 0.43 | 0.71, 0.71, 0.71 |

A byte is written three times and read once, so readers give back two fifths of what is saved here. In clusters with 1.2 KB events, the kernel's share
of the node's threads fell from 6.1 to 0.9 µs an event. Those were separate runs on the first machine.

On the second machine, the standard shape at 450,000 events/s ran beside its control, and then with the cores swapped:

| | Direct | Page cache | Direct | Page cache |
|---|---|---|---|---|
| µs an event | 4.86 | 4.82 | 4.49 | 4.38 |
| Acknowledgement p50; p99, ms | 50; 89 | 49; 86 | 49; 98 | 48; 94 |

**There it gains nothing at 23 MB/s, and may cost 1 to 2%.** I then raised the threshold from 4 to 13 MB/s, so that the standard load pays none of
the costs below. The direct path stays for higher rates, since a node can't know how its host treats memory.

**Costs.** A busy node holds its unarchived log, which the page cache used to hold. Its disk is read for a third of what is written to the log. And
a restart of a busy node reads that log from the disk: 0.2 s more for 320 MiB.

## Faults

`tests/storage/test_direct_log.py` has power cuts that keep any sectors of the last write, damage, short and refused writes, and a full disk.
The history check's load is too light to make a file direct. So it ran on a copy in which every file was, with files of 1 MiB and 400 KB in memory:

| Run, each with `--machines --bulky` | Faults | Result |
|---|---|---|
| Seed 441, 200 s | 7, drawn: among them full disks, a slow disk and a rolling restart | Every promise held, at the first try |
| Seed 442, 260 s | 13: power cuts of two and of all machines, kills, and flipped bits | The same |
