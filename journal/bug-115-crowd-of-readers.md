# Bug 115: a crowd of readers that connects at once slows live counting

**Status:** eased, and open.

## Who found it

A model that read the docs, the journal and the code.

## How it showed

With three nodes on one core and 12,000 streams connecting, 19 of a light sender's 40 requests were not saved within 3 s.

## Cause

The node handed each reader over as it accepted it, so the kernel's queue filled, and senders stood in it behind readers. The serving
processes also leave a node about a tenth of the core.

## Fix

Readers wait unopened, as senders do ([bug 111](bug-111-timeout-storm.md)), and take turns with them. One that has left is not handed over.
In four runs on a busy machine, 0, 5, 10 and 10 requests took over 3 s. The second cause remains.

## Test

`tests/known_bugs/test_115_crowd_of_readers.py`, expected to fail. It depends on the machine, so it is not strict.

## Options and wrong guesses

With one serving process for each node, three runs of three passed, against one of three without that limit (21 and 19 requests failed).
The test confines nodes that had counted four cores at their start, so each starts three. The limit was not kept, since a node with spare
cores needs those processes, and open streams never move to a later one.

Left to try: start no serving process while the node waits for a core. Or pace handovers as
[handshakes](bug-112-tls-connection-flood.md) are, which would also hold back pollers that open a connection for each request.

## Cost

Not timed. `python -m benchmarks.front readers` was not run again.
