# Bug 670: under TLS, a flood of handshakes delayed other addresses too

**Status:** fixed. A model found it while tracing a failure of `tests/gateway/test_flood_of_handshakes.py`.

## How it showed

With two spinning processes on the nodes' core, that test failed 5 runs of 8, and on another day 1 of 6. In the latter, the light sender's connection
opened at once, and its handshake took 2.89 s. Four of its handshakes with that gateway, begun 0.6 s apart, ended together.

## Cause

In overload, handshakes get a twentieth of the time. A slice of 50 ms for the flood is followed by a rest of a second, and finishing the handshakes that
it began adds to that. All addresses shared the rest.

A second mistake could lengthen it. Turning a sender away forgot the time that had been rested, but kept the debt. So each rest was longer than the last.

## Fix

Light addresses have a budget of their own, with the same share. It pays only for turns that are taken while one of them waits. The common budget pays
for all turns, and only heavy addresses wait for it. So the total keeps to the share. Turning a sender away now credits the rest first.

In ten runs with the two spinning processes, none failed. The slowest request of each run took 0.33 to 1.6 s, of the 3 allowed.

## What failed

Letting light addresses use 0.25 s of the common budget in advance: the test failed 2 runs of 8, and the flood's patient clients lost their turns.
Those runs were not traced. Every other turn now goes to a patient client, whichever budget pays.

## Cost

Two bursts of a second can follow each other, first a flood's and then the light addresses'. Heavy addresses then rest for both.
The throughput of a backlog under TLS was not measured again.

## Tests

The last three of `tests/gateway/test_handshakes.py`, on a virtual clock. The first and third fail without the fix. The second guards the share and the patient clients' turns.
