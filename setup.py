"""Builds the native hot loops. Everything else about the package is in pyproject.toml."""

import os
from pathlib import Path

import pyarrow
from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCES = Path("src/kestrel/counting/native")


class BuildExtension(build_ext):
    def copy_file(self, source, target, *args, **options):
        """Replace the library in one step: running nodes have the old one mapped, and starting ones need a file."""
        result = super().copy_file(source, f"{target}.new", *args, **options)
        os.replace(f"{target}.new", target)
        return result


setup(
    cmdclass={"build_ext": BuildExtension},
    ext_modules=[
        Extension(
            "kestrel.counting._native",
            sources=sorted(map(str, SOURCES.glob("*.c"))),
            depends=sorted(map(str, SOURCES.glob("*.h"))),
            include_dirs=[pyarrow.get_include()],  # for the xxHash header that Arrow ships
            extra_compile_args=["-std=gnu11", "-Wall", "-fvisibility=hidden"],
        ),
        Extension("kestrel.history._pack", sources=["src/kestrel/history/_pack.c"]),
    ],
)
