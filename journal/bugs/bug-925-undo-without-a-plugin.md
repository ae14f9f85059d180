# Bug 925: an undo that needed a removed plugin held up all replays

**Found by** reading the code, and then shown on three real nodes.

**How it showed.** Some minutes had once had a custom rule, or a definition from a plugin. A replay replaced it, and the plugin was removed.
An undo of that replay got 202. It could neither finish nor be cancelled, the next undo got 409, and the partition's lead passed from node to node. Status said to install the plugin.

**Cause.** The gateway checked the code for an order's newest minutes, and for the earlier minutes of an edit. It passed over the earlier minutes of an undo.

**Fix.** It checks every rule set that an order gives to any minute, by one path for edits and undos. Such an undo gets 422, which names the plugin.

**Cost.** An undo tries each distinct combination of a definition and custom rules once.
Activation doesn't repeat the check, so it takes a staged order whose plugin was removed meanwhile.

**What failed.** The first test restarted all nodes without the plugin, seconds after its last use. In 2 runs of 21 the cluster then didn't start. In the one that was kept, a minute had just ended, and no replica would lead.
Probably their checkpoint still named the plugin. The manual says to keep plugins installed, so now only a new gateway lacks it.

**Test.** `tests/counting/test_undo_without_a_plugin.py`
