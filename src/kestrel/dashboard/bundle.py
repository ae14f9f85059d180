"""Joins a page's ES modules into one script, since fetching 30 files takes a distant browser six more round trips.

Each module keeps its own scope. It may import by `import { a, b } from "./file.js";`, and export constants,
functions and classes where it declares them. Any other form, or a cycle of imports, is an error.
"""

import re
from graphlib import TopologicalSorter
from pathlib import Path

_IMPORT = re.compile(r'^import (\{\s*\w+(?:,\s*\w+)*,?\s*\}) from "(\.[\w./]+)";$', re.MULTILINE)
_EXPORT = re.compile(r"^export ((?:const|class|(?:async )?function\*?) (\w+))", re.MULTILINE)
_OTHER_FORM = re.compile(r"^(?:import|export)\b.*", re.MULTILINE)


def bundle(entry: Path) -> str:
    texts: dict[Path, str] = {}
    order, unread = TopologicalSorter[Path](), [entry.resolve()]
    while unread:
        if (path := unread.pop()) not in texts:
            texts[path] = path.read_text(encoding="utf-8")
            imported = [(path.parent / target).resolve() for _, target in _IMPORT.findall(texts[path])]
            order.add(path, *imported)
            unread += imported
    return "const modules = {};\n" + "".join(_scoped(path, texts[path]) for path in order.static_order())


def _scoped(path: Path, text: str) -> str:
    exported = ", ".join(name for _, name in _EXPORT.findall(text))
    body = _IMPORT.sub(lambda found: f"const {found[1]} = {_slot(path.parent / found[2])};", _EXPORT.sub(r"\1", text))
    if other := _OTHER_FORM.search(body):
        raise ValueError(f"{path.name} has a form of import or export that can't be bundled: {other[0]}")
    return f"{_slot(path)} = await (async () => {{\n{body}return {{ {exported} }};\n}})();\n"


def _slot(path: Path) -> str:
    return f'modules["{path.resolve().parent.name}/{path.name}"]'
