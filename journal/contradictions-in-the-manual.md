# Twenty contradictions in the manual

A model that wrote none of the code listed places where two documents of 0.7.0 disagree. Each was read against the code.

## One text was wrong or unclear about what the product does

| Subject | What holds |
|---|---|
| A slow leader | It delays each request with events for its partition. Only its own events can be refused. |
| A `reader` token | It reads changes and spend. Only its page has no prices. |
| Passes for users | One up to 128 million, and beyond that one for each 64 million |
| `search` in a view | It looks in each value of a key. |
| A credit's currency | The present rates are those of the next minute, so both texts meant the same. |
| Disks that have gone back | Two alarms begin alike, and each names its own last step. |
| Sending again | A sender does, and `client.send` doesn't. |
| Outdated disks | They are noticed only if something newer survives. |
| What no program could tell apart | Status does name one entry of that list. |
| Nodes that are named slow | The known issues now list bug 1592. It is still open. |

## One text promised more than the product does

The manual now says what happens. That is no fix: these are open bugs, or missed targets.

| Subject | Open as |
|---|---|
| Live counting comes first, and refusals end after a flood | 111, and the other known issues that delay events |
| A resize pauses for half a second | 1741 |
| Imports don't slow down | 1404 |
| A flood is spread in 2 s | 401 and 1710 |
| A read with `after` takes a second | Up to 2 s for a stripe. A shorter wait would make stale the reads that 461 and 1701 only delay. |
| Six machines with one frozen, and even disks | Missed targets in `docs/performance.md` |
| The stream of budgets sends each second | It pauses at midnight. Bug 2059 ended the wait for reads of spend. |

## The product differs from the contract, and was left so

| The contract | The product | Why it stays |
|---|---|---|
| `/v1/log` is for admins only. | Analysts read it too. | That right is released and documented, and analysts can break down by address anyway. Ending it would break programs and hide nothing. |
| Nothing in another namespace refuses a restore. | A secret that was retired there refuses `--keep-tokens`. | Otherwise tokens that were made with a leaked secret would work again. `--end-tokens` is not refused. |
| Prefetches get the usual answer. | A link that is prefetched as a page gets 503. | The browser would reuse the redirect for the real click. A prefetch that is later clicked and one that never is send the same request (bug 1450). |
