# Bug 1021: this month's traffic fails `status --check`

With the manual's `--retention 30d --counts-retention 400d`, the warning of uninvoiced traffic began when an event was 16 days old. Its month
couldn't be invoiced yet, so the cluster was "degraded" for half of every month, and nobody could mend that.

| Option | Why not |
|---|---|
| Warn only of months that have ended | The warning would then begin at midnight on the 1st, for every advertiser at once. It also needs each one's zone. |
| Go by the retention of counts alone | With 100 days of raw events, a forgotten invoice would get no warning while it can still be verified. |
| **Where counts outlast the events, warn no earlier than at 45 days** | Chosen: a month, and two weeks to invoice it. |

Without `--counts-retention` the warning is as before, since the contract promises it 14 days before counts expire. `cluster set` says when
a retention is too short to verify a month's invoice.
