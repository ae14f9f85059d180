"""Records a cluster under load and faults, and checks the record against Kestrel's promises."""

import argparse
import gc
import os
import sys
from pathlib import Path

from . import faults, lab, record, story


def main():
    parser = argparse.ArgumentParser(prog="python -m checks.release", description=__doc__)
    add = parser.add_argument
    add("action", choices=["record", "check", "plant"])
    add("folder", type=lambda text: Path(text).absolute())
    add("--old", type=Path, help="the earlier release's command; without it there is no upgrade")
    add("--seed", type=int, default=1)
    add("--nodes", type=int, default=5)
    add("--partitions", type=int, default=3)
    add("--faults", nargs="+", choices=faults.BY_NAME, default=list(faults.BY_NAME))
    add("--spread-above", default="60000", help="the nodes' KESTREL_SPREAD_ABOVE")
    add("--floods", type=int, default=24, help="connections in each of the two processes that surge")
    add("--surge", type=float, default=15, help="seconds that a surge lasts")
    add("--surges", type=int, default=3, help="how many of the faults come while partitions spread by load")
    add("--surge-always", action="store_true", help="surge also during the upgrade and the resizes by hand")
    add("--calm", type=float, default=0, help="seconds to wait after them; gathering by load takes over 600")
    add("--images", type=Path, help="where the disks' images lie; /dev/shm keeps a busy host's disk out of the run")
    add("--keep-disks", action="store_true")
    options = parser.parse_args()
    if options.action == "record":
        lab.enter()
        options.folder.mkdir(parents=True)
        os.environ.update(KESTREL_SPREAD_ABOVE=options.spread_above, AWS_EC2_METADATA_DISABLED="true")
        try:
            story.Run(options).go()
        finally:
            for image in [] if options.keep_disks else options.folder.glob("*.img"):
                image.unlink()
        return True
    from . import plants, promises

    gc.disable()
    return (promises.report if options.action == "check" else plants.report)(record.load(options.folder))


sys.exit(0 if main() else 1)
