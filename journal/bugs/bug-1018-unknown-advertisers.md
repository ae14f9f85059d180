# Bug 1018: a mistyped advertiser gets exact zeros

A model that wrote none of the code asked for `advertiser=*` and `a,b`, as a dashboard's variable does. It got the answer of a real
advertiser's quiet minute.

## Options

| Option | Why not |
|---|---|
| Refuse such names | `*` and `,` are legal in names, and a typo has neither. |
| 404 for an unknown advertiser | A new advertiser's dashboard opens before its first event. 0.6.0's programs expect zeros there. |
| Pass every poll with empty windows on to the leader | Quiet advertisers are most of a Zipf crowd, and a passed poll costs 16 units in place of one. |
| Send the verdict with each load or gap of the cache | Nothing in the feed tells a cache of new rates, so the mark would outlive its cause. |
| **Each fetch names the advertisers that its sender doubts** | Chosen |

An advertiser is doubted from when its first view is made until a replica says that it has rates or counts. A known one is thus asked about once, and
a steady crowd's fetches don't grow. Replicas still keep nothing about readers. A replica of 0.6.0 ignores the question, which reads as "known".

The mark is given only when it is certain. A partition whose list of advertisers is full (50,000), or is from a release that kept none, calls everyone known.

The ETag covers only the windows. So a reader that polls with `If-None-Match` keeps its old mark until a window changes.

Test: `tests/serving/test_unknown_advertisers.py`.

## Level 8: partitions with more advertisers than the list holds

The list's 50,000 names left every typo unmarked in a larger partition. Names that the list drops now go into a Bloom filter of 128 KiB, so a name that is in neither is certainly unknown.
The filter is emptied when the list's oldest name expires, since all dropped ones are older. A partition that is full at the upgrade has its leader read the dropped names from its blocks,
by the census that already serves releases which kept no list.

Reading the blocks at each request was rejected, since a poll must not scan history. A third value of `known` would have marked every quiet advertiser of such a partition as doubtful.

**Cost.** Up to 128 KiB in the checkpoints of such partitions, and one census at the upgrade. Not timed.

**What remains.** By the filter's formula, 1 typo in 65 is unmarked at 150,000 advertisers in a partition, and more beyond. None is marked while a census runs or waits for a lost block,
or after one step had 50,000 advertisers, until the list has room again. No real advertiser is ever called unknown.

Test: `tests/serving/test_crowded_advertisers.py`.
