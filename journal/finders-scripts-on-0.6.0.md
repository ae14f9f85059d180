# The finders' scripts on `61b8ba6e`

117 scripts of models that wrote none of the code ran once each, beside the full tests. They cover the log, recovery, stripes, exactness, bills, clients, imports, tools and TLS. 113 held.
Those of overload, availability, stress, ageing, serving, operating, protocols, inputs and other systems' bugs were not part of this run.

| Script | Result | Why |
|---|---|---|
| `full_queue_never_drains` | Failed: 101,403 events counted, for 101,402 calls of `put` that returned. It held in a second run, and on 0.5.0. | By reading, `put` takes its event before it syncs. So the call that raised for the full disk may have queued its event. That is not confirmed, and stays a lead. |
| `wait_passes_one_way_cut` | Its set-up failed. It held in a second run, and on 0.5.0. | Not found |
| `feed_skips_accepted_loss` | No verdict: windows stayed unreadable for 120 s. | In an earlier such run, the script had missed a block that was merged after it listed its files. This run's cluster was not examined. |
| `wait_after_refusal_under_tls` | No verdict | It looks for a refusal that [no longer exists](bugs/bug-557-wait-after-a-refusal.md). |

## All 180 scripts, on later commits

Those 117 ran again on `2c3466b8`, and the other 63 on `5a7723db`. All had cores of their own, on a busy machine. 174 held.

| Script | Result | Why |
|---|---|---|
| `etcd_down_and_one_node_restarts` | Failed | Bug 376 is open. |
| `spike_leaves_cluster_stuck` | Failed in two runs of three | Its core saved 153,000 to 246,000 events/s, and 276,000 in one run of 0.5.0. [It needs about that much](bugs/bug-380-spike-on-a-slow-core.md). On an idle machine it holds. |
| `wait_after_refusal_under_tls` | No verdict | As above |
| `large_checkpoint_crashes_leaders` | No verdict | It waits for a large checkpoint, and [there are none](bugs/bug-542-a-large-checkpoint-crashed-leaders.md). |
| `copy_put_back_stops_saving` | No verdict | It waits for a closing to miss a lost archive. By reading, [none does now](bugs/bug-753-lost-archive-hides-a-spread-partitions-windows.md). |
| `k2_backup_replaced` | No verdict | It puts all folders back and waits for the cluster. By reading, [that is now noticed](bugs/bug-504-one-note-overruled.md), and needs `trust-disks`. |

## The four without a verdict, on `21721d37`

Their set-ups were adapted, and their checks left alone.

| Script | Set-up | Result | The repository's test |
|---|---|---|---|
| `wait_after_refusal_under_tls` | Also takes a refusal that ends the connection | Held twice. The next answer took at most 50 ms, or 68 ms with its handshake. It fails on 0.5.0. | `gateway/test_bulk.py` requires that the connection ends. It doesn't time the next one. |
| `large_checkpoint_crashes_leaders` | Doesn't wait for a large checkpoint | Held twice. No node ended, and the third rejoined in 5 and 17 s. | Both `test_many_rows.py` and `net/test_rpc.py` cover the causes, at a smaller size. |
| `k2_backup_replaced` | Deletes the machines' notes, as a reboot would | Held once. The backup was refused, and its archives stayed. | `backup/test_updates.py` is stricter: it compares the folder's contents. |
| `copy_put_back_stops_saving` | Restarts all nodes, so that the windows lack their counts | Held once, with no wait. With the fix taken out, nothing was saved for 90 s. | **Less strict.** `storage/test_files.py` checks the fetch, and not that saving goes on. |

**What failed.** At first the last script only waited until the closing was past. That held, and failed on 0.5.0. But a like story passes in the simulator with the fix taken out, so it proves little today.

**A lead.** A stricter test in the simulated fleet restarted only the archive's holders, and failed with the fix in place. The copies spread, but two sends stayed unsaved for 90 s, and status named no problem.
They got `not_leader`. The cause was not found, and may lie in the simulated sender. That test was not added.

## All 180 on `0908773e`

174 held, beside the full tests. The same four had no verdict, and bug 376's failed.
So did `spike_leaves_cluster_stuck`, with 97,000 events/s in its last 30 s. [Both releases fail it on a slow core](bugs/bug-380-spike-on-a-slow-core.md).
