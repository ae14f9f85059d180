# The manual of 0.7.0, tried by a newcomer

A model that had read only the manual installed Kestrel, set up three machines, billed a month, and mended five faults from the runbook.
It used a fresh clone of `7432c191`, and read only `README.md`, `docs/`, the files of `deploy/` and `monitoring/` that the manual says to use, and the
program's output. **No count or invoice was ever wrong. Two of the runbook's procedures failed as they were written.**

## What stood in for machines

One 32-core Xeon that others used too, of which the trial had 8 shared cores. So each time below is one run on a busy machine.

- Each of `k1` to `k3` was a network, mount and host-name namespace, with its own `/etc`, `/opt`, `/var/lib`, `/mnt` and `/dev/shm`. So the manual's paths and addresses were used as written.
- Each ran etcd 3.4.23 and two nodes, under TLS and as the user `kestrel`. Prometheus ran on `k1`, with the shipped alerts.
- A dead machine was SIGKILL and an emptied `/dev/shm`. That loses no unsynced write.
- **There was no systemd.** A script started the unit's command as the unit's user. The unit's sandbox and the runbook's `systemctl` and `journalctl` lines were not run.
- There was no bucket, and `scripts/test` was not run. Packages came from a local cache.

## Installing

| Route | Time | Then |
|---|---|---|
| `scripts/demo` | 44 s to install, and 48 s until the dashboard's address with live traffic | An invoice at 58 s, the first printed count at 65 s, and the click farm's credit at 79 s. No browser was opened. |
| A wheel, built and installed in a clean environment | 54 s | The README's job took 5 s. `kestrel bench --scale 0.01 --duration 15s` took 107 s, and every count was right. |
| `pip install git+file://…` | 49 s | The same, also 5 and 107 s |

## Three machines and a month's bill

From the first certificate to a healthy cluster took 107 s, with two installs, since the first could not be run (row 3 below).
The month had 303,000 rows of CSV for three advertisers, of which 3,000 were repeats. It was imported in 2.5 s with an ingest token, and billed with a
finance token. One campaign had a daily budget of 20.

The script that made the file also added it up. Each advertiser's impressions and clicks were equal, and so were the lines of the one invoice that was compared. Its total was 2051.94 against the script's unrounded 2051.95 (row 9).
All three invoices verified.

## Faults

The first three ran beside 200 live events a second. After each mend, the three advertisers' counts were unchanged, the three invoices verified, and an audit of the whole history passed.

| Fault | Alerts that fired | From the first command to a passing `cluster wait` |
|---|---|---|
| `k3` lost its disk, with its etcd member | `KestrelMetadataMemberDown`, `KestrelNodeDown` | 10 s, with one failed `etcdctl` (row 4) |
| Every copy of one archive was damaged | `KestrelFilesUnreadable` | **Not by the runbook** (row 1). After a guessed `chown`, 5 s. |
| Two machines were down, with their etcd members | `KestrelMetadataStoreUnusable`, `KestrelPartitionWithoutLeader` | 4 s. The sender had given up after its minute. All 82,880 events that it had confirmed were counted. |
| All nodes' disks were lost, 9 minutes after a backup | `KestrelClusterDown`. `KestrelInvoicesHeld` was pending. | 8 s until the audit after the restore. **The service then could not start** (row 2). A later revocation was found, and later rates had to be set again, as the manual says. All 83,580 live events were sent again and counted. |
| All of etcd's data was lost | `KestrelMetadataStoreUnusable` | 16 s, of which 8 were a fixed wait for the nodes to stop |

After the trial, one holder's copy of an archive was damaged. `cluster wait` found and replaced it in 2 s. A spare copy on a node that need not hold the file was not read by that command;
the next read of it set it aside and replaced it.

## Where the manual or the program got in the way

| | What happened | Change |
|---|---|---|
| 1 | The runbook said to copy a lost file from the backup. Root's `cp` gave a file of mode 600 that the node could not read. For 75 s status went on asking for a copy, and no log said why. | The runbook gives an `install` command. Status says whose the copy must be, and the node logs why it can't read it. |
| 2 | The runbook started machines with a bare `kestrel machine … --restoring`. Run as root, that made folders on which the service stopped with `lock: Permission denied`. Root's files in `/dev/shm` also left the nodes unable to prove their disks after a crash. Nothing said how to return to the service. | A procedure, "Starting with a flag", for all three flags. By the unit's file, a new `dir` must also lie below `/var/lib/kestrel`. |
| 3 | `python3` was one in root's home, so the service's user could not run the installed command. The compiler and headers were not mentioned. | The step names `/usr/bin/python3` and the packages. |
| 4 | "Point `etcdctl` (version 3, with the TLS files)" gave no flags, and the program is in a package of its own. | The package and the variables are given. |
| 5 | With two machines down, `counts` and `send` said only "can't connect to k3; check that … the address is right", though `k1` was answering. | The error also names the gateway that answered, and points to status. |
| 6 | A daily budget that was added after the rates did not cap the imported month, and the note spoke only of prices. | The note and the page say that budgets need `--from` too. |
| 7 | The demo named a folder in which `--dir` found no cluster. | It names the right one. |
| 8 | The restore's `audit --from 7d` said "OK" of 0 events, since all were older. | The step says to look at that number. |
| 9 | The capped campaign was billed 609.36 for an exact 609.3675, because the month ended on a spent budget. | The page says that such a period is rounded down. |
| 10 | Status showed `ssl:<ssl.SSLContext object at 0x…>` in etcd's error. | Left out. |
| 11 | "Start the node" and "its log" had no command, the page on deploying ended before tokens and alerts, and only imports' time-out was stated. | Added. A test checks that each alert's entry names a command. |

Rows 1 and 2 have one cause: the tests run the manual's commands as one user, and production has two. They still do. A test now checks
that the runbook starts machines only as the service's user. The new `install`, `runuser`, `chown` and `etcdctl` lines were run by hand on these machines; `runuser` with `--recover-metadata` only.

What the manual said of earlier releases' data has moved to [one table](../docs/upgrading.md#data-from-earlier-releases).

Two small faults were mended afterwards: status said "1 files", and `invoice issue --all` printed no ids.

## Left as it is

- Status names a lost file, but not the nodes that should hold it. One has to ask each node's `/healthz`.
