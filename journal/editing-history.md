# Editing each minute's own rules

An operator could not add one rule to 30 days in which the rules had changed. `--add --from` was refused, and a rules
file either backdated the newer rules or lifted the older ones. `--definition --from` had the same problem.

## The form of the order

An undo already gives each minute the rules of some earlier epoch, as `Epoch.earlier`. Both paths, audits and invoices
follow that, so an edit only needed a way to store its pieces. Options, of which only the last was built:

| Option | Why not |
|---|---|
| Each leader edits its own schedule when the replay begins | Every partition would rewrite the same long lists, and a later undo needs to know what the order did |
| An overlay: a list, plus values added, less values removed | Changes what a released definition is given, and overlays pile up |
| A whole rule set in the order for each piece | Up to 10 KiB of short lists for each, in an order of 1 MiB |
| **Pieces name an epoch and the orders that edited it. The order holds each changed list once, by the old one's fingerprint.** | |

An order over 2,200 rule sets on 12 partitions takes 449 KB. Drafting it takes 0.3 s, in a thread. A leader resolves it in
20 ms, or 87 ms if it must first decode the orders, which it therefore does in slices. A seeded test compares chains of
edits and undos with a plain model of each minute.

A list that an edit leaves alone is not in the order. At first it was, which could have given one partition the name of
a file that had expired there.

A bare `replay_from` still gets 422 if the range had other rules. It could mean "apply today's rules" or "only recount".

## Two staged epochs

Each holds a whole rule set, made from the one in force, so activating the second lifted the first. Applying its edit
again at activation would activate something that nobody had previewed. So an order records what was in force, and
activation refuses if that has changed.

## Removing

`remove` compared text, so `198.51.100.7` missed `198.51.100.7/32`. It now compares networks. An address inside a listed
network is reported and stays blocked. Splitting the network would let a feed's routine removal punch a hole in a block
that someone made by hand.

## List files

`Channel #5` may be a name, and `prizes.example #farm` has a comment. Listing both readings would block the innocent
`Channel`, and a user agent that is cut short blocks more, since it is a substring. Such lines are errors.

## A replay's figures by campaign

The old blocks go at the switch, so the figures must be taken before it. That gives up the 0.06 s that totals alone took
([verdicts](verdicts.md)) for the 1 to 2.5 s of comparing 20,000 campaigns over 90 days, measured there. Closing doesn't
wait for it. Recounting on request would let any advertiser start a scan of 90 days. A replay keeps 10,000 campaigns in
a partition's checkpoint, and says so where it has dropped some.

## Holding the loop

`python -m benchmarks.epoch_limits` gives the longest wait for a static file on any node, in single runs on a machine with
a load average of 28 to 53 on 32 cores. With nothing going on it was 9 to 16 ms.

| Request | Change | Longest wait |
|---|---|---|
| An order of 128 MiB | The body goes to its worker without being pickled, and errors are cut short there | 133 to 157 ms |
| | The server collects it in a `BytesIO`, and no longer joins it | 29 to 86 ms |
| Reading 95 MiB of lists | In pieces | 5 to 28 ms |
| Listing 20,000 epochs | Described in slices | 94 to 108 ms |
| | Leaders are asked 2,048 at a time | 70 to 98 ms |
| | Orders are hidden from the garbage collector | 49 to 72 ms |
| | Each is encoded as soon as it is described | 40 to 42 ms |

The guess that the leaders' replies were the rest of the wait was wrong: that change is within the noise, and stays only
because it bounds a message. `gc.callbacks` showed collections of 64 to 123 ms, over the orders and their descriptions.

Two waits were still over 100 ms, and neither came again: 122 ms in one of six replays over 20,000 epochs (the others 27
to 54), and 154 ms in one of sixteen orders of 128 MiB. The machine was overloaded, so the cause is not known.
