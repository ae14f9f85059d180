"""A fix to counting itself, shipped as version 2 of the definition. See docs/counting.md.

The built-in versions exempt clicks without a user from the click cap, so a bot escapes it by dropping its cookie. This
version caps such clicks by IP address. Epochs that name another go on counting, and auditing, as they always did.
"""

import pyarrow.compute as pc

from kestrel.counting.as_logged import AsLogged
from kestrel.counting.columns import Columns
from kestrel.counting.text import Text
from kestrel.counting.versions import version


@version(2)
class CapAnonymousClicks(AsLogged):
    def clicker(self, clicks: Columns) -> Text:
        table = self.shown(clicks).to_arrow(["user", "ip"])  # Without placeholders such as "null" for a user.
        user, ip = (pc.binary_join_element_wise(name, table[name], ":") for name in ("user", "ip"))
        return Text.from_arrow(pc.coalesce(user, ip).combine_chunks())
