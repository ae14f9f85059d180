"""How one of Kestrel's processes starts another."""

import sys


def python_module(module: str, *arguments: str) -> list[str]:
    """The working folder stays off the import path, since a file there could shadow a library."""
    return [sys.executable, "-P", "-m", module, *arguments]
