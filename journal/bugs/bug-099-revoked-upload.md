# Bug 99: a revoked token saves events through an open upload

## Who found it

A model that tested polls, streams and tokens.

## How it showed

The head of a chunked `POST /v1/events` was sent, the token revoked, and the body sent 20 s later. It was saved.

## Cause

A token was checked with the head, and again when a handler began. Events take the direct path, which has no handler.

## Fix

Every parsed request's token is checked again when its body is complete, and the refusal goes into the sample of rejections.
Nothing is saved before that point.

## Test

`tests/gateway/test_pipelines.py::test_an_upload_is_refused_if_its_token_ends_before_its_body_does`, revoked and expired. The
direct cases failed before. The tester's script held three times in three.

## Options and wrong guesses

Ending the upload at the revocation itself would free its buffer sooner, but needs a second way to refuse. The time limit on
bodies bounds that already.

## Cost

One set look-up and a comparison for each request that goes through the parser.
