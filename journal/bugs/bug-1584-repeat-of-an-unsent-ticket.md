# A hit was taken for a repeat of an event that no worker would send

- **Status:** fixed before any release had it.
- **Found by** a model that wrote none of the code, by reading, and then shown in a test.
- **How it showed:** an operator sets a worker's queue aside inside `--queue-dir`, say as `0.old`, and starts the collector. A link that has an event there is answered with `Kestrel-Queued: true`, and is never counted.
- **Cause:** the memory of [repeats](../repeated-links.md) was filled from every folder, but workers send only those whose name is a number.
- **Fix:** it reads only those.
- **Test:** `test_a_start_remembers_only_the_tickets_that_a_worker_will_send`, in `tests/collect/test_command.py`.
