# Bug 856: a preview without its money, and a view that had "no events"

- **Found by:** a model that wrote none of the code.
- **How it showed:** `kestrel replay --sum click=` asked to activate without saying that 10,100.00 USD were at stake. And a view whose minutes had all overflowed said that it had no events.
- **Cause:** [bug 531](bug-531-a-block-showed-no-money.md) was fixed only on the page. The view's table spoke of events, and knew only keys.
- **Fix:** the command prints the changes whenever an advertiser is affected. The table says that it lists no keys.
- **Cost:** none.
- **Test:** `tests/cli/test_preview.py`. The table's sentence is in `tests/dashboard/test_types_and_views.py`.
