"""Counts the files and constants of each control of load, as the table in `docs/architecture.md` names them.

    python experiments/controls/count.py [COMMIT]

A constant is an upper-case name at a module's top level that is given a number, or arithmetic.
"""

import ast
import re
import subprocess
import sys
from pathlib import Path


def source(path):
    if sys.argv[1:]:
        return subprocess.run(["git", "show", f"{sys.argv[1]}:{path}"], capture_output=True, text=True).stdout
    return Path(path).read_text()


def constants(text):
    for line in ast.parse(text).body:
        if isinstance(line, ast.Assign):
            names, values = (getattr(each, "elts", [each]) for each in (line.targets[0], line.value))
            for name, value in zip(names, values, strict=False):
                is_number = isinstance(value, ast.Constant) and type(value.value) in (int, float)
                if getattr(name, "id", "").isupper() and (is_number or isinstance(value, ast.BinOp)):
                    yield name.id


table = Path("docs/architecture.md").read_text().partition("### Controls of load")[2].partition("\n## ")[0]
all_files = all_constants = 0
for control, files, stated in re.findall(r"^\| ([^|]+) \| [^|]+ \| ([^|]+) \| (\d+) \|$", table, re.MULTILINE):
    folder, count = "", 0
    for name in re.findall(r"`(.+?)`", files):
        folder = name.rpartition("/")[0] or folder
        text = source(f"src/kestrel/{folder}/{name.rpartition('/')[2]}")
        all_files, count = all_files + bool(text), count + len([*constants(text)])
    all_constants += count
    print(f"{control:12} {count:3}", f"(the table says {stated})" * (count != int(stated)))
print(f"{all_files} files and {all_constants} constants")
