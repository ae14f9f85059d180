"""Builds the native hot loops. Everything else about the package is in pyproject.toml."""

import os
from pathlib import Path

import pyarrow
from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

COUNTING = Path("src/kestrel/counting/native")
ARCHIVE = Path("src/kestrel/archive/native")
HTTP = Path("src/kestrel/http/native")
NET = Path("src/kestrel/net/native")


class BuildExtension(build_ext):
    def copy_file(self, source, target, *args, **options):
        """Replace the library in one step: running nodes have the old one mapped, and starting ones need a file."""
        result = super().copy_file(source, f"{target}.new", *args, **options)
        os.replace(f"{target}.new", target)
        return result


def extension(name, sources, headers):
    return Extension(
        name,
        sources=sorted(map(str, sources)),
        depends=sorted(map(str, headers)),
        include_dirs=[str(COUNTING), pyarrow.get_include()],  # the second for the xxHash header that Arrow ships
        libraries=["dl", "pthread"],
        extra_compile_args=["-std=gnu11", "-Wall", "-fvisibility=hidden"],
    )


setup(
    cmdclass={"build_ext": BuildExtension},
    ext_modules=[
        extension("kestrel.counting._native", COUNTING.glob("*.c"), COUNTING.glob("*.h")),
        extension("kestrel.http._sockets", HTTP.glob("*.c"), [*HTTP.glob("*.h"), *COUNTING.glob("*.h")]),
        extension("kestrel.net._frames", NET.glob("*.c"), COUNTING.glob("*.h")),
        extension(
            "kestrel.archive._kernels",
            [*ARCHIVE.glob("*.c"), COUNTING / "views.c"],
            [*ARCHIVE.glob("*.h"), *COUNTING.glob("*.h")],
        ),
    ],
)
