# Bug 382: the operators' page failed in an outage

## Who found it

A model that tested release 0.4.0, and wrote none of it.

## How it showed

Once its own gateway was dead, links to advertisers led there. An order went to a dead gateway and "may or may not have taken
effect". A second showed no progress, and its 503 was never shown. With no partition available, the tile said only Degraded.

## Cause

- Any 503 moved the page to the next gateway, even to one that it had just found dead.
- The question for an order's version has no effect, but was treated like the order, and so was never tried elsewhere.
- A failure was written into the form, also after that had been closed.
- Links were relative, and the token reached the dashboard through `sessionStorage`, which belongs to one tab and one origin.
- Status says `degraded` while partitions are merely unknown.

## Fix

Silent gateways go to the end of the list until a probe finds them alive. The question tries three different gateways, and
the order goes to the one that answered. If none did, the page says that nothing was sent. An order shows progress, and its
failure outlives the form.

Links lead to a live gateway. They hold a random name of the operators' tab, by which the new tab asks it for the token: over
a `BroadcastChannel`, or through its opener if it is on another gateway. Only the cluster's own origins get an answer.

## Test

`tests/dashboard/test_outages.py`.

## Options and wrong guesses

My first fix only repeated the question three times, and passed its tests. With a real etcd killed and two of three nodes
frozen, it said "No gateway answers" after 15 s: other requests' 503s kept moving the page off the live gateway. With silent
gateways last, the first order got its answer in 7.9 s, and the next in 0.1 s.

A token in the link would be simpler, but operators paste such links into chats.

## Cost

A link to another gateway that is opened from the context menu has no opener, and asks to sign in.
