# Bug 364: a blocked user agent was billed if CloudFront's log encoded it twice

## Who found it

A model that tried cases from other systems' public bug reports.

## How it showed

`Sample%2520Crawler` became `Sample%20Crawler`, which the rule `Sample Crawler` doesn't match.

## Cause

Some CloudFront logs encode a space twice, and the reader decoded once.

## Fix

`%2520`, `%2522` and `%255C` are read as a space, a quote and a backslash, unless the value also has one of those encoded once.

A list of forwarded addresses had the same fault: after `,%20` or `,+`, a blocked address matched no rule. It is decoded too.

## Test

`tests/loading/test_w3c_encoding.py`.

## Options and wrong guesses

Always decoding twice would change agents that really hold `%20`, as the names of iOS apps do.

## Cost

A value with a real `%20` and no space, in a log that encodes once, gets a space. `user` stays as written, since nothing says whether its sender encoded it.
