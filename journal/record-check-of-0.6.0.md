# The clients' record, checked for 0.6.0

A model that wrote none of the code wrote new clients and a new checker, with the faults of `checks/release`. The checker caught all eight falsifications that it planted.

A run takes ten minutes. It has five nodes under TLS, a rolling upgrade from 0.5.0, 17 kinds of fault, resizes, replays, a type, sums and a view. Most promised times get 500 ms of slack.

| Seed | Commit | Counts, streams, feed, spend and invoices | Times |
|---|---|---|---|
| 1, at a load of 40 to 57 | `8e10d48c` | Right | **Missed:** saving stopped for 5.8 s beside a stalling node, which led to bug 913. One poll took 1.6 s. |
| 2 and 3, likewise | `8e10d48c` | Right | **Missed:** polls of a view took up to 5.3 s, and turning exact 1.6 s. Not traced. |
| 4 | `49c02d5e` | Right | **Missed:** one poll took 2 s, probably for bug 971. |
| 5 | `49c02d5e` | Right | **Missed:** one window took 2.3 s to turn exact, while the host stalled. |
| 6 | `0908773e` | Right | Held |

Its author corrected three wrong checks after seeds 1 and 2, and nobody has reviewed that. The rig's `old_disk` doesn't sync its copy, so a later power cut empties some files, which nodes then rightly report as damaged.

**Not covered:** overload, 90 days of history, retention, clocks, plugins, previews, currencies and zones, evidence, input formats, tokens, full disks, drains, `trust-disks`, the bucket, backups, lost files, regions, clients, connectors and pages.
