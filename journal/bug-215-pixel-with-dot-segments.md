# Bug 215: the pixel recipe can't count a name with `/./` or `/../`

## Who found it

A model that fixed the clients, from a lead.

## How it showed

A pixel for the campaign `a/./b` was answered as counted, although nginx drops the dot from the path that it logs.

## Cause

nginx decodes only paths, and resolves dot segments as it does.

## Fix

Partly. nginx logs such a pixel undecoded, under a type that the cluster would reject, and syslog-ng decodes it. A name whose
`/../` would lead above the site's root, such as `a/../../../../b`, still gets 400: nginx refuses it as it parses the request,
before any setting applies. It is never billed under another name.

## Test

`test_a_name_with_dots_between_slashes_counts_as_it_is` in `tests/docs/test_shippers.py`, which replaces the one that expected
400. `tests/known_bugs/test_215_pixel_with_dot_segments.py` is expected to fail.

## Options and wrong guesses

Decoding every name in syslog-ng would leave a log that `kestrel send` can't read. Names in the query would avoid the remainder,
but change the address in every ad.

## Cost

`kestrel send` of a rotated log rejects these lines.
