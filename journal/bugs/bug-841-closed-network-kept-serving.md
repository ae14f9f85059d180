# Bug 841: a closed network went on serving a connection

Found by a test that failed by chance in a full run, and traced by a model that wrote none of the code. In `storage/test_files.py`, a census never became clean.
Repeats failed twice in about 150. A dump showed the leader getting answers about a node whose new instance had never been asked.

**Cause.** asyncio accepts a socket two turns of the loop before it tells the protocol. `Network.close` ended the connections that it knew, and missed one in between.
So the stopped instance kept saying that it lacked four files, which it would never fetch. A real node exits soon after closing, which ends such a connection.

My wrong first guess was a call that waited out the 60 s for a silent source.

**Fix.** A closed network ends any connection of which it then hears. It costs nothing.

**Test.** `tests/net/test_closing.py` closes after each number of turns. One of its six cases fails without the fix.
