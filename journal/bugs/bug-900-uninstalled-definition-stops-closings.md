# Bug 900: an expired definition was still asked for its identity

- **Found by:** a model that wrote none of the code, while trying the fix of [bug 804](bug-804-expired-plugin-still-needed.md).
- **How it showed:** a definition was uninstalled after its raw records had expired. One late click within retention then stayed pending, and its partition closed no window.
- **Cause:** to learn whether the stored verdicts on duplicates hold, readers asked the definition of every minute of a row group. A group can begin below the floor. The raw log, replays and breakdowns asked the same.
- **Fix:** they ask only about the minutes that they have selected.
- **The same mistake elsewhere:** screening looked up a suspended definition of an epoch's expired piece, for any event. It now leaves out the pieces that end before the events' reach.
- **Cost:** none.
- **Test:** `tests/slowpath/test_uninstalled.py`.
