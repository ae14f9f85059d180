# Bug 2015: `consume` keeps the marks of 61 quiet logs, and not 300

- **Found by** a model that wrote none of the code.
- **How it showed.** On 96 partitions, 1 of 101 clicks counted after `trust-disks`.
- **Cause.** On a quiet topic each mark names one log, and takes 65 bytes. To fit 4,000 bytes the oldest were dropped, from memory too. So was any mark a day older than the newest.
- **Fix.** A span that doesn't fit keeps its newest mark whole, and packs all others into one unsigned mark. A running consumer keeps every mark. Only stripes' marks go after a day, and others after 30 days.
- **Cost.** A packed mark raises no alarm after the consumer's restart. The span's newest mark still does.
- **Test.** The last two tests of `tests/loading/test_kafka_rewinding.py`.
- **What remains.** The metadata holds about 240 logs, and only 197 if each has a mark of its own. With more, a loss in one of the quietest is missed if the consumer restarts before it has checked. Marks are packed before spans are joined, so rewinds are no longer than before.
