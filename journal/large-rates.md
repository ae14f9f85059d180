# Rates and invoices at their limits

**Problem.** One `PUT` of rates for 440,000 campaigns was seen to cause 100 to 250 changes of leader. Reading the code showed
why. The gateway, the call to the leader and the trip to the worker each built an object for every campaign on an event loop.
A leader that is silent for half a second is replaced, and the gateway then sent the same request to the next one. First
rates also stayed in every checkpoint. Showing, listing and verifying invoices decoded them on loops too.

| Option | Verdict |
|---|---|
| A limit of some 10,000 campaigns | It takes away what 0.2.0 allowed, and leaves invoices, whose size follows traffic. |
| Decode in a thread | The decoder holds the interpreter's lock for the whole call. |
| Decode in a worker, and log the result | Ten megabytes would still pass through three logs and a checkpoint. |
| **Loops handle only bytes, and large entries go straight into files** | Chosen. Answers return in pieces of 1 MiB. |

Prices of campaigns are an entry of their own, named by their digest. So loading the same price list every night stores it
once, and changing a default price, filing or spend never reads the whole history.

Such a file has one large page, and every reader of an earlier key would have inflated it to find nothing. Pages now name their
first key as well as their last.

## Measurements

`python -m tests.billing.measure_limits` asks each of three nodes for `/readyz` every 2 ms. The table has the longest wait at
any of them, in two runs on 22 shared cores of a machine with a load average of 30 to 50, so it includes waiting for a core.
Without a request it was 7 to 9 ms. No leader changed.

| Request | Longest wait |
|---|---|
| Rates for 480,000 campaigns | 30 and 49 ms |
| Four of those at once | 132 ms; 50 ms once the gateway passed them on one at a time |
| Their history; issuing, showing and verifying an invoice of 480,000 lines; its evidence | 8 to 16 ms |
| Listing 30,000 tokens | 52 ms; 20 ms once it was written in pieces |

The price is one more worker process. Setting 3,000 rates took 5.4 and 6.6 s against 4.6 and 5.7 s before, and issuing their
invoices 8.9 and 9.9 s against 7.6 and 9.8 s, on the same busy machine.

## A correction that ended in silence

Rates are whole sets with dates, so a price for one campaign from the 10th also restated the default price, and ended a later
correction of it from the 1st. The API keeps that meaning, and now names the end. The command knows which prices were named,
and carries them through later changes that altered only others. A later change that altered nothing still ends them:
[that is how one says](dated-rates.md) "0.60 last week, and 0.40 from now". Storing which fields a change named would be exact,
but stored rates don't say, and a `PUT` names them all.
