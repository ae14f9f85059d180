"""`python -m kestrel` is the `kestrel` command."""

import sys

from kestrel.cli.main import main

if __name__ == "__main__":
    sys.exit(main())
