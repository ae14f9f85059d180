# Versions are log positions

**Problem.** A reader that moves between gateways, replicas and leaders must never see a window's version fall, and the
version must rise with every change of counts, kind, `closed` or epoch, for empty windows too.

| Option | Why not |
|---|---|
| A wall-clock stamp | One wrong clock reorders answers. |
| A counter for each window | Empty windows need one too: 12,000 advertisers by 144,000 minutes. A new leader must rebuild the same counters. |
| The position of the window's last event | It needs a field for each window in the fold, and differs from a rebuilt fold's unless the archive supplies it. Closing and epochs change a window without an event. |
| **The position of a record that everyone applies** | Chosen. It stores nothing for a window unless that is amended. |

These were weighed on paper, not measured.

| Window | Version |
|---|---|
| Open | The snapshot's position. It rises without a change, which the API allows. |
| Closed, provisional | The position of the entry that closed it. |
| Exact | The position of its cutover or switch, or of this advertiser's last amendment if that is higher. |
| Roll-up | The highest of its minutes. A change always takes the newest position, so it raises the maximum too. |

What follows from the choice:

- A cursor is a position too, so "at least as new as" is one comparison, on any replica.
- "What changed since position P" can be answered from the timeline alone. Streams rest on that (`streams.md`).
- Old spans are merged so that the timeline stays small, which can lift a span's version above an amendment's. So
  `cause` is `amendment` whenever the minute has an amendment mark, and not only when the mark is the higher version.
- An amendment's mark belongs to the advertiser and minute, not the campaign. Otherwise a reader that adds `campaign=`
  to a query would see the version fall.

## Staleness

The gateway's clock is not used. The leader states an upper bound on the age of its log time, from the replicas' clocks.
The gateway adds the monotonic time from before it asked until it writes the answer. A replica that answers without a
leader states no age, and its answer is always stale.

The bound includes any wait for a takeover, which would mark a fresh answer stale. So a read that outlasts a change of
leader is made once more.

A cursor beyond the confirmed leader's log gets 503 with its own problem type. Answering anyway would show an older
state without saying so.
