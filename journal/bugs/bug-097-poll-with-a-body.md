# Bug 97: a poll with a body puts its connection out of step

## Who found it

A model that read the code against HTTP, etcd and Kafka.

## How it showed

A `GET /v1/counts` whose body came in a later read than its head was remembered as a known poll. The next time, the head was
answered alone, and the body was parsed as a request. On a connection that a proxy shares, the next advertiser got that request's
answer.

## Cause

`Connection._accept_poll` took a read for a whole request if it ended with the head's blank line. It never asked whether the head
announced a body. Probes of `/readyz` were remembered by the same code.

## Fix

A request with `Content-Length` above 0 or `Transfer-Encoding` is never remembered. The lowest allowed `httptools` is now 0.6.4.
Older ones bundle a parser that, as far as I know, accepts a bare LF as a line end, and then one read could hold two heads and
only one CRLF CRLF. That was not run.

## Test

`tests/serving/test_shortcuts.py` sends seeded pipelines of polls with and without bodies, chunks, upgrades and HTTP/1.0, cut at
different places. It compares the answers with those of the same server without its shortcut, as a node and as a serving process.
Six of its 24 cases failed before. `tests/gateway/test_pipelines.py` has the probe. The tester's script held three times in three.

## Options and wrong guesses

The other shortcuts were read against the general path. The template for repeated `POST /v1/events` matches only a read that is
exactly one request with the same head, and the keys for a moved range or cursor are refused if they reach past the request line.
Neither needed a change. A serving process already closed a connection after any request with a body, which is why the bug showed
only in the node itself, in the eight reads that follow a sender's request. Reading them found bugs 99 and 102 to be of one kind
with this: state of one request kept on the connection.

## Cost

One more pass over the header names of a parsed request. Repeated requests skip it.
