"""Put on a node's PYTHONPATH, this has it upload after $KESTREL_SETTLE, such as 2s, and delete as much sooner."""

import os
import sys
from importlib.machinery import PathFinder, SourceFileLoader


class Hurried(SourceFileLoader):
    @staticmethod
    def find_spec(name, path, target=None):
        if name != "kestrel.files.objects":
            return None
        spec = PathFinder.find_spec(name, path)
        spec.loader = Hurried(name, spec.origin)
        return spec

    def exec_module(self, module):
        super().exec_module(module)
        module.SETTLE_S = float(os.environ["KESTREL_SETTLE"].removesuffix("s"))
        module.ROUND_S = module.SETTLE_S / 4


if "KESTREL_SETTLE" in os.environ:
    sys.meta_path.insert(0, Hurried)
