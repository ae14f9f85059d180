# Bug 875: the runbook's restore left out Kafka's events

Found by a model that wrote none of the code, by reading.

**How it showed.** It was not run. `kestrel consume` goes on from the offsets in Kafka, so events between a backup and the loss would never be sent
again.

**Cause.** The steps after a restore and after `trust-disks` named only ad servers.

**Fix.** Both now say to rewind the consumers with a new group, and the first also to repeat imports.

**Options.** The consumer could store the cluster's id with its offsets, and go back by itself. That is a feature, and would miss `trust-disks`, which
keeps the id.

**Cost.** None.

**Test.** None: only the manual changed.

Another model followed the advice with `auto.offset.reset=latest`, and the new group read nothing. The manual now says to remove that setting.
