# The finders' scripts on `61b8ba6e`

117 scripts of models that wrote none of the code ran once each, beside the full tests. They cover the log, recovery, stripes, exactness, bills, clients, imports, tools and TLS. 113 held.
Those of overload, availability, stress, ageing, serving, operating, protocols, inputs and other systems' bugs were not part of this run.

| Script | Result | Why |
|---|---|---|
| `full_queue_never_drains` | Failed: 101,403 events counted, for 101,402 calls of `put` that returned. It held in a second run, and on 0.5.0. | By reading, `put` takes its event before it syncs. So the call that raised for the full disk may have queued its event. That is not confirmed, and stays a lead. |
| `wait_passes_one_way_cut` | Its set-up failed. It held in a second run, and on 0.5.0. | Not found |
| `feed_skips_accepted_loss` | No verdict: windows stayed unreadable for 120 s. | In an earlier such run, the script had missed a block that was merged after it listed its files. This run's cluster was not examined. |
| `wait_after_refusal_under_tls` | No verdict | It looks for a refusal that [no longer exists](bug-557-wait-after-a-refusal.md). |
