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
