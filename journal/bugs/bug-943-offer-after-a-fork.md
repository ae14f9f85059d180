# Bug 943: an asyncio sender took a forked child's events

- **Found by:** a model that wrote none of the code, by reading.
- **How it showed:** in a child, `AsyncSender.offer` returned `True`, though nothing there would send the event.
- **Cause:** only the blocking sender checked its process.
- **Fix:** the check has moved to the `offer` that both use. It costs an asyncio sender one `getpid` for each event.
- **Test:** `tests/client/test_offering.py`.
