# Bug 120: the documents promise less than the requirements or the contract

## Who found it

A model that read the docs, the journal and the code, and listed 27 places. Another added eleven for 0.5.0.

## How it showed

The manual had a caveat wherever a promise didn't hold.

## Cause

Bugs had been documented instead of fixed. Some promises can't hold without a limit.

## Fix

Partly. Each place was read again against the contract and the code.

| Places | Outcome |
|---|---|
| Senders slowed by readers, late 429s, lag past capacity (W1, W2, W4) | Bugs 111 to 117 |
| A plugin that hangs or fails (W3, W12) | Bugs 27, 43 and 271. Events that a rule couldn't judge hold their invoices. |
| Disks that go back, and accepted losses (W5, W6) | Bugs 8, 12 and 47. A restore or `trust-disks` is an operator's word that the data is gone. |
| Ids (W8) | Bugs 84, 125 and 130. The limit on a resend's time is the contract's own. |
| Wrong clocks (W10) | Bugs 18 and 23 to 26 |
| Causes of an adjustment (W21) | Bug 50. Where late events and a replay both touched a campaign with invalid events, counts alone can't clear the replay, so both are named. |
| Raw records that outlast retention (W26) | Bug 129. Reads end on time. A file goes when its last minute has, and a cut waits for a lost file rather than act on what it doesn't know. |
| Scale, sizes, and takeovers without etcd (W7, W16, W19, W24) | They need features or speed, and are only listed. Bugs 14 and 29 were the rest. |
| Readers after a restore (W9) | No fix is possible. A reader without a cursor sends the same request whatever it has seen. |
| Paths that differ (W11) | It says what happens if Kestrel has a bug, and takes nothing from the promise. |
| Invoices without raw records, and after a restore (W13, W20) | The contract allows the first. After the second, the events that would give the same amount are gone. |
| Receipts after a secret is retired (W14) | A retired secret may have leaked, so nothing that it signed can be believed. The answer says to send again, which is safe. |
| A 503 that hides a success (W15) | No fix is possible: a gateway that loses its leader's answer can't know. The client settles it (bugs 33 and 246). |
| Streams that wait (W17) | Only a reader that asks with `advice=true` gets comments in place of a refusal. |
| Breakdowns without `stale` (W18) | The contract fixes their shape, and `as_of` is their watermark. |
| Spend's list (W22) | A campaign with only the default price and no events has no name that Kestrel knows. A takeover lists more than changed, never less. Bug 49 added earlier currencies. |
| `7.0` in JSON (W23) | Names are cleaned alike. That name is refused in tables only because a spreadsheet makes it of `7`. |
| `cluster wait` (W25) | The manual says it now. |
| Old records reach the bucket (W27) | The promise held, and is back in the manual. Records of ten days before began to arrive after 99 s, in one run on moto. |
| `trust-disks` across a resize (W28) | [Bug 391](bug-391-home-goes-back-before-a-resize.md), which is fixed. Events that only a forgotten step had archived are the missing disks' own, and status names their time (bug 502). |
| Pauses of spread partitions (W29) | Bugs 388 and 392 are fixed, and 401 and 461 were the rest. No fix is possible for a stripe without a quorum: any advertiser's saved events may lie in it, so a fresh answer could be wrong. |
| Spreading by load (W30) | It stays off by default, since most of 0.5.0's losses were on spread partitions. Spreading clicks, or ids that a plugin defines, would be a feature. |
| Order on a spread partition (W31) | Order decides only which copy of an id counts, and which clicks pass a cap. Copies share a stripe and clicks stay in the home, so both keep it, and no count differs. Other positions would need one log. |
| Added types and sums (W32) | Bug 564. The fields that Kestrel defines are ids, names and times, and a sum of one is refused by name. 2^46 events are six years of all traffic in one campaign. |
| Large views (W33) | Bugs 393 and 541 to 543 |
| `types` and `missing` (W34) | Bugs 525, 527 and 529. The pages show `missing` beside amounts. Spend, previews and invoices have no invalid counts for any type, impressions included. |
| Sources (W35) | Bugs 510 and 563. No fix is possible for a table that is cut inside its last cell: it has the bytes of a whole one. |
| Tokens (W36) | Bugs 554 and 565. The rest leave no evidence, as the guarantees explain for each. |
| Changes that expired unread (W37) | No fix is possible, since retention has deleted those counts. The feed names their range, so none is skipped in silence. |
| Full load across regions, under TLS and in an upgrade (W38) | They need speed or more machines, and are only listed. |

## Test

`tests/known_bugs/test_120_docs_promise_less.py`, expected to fail. It passes once the caveats of the open bugs have left the
guarantees, and knows only their present wordings. A rewording once hid two of them from it, so each caveat now has a strict mark of its own.

## Options and wrong guesses

Signing receipts with a key that outlives the secret would keep them answering, and would keep a leaked key alive too.

## Cost

None.
