# Bug 205: a relative `ca_file` is lost after a change of folder

## Who found it

A model that fixed the clients, from a lead.

## How it showed

A client that was made with `ca_file="ca.pem"` could not read it once the program had changed its folder.

## Cause

The file is read at the first request.

## Fix

The path is made absolute when the client is made.

## Test

`tests/client/test_relative_certificate.py`.

## Options and wrong guesses

Reading it at once would refuse a program that writes it later.

## Cost

None.
