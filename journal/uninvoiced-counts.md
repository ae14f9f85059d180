# Counts that expire before their invoice

**Problem.** Traffic of an advertiser with rates vanished at the retention floor, and nothing said so. One forgotten month
was money that could never be billed.

The options were weighed on paper, and only the chosen one was built.

| Option | Verdict |
|---|---|
| Hold the floor, or the blocks, until there is an invoice | One advertiser who is never billed would keep a whole partition's history, with users' addresses, for ever. |
| Keep blocks until a local day has wholly expired, then write it once | The least writing, but under a short retention blocks would outlive it many times over. |
| One entry for each move of the floor | 24 times the entries, for good. People who set rates only to read spend never invoice anyone. |
| **One entry for each local day, written again as the floor passes through it** | Chosen. Advertisers who are billed in time cost one look at an index. |

Entries had never been rewritten, and files are merged by size and not by age, so "the newer file wins" would be wrong. A
day's value begins with its start and end, and the end only rises, so the greater value wins.

## What keeps it exact

- Before, an invoice began at or above the floor, and that one rule kept it apart from a filing under way. Now a filing and
  an invoice of expired minutes void each other. Without that, a day could be extended across the end of a new invoice.
- Each invoice stores how far its period came from days. Deriving it from the days that exist would have hidden missing
  blocks as zeros. Holding blocks from the period's start would let a chain of late invoices pin them for ever.
- What expired before the first rates, or under an earlier release, still gets 410. That minute is stored with the first
  rates. Keeping it in the timeline was the first idea, but two replicas that upgrade from different checkpoints would differ.
- A cut still needs `--accept-loss`, since it destroys the evidence for a bill that has not been sent.

A seeded test bills random periods in random order, under changing zones and prices, with each filing proposed a round after
it was computed. In the end every event must be billed exactly once.

**What failed.** At first the filing's own record dropped the blocks that it had made needless. A move of the floor or a
compaction in between then voided the whole filing, which the older seeded test showed in 8 of its 24 cases. A record of its
own now drops them.

## The warning

It is a search in a worker, repeated only when the books, the blocks in question or the hour have changed. Traffic before the
first rates is carried but not warned of: whoever dates first rates has said that earlier traffic is not to be billed.
