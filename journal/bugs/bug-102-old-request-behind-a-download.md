# Bug 102: an HTTP/1.0 request changes the framing of the download before it

## Who found it

A model that read the HTTP server's code; the journal had a milder form.

## How it showed

A pipelined HTTP/1.0 request turned chunks off in the middle of the answer before it. An HTTP/1.0 request with `Transfer-Encoding`
kept its connection open, against RFC 9112, 6.1.

## Cause

Whether answers are chunked was one flag of the connection, set whenever a head was parsed.

## Fix

Each turn carries its request's version, and the responder takes it over when that request's handler begins. `Transfer-Encoding`
in any other version than 1.1 closes the connection after the answer.

## Test

`tests/gateway/test_pipelines.py`: the first three tests, which failed before. There is no tester's script.

## Options and wrong guesses

Refusing such a request with 400 is allowed too, but the RFC only asks for the close, and a sender's events are better saved.

## Cost

None.
