# Bug 215: the pixel recipe can't count a name with `/./` or `/../`

## Who found it

A model that fixed the clients, from a lead.

## How it showed

A pixel for the campaign `a/./b` was answered as counted, although nginx drops the dot from the path that it logs.

## Cause

nginx decodes only paths, and resolves dot segments as it does.

## Fix

Partly. Such a pixel gets 400, and so is never billed under another name. It is still not counted.

## Test

`test_a_name_with_dots_between_slashes_is_never_logged_as_another` in `tests/docs/test_shippers.py`, and
`tests/known_bugs/test_215_pixel_with_dot_segments.py`, expected to fail.

## Options and wrong guesses

Not tried: a marker before each such dot, which the decoder removes. nginx can't replace every match, so that would cover only a
fixed number. A scripting module could decode, but the recipe is for plain nginx.

## Cost

None.
