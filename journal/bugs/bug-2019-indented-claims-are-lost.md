# Bug 2019: the collector loses hits whose ticket's JSON is indented

- **Found by** a model that wrote none of the code.
- **How it showed.** With no fault, 50 clicks were answered with `Kestrel-Queued: true`, and none counted. The queue's rejects held their fragments.
- **Cause.** The collector copies a ticket's own claims as they were written. `put_while_room` put them into the queue without `encode_event`, which
  held the only guard against line ends. A queue file has one event on each line, so the event was read back as several damaged lines.
- **Fix.** The guard is now in `Backlog.add`, the only way into a queue. It turns line ends into spaces, which can't fail and keeps the JSON's meaning.
- **Cost.** One search of each event for a line end.
- **Test.** `test_line_ends_in_an_events_json_do_not_cut_it_up` in `tests/client/test_queue_syncs.py`.
- **What remains.** Hits that 0.7.0 cut up are in `rejects.ndjson` as fragments, each line without its first nine bytes, so they can't be sent again whole.
