# Reused log files

**Problem.** At 1.6 million events/s, twelve nodes on one disk were fresh within 0.45 s while the longest sync took under 15 ms, and seconds behind while it took 50 to 350 ms.
The disk is mounted with `discard`, and the logs freed about 220 MB a second. [Deleting in slices](closings-that-dont-show.md) had spread that out, but twelve nodes' slices never pause.

## Options

| Way | |
|---|---|
| Keep the files | The bound on any gain. |
| Rename a file, and zero it with `FALLOC_FL_ZERO_RANGE` | It then looks new. But the call stalled commits for 250 ms. |
| **Rename a file, and write over it** | No format changes. Each frame's checksum has its file's salt, so old frames are no more than the garbage of a torn write. |

Only a busy log does it, since those bypass the page cache. Through the cache, each append would first read its last page.
A file that has another name, or that someone has open, is deleted as before. The folder is synced before the first write, or a power cut could leave new bytes under the old name.

## What it gained

`experiments/reused_log_files.py` has twelve logs write 450 MB/s in step. Each way ran twice, beside other work. Writing over a file without zeroing it was not timed there.

| A commit, ms | Median | 90% | 99% |
|---|---|---|---|
| Deleted in slices | 29, 30 | 59, 64 | 100, 90 |
| Kept | 30, 26 | 43, 36 | 61, 51 |
| Zeroed | 23, 24 | 39, 38 | 248, 263 |

Then [the patch](../experiments/reused_log_files.patch) ran in turn with its parent, on 32 cores of family 25, at 1.5 million events/s with half in one advertiser.

| In the order of the runs | Before | Reused | Before | Reused | Before | Reused |
|---|---|---|---|---|---|---|
| Discarded, MB/s | 219 | 11 | 222 | 11 | 151 | 45 |
| Stretches of 5 s with a sync over 50 ms, of 12 | 2 | 5 | 8 | 2 | 4 | 2 |
| The longest sync, ms | 112 | 226 | 110 | 99 | 386 | 85 |
| Withheld by the host, CPU-seconds | 82 | 104 | 57 | 3 | 265 | 238 |
| Freshness p99, s | 4.2 | 4.2 | 2.1 | 0.54 | No score | 55 |

An earlier series at 1.6 million lost 96 to 666 CPU-seconds in each run. Its one useful run with the patch discarded 33 MB/s, and still had syncs of 201 ms.

**It is not kept.** Discards fall by up to 95%, and the stalls stay, so my guess at their cause was wrong, or only a part. There may be fewer of them, but three pairs on such hosts can't show that.
That is too little for a new mechanism in the log. The stalls come and go at one and the same throughput, so I now suspect the host's other tenants. Try the patch again on a disk of one's own.
