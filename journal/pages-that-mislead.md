# Pages that mislead

## A button that remembered too much

The page said "It stays paused" of a running replay. `fill` keeps an element that equals its replacement, to keep the
focus, and so kept the Activate button whose listener held the paused epoch. Looking the epoch up at each press would
have mended one button. Instead a kept element now takes over its twin's listeners. The question is also worded to hold
if someone else resumes the replay while it is open.

## Double clicks

There were three causes. A form could be sent again while its answer was under way: equal orders now share one request.
Resume appears where Pause was: it waits 0.8 s. And a second click lands on whatever a dialog puts under the pointer:
clicks that the browser counts as repeats are ignored, except on pagers and column heads.

## Names that nobody uses

A typed advertiser or a campaign without traffic in all of retention shows dashes. Doing the same for an advertiser's own
token broke a test that watches a new advertiser's first events arrive, and rightly: those zeros are true. That page keeps
them, under "No traffic yet" in place of "Live".

## Which notice explains a credit

An invoice doesn't store notices, but its `basis` names each minute's epoch. The page compares that with the last invoice
that billed the period, and quotes the notices of the epochs in between. Quoting every epoch in the basis would repeat
last month's notice, and miss a replay that a later one had covered.
