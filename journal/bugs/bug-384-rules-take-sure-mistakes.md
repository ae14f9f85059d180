# Bug 384: rules took sure mistakes

## Who found it

A model that tested release 0.4.0, and wrote none of it.

## How it showed

`a.example, b.example` on one line of the form blocked neither. An empty publisher was taken, and so was a user agent of one
space, which blocks nearly everybody.

## Cause

Values were checked only for whether the definition could compile them.

## Fix

`epochs/mistakes.py` refuses a blank value in any list, and a publisher or server that is several host names. The form also
refuses any comma or semicolon in a value to block, except in user agents.

## Test

`tests/dashboard/test_orders_by_api.py`, and `test_the_form_names_mistakes_in_its_own_words`.

## Options and wrong guesses

The check is not part of compiling rules, since stored epochs must load and count as they did. Values that are in force pass,
or one old mistake would stop every later edit of its list. The API takes other commas, since `Acme, Inc.` is a fair name.

## Cost

A publisher whose name really is blank, or several host names, needs a custom rule.
