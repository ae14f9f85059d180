"""On a node's PYTHONPATH, this counts the updates that standbys send to streams. It judges nothing.

It can also make every leader refer its streams. One otherwise does so only while it is busy and has eight gateways.
"""

import contextlib
import os
import sys
from importlib.machinery import PathFinder, SourceFileLoader


class Counting(SourceFileLoader):
    @staticmethod
    def find_spec(name, path, target=None):
        if name != "kestrel.serving.publish":
            return None
        spec = PathFinder.find_spec(name, path)
        spec.loader = Counting(name, spec.origin)
        return spec

    def exec_module(self, module):
        super().exec_module(module)
        if not hasattr(module, "referrals"):  # An earlier release
            return
        send = module._Publisher._send_standing
        tally = os.open(os.environ["KESTREL_REFERRED"], os.O_WRONLY | os.O_APPEND)

        def counted(publisher, key, asked, draft, shared):
            if asked.fetch.at_least is not None and draft.update.windows:
                with contextlib.suppress(OSError):
                    os.write(tally, b".")
            send(publisher, key, asked, draft, shared)

        module._Publisher._send_standing = counted
        if os.environ["KESTREL_REFERRALS"] == "always":
            vars(module.referrals).update(LEAST_SENDERS=1, LEAST_BUSY=0.0, MARGIN=-2.0, MOST_LOST=1.0)


if "KESTREL_REFERRALS" in os.environ:
    sys.meta_path.insert(0, Counting)
