# Bug 2014: after `accept-loss`, marks stay `kept`

- **Found by** a model that wrote none of the code.
- **How it showed.** An archive and its block were given up, or late events that waited for an archive were. No sender or consumer resent or reported anything.
- **Cause.** The judge knew only of losses at a log's end. Senders also keep just the highest mark of each run, so a hole in the middle could not have shown.
- **Fix.** At level 8 the timeline notes a `Forfeit` when acknowledged events are left without counts. Leaders then begin a new history. Marks from the first such event up to
  that new history are `lost`, with no alarm. Senders resend, and the cluster's rejections tell them which events it was. Receipts get 409 only within the lost positions.
- **Not chosen.** `consume` could have followed receipts. That covers only waiting events, and needs room in Kafka's metadata. A new answer that names the hole would spare resends, but is a new interface that other senders lack.
- **Cost.** Senders resend all that they keep from the hole on, and `on_lost` may report events after it that still count. For a stripe's archive the hole's start is known only by its first minute, so all its stripes' receipts from then on get 409 too.
- **Test.** `tests/simulator/test_forfeits.py`.
- **What remains.** A block that is given up after its archives have expired loses no mark. Its events are too old to be sent again.
  Nor does a loss that was accepted before level 8. My first version had those, so that finishing an upgrade could have made every sender resend all that it kept.
