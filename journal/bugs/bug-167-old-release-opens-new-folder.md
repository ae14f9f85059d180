# An old release opened a newer one's folder, and destroyed rates in it

**Found by** a model that tested the operator's tools, with 0.2.0 on a folder of 0.3.0.

**Cause.** The only guard was the checkpoint's format, and nothing writes a checkpoint at an upgrade. Log records ignore
unknown fields, so 0.2.0 applied a `Book` record without its files.

**Fix.** A node stamps `identity` with the format of the whole folder before it opens its log. Released code can't be taught
to read that, and takes an unreadable `identity` for none. But it refuses another node's name, and shows it. So the old
field holds "n0 (which needs Kestrel 0.4.0 or newer)", and the name has a new one. 0.3.0 was run on such a folder, and refused
it with those words. Raising the mirror's format instead would have ended in a traceback.

**Cost.** One start of 0.4.0 makes a folder useless to earlier releases. Nothing can protect 0.3.0's folders from 0.2.0.

**Test.** `tests/compatibility/test_folder_format.py`.
