# Bug 215: the pixel recipe couldn't count a name with `/./` or `/../`

## Who found it

A model that fixed the clients, from a lead.

## How it showed

A pixel for the campaign `a/./b` was answered as counted, although nginx drops the dot from the path that it logs. One for
`a/../../../../b` got 400, and such a publisher stayed encoded.

## Cause

nginx decodes only paths, and resolves dot segments as it does. It refuses a path that leads above the root.

## Fix

nginx logs such a pixel undecoded, under a type that the cluster would reject, and syslog-ng decodes it. That now goes for
publishers too. Where nginx refuses the path, its `error_page` redirects to the same pixel in a query, which it doesn't
resolve.

## Test

`test_a_name_with_dots_between_slashes_counts_as_it_is` in `tests/docs/test_shippers.py`. It now follows a redirect, and has
the publisher that another test had expected to stay encoded.

## Options and wrong guesses

It was first thought that no setting applies to a refused request line. Counting the pixel in the error page would lose its
user and user agent, since the headers are unread, and so pass it by every block. Decoding every name in syslog-ng would leave
a log that `kestrel send` can't read. Names in the query would change the address in every ad.

## Cost

`kestrel send` of a rotated log rejects these lines. A name that leads above the root costs a second request. It was tested
only over HTTP/1, which is all that the recipe serves.
