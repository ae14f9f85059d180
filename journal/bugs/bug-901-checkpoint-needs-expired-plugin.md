# Bug 901: no leader after a quick restart without an expired plugin

- **Found by:** a model that wrote none of the code.
- **How it showed:** retention was cut, and 5 s later all nodes restarted without the plugin of the expired minutes. No partition got a leader. After 80 s it worked.
- **Cause:** a restarted replica knows only its checkpoint until someone leads, and that checkpoint still needed the plugin. The next one follows the next step, which an idle partition takes up to 75 s later.
- **Fix:** a step is due as soon as any record makes a plugin needless, be it an expiry or a replay's switch.
- **Wrong guess:** that the floor had not risen yet. The command had already printed the new one.
- **Cost:** one more step each time. Nodes that all stop before that step's checkpoint still need the plugin for one more start, and status says so.
- **Test:** `tests/slowpath/test_uninstalled.py`.
