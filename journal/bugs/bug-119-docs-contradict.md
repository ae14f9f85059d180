# Bug 119: the documents contradicted each other

## Who found it

A model that read the docs, the journal and the code.

## How it showed

Twelve pairs of statements could not both be true, for example on how long a busy gateway collects events. The README's figures
lacked their conditions.

## Cause

Pages were changed one at a time, and summaries dropped the conditions of what they summed up.

## Fix

Each pair was compared with the code, and the wrong or vaguer half rewritten. The changelog's entries for earlier releases stay as
they were released. Who may read an epoch's `note` is bug 93.

## Test

`tests/docs/test_statements.py` looks for six of the pairs. It knows only their wordings.

## Options and wrong guesses

A test can't find new contradictions. Stating a figure once, and linking to it, prevents them.

## Cost

None.
