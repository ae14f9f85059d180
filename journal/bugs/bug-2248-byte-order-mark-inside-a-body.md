# Bug 2248: a byte-order mark in the middle of a body lost its event

**Found by** a model that tested the clients, with real syslog-ng. An ad server began each log file with the mark. A batch that spanned a rotation had it in its middle,
and that line was rejected under a 200.

**Cause.** The mark was skipped only at the start of a body.

**Fix.** The native reader of lines skips it at the start of any line, and a line that holds only the mark is blank. The count of a refused body's lines and the sample
of rejections number the lines in the same way. `import` and `consume` did so already.

**Cost.** One comparison for each line; not measured.

**Tests.** The bodies with inner marks in `tests/counting/test_decode.py` and `tests/gateway/test_rejections.py`.

## A related lead: `lenient` answers 200 for temporary rejections

It does, for an event that is dated too far ahead and for an unknown type, and a shipper then drops the line. That is the documented answer, and the event is never acknowledged.
An error status was weighed and left out. A shipper can only repeat a whole batch, so one line with a mistyped type or the year 2099 would stop all of that server's events for good,
and the gateway can't tell such a line from one whose type is about to be added. `docs/shippers.md` now says how to notice and resend them.
