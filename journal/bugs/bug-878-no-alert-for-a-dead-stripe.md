# Bug 878: `KestrelStripeWithoutLeader` could not fire when all three replicas were dead

Found by a model that wrote none of the code, by reading.

**How it showed.** Under promtool, the alert stays silent once a stripe's series have gone.

**Cause.** Only a stripe's own replicas had metrics that named it.

**Fix.** The home's leader reports `kestrel_partition_needs_stripe` for each present or retiring stripe. The alert fires for any of those without a leader.
If the home has no leader either, `KestrelPartitionWithoutLeader` fires.

**Options.** Comparing the number of leaders with `kestrel_partition_logs` needs no new metric, but a resize's extra leaders would hide a dead stripe.

**Cost.** One series for each stripe.

**Test.** The first two of `tests/gateway/test_monitoring.py`.
