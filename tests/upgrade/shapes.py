"""Prints the shapes of all that the installed release sends between nodes or stores, as the given level sees them.

It finds them in the source: all topics, the types that are given to a call or a decoder, and the numbers of formats.
It runs under each release.
"""

import ast
import importlib
import json
import re
import struct
import sys
from enum import EnumType
from functools import partial
from pathlib import Path

import msgspec
from msgspec import inspect

import kestrel
from kestrel import levels
from kestrel.topics import TOPICS

READING = {"call", "each", "_ask", "ask_leader", "call_stripe", "decode", "parse", "Decoder"}
WITHIN_A_MACHINE = ("__main__", "bench", "cli", "client", "loading", "counting.sandbox", "http")
WITHIN_A_MACHINE += ("gateway.briefing", "gateway.child", "gateway.supervisor")

LEVEL = int(sys.argv[1])
FORMAT_NAME = re.compile(r"_?([A-Z]+_)*(FORMAT|MAGIC|VERSION)S?")
FRAMED = ("kestrel.counting.batches", "kestrel.storage.wal.format", "kestrel.net.frames")
"""Their numbers tell the kinds of frame apart."""

structs = {}


def is_known(kind):
    return levels.KINDS.get(kind, LEVEL) <= LEVEL


def describe(kind):
    """As text. A struct appears by its name, and is described in `structs`."""
    if isinstance(kind, inspect.Metadata):
        return describe(kind.type)
    if isinstance(kind, inspect.UnionType):
        known = {describe(each) for each in kind.types if is_known(getattr(each, "cls", None))}
        return " | ".join(sorted(known))
    if isinstance(kind, inspect.StructType | inspect.NamedTupleType):
        if kind.cls not in structs:
            structs[kind.cls] = lines = [f"{name}={getattr(kind, name, None)}" for name in ("tag", "array_like")]
            new = levels.new_fields(kind.cls, LEVEL) if isinstance(kind, inspect.StructType) else {}
            for index, field in enumerate(kind.fields):
                if field.name not in new:
                    name = index if getattr(kind, "array_like", True) else field.encode_name
                    lines.append(f"{name}: {describe(field.type)}")
        return kind.cls.__name__
    if isinstance(kind, inspect.EnumType):
        return str(sorted(each.value for each in kind.cls))
    if isinstance(kind, inspect.Type):
        return f"{type(kind).__name__}({describe(msgspec.structs.astuple(kind))})"
    return ", ".join(describe(each) for each in kind if each is not None) if isinstance(kind, tuple) else repr(kind)


def modules():
    root = Path(kestrel.__file__).parent
    for path in sorted(root.rglob("*.py")):
        name = ".".join(path.relative_to(root).with_suffix("").parts)
        if not name.startswith(WITHIN_A_MACHINE) and not name.endswith("__main__"):
            yield importlib.import_module(f"kestrel.{name}"), ast.parse(path.read_text("utf-8"))


def read_types(module, tree):
    for node in ast.walk(tree):
        if isinstance(node, ast.Call) and getattr(node.func, "attr", getattr(node.func, "id", "")) in READING:
            yield from types_in(module, [*node.args, *(each.value for each in node.keywords)])


def formats(module, tree):
    """The constants that the module defines, and that name a format or a kind of frame."""
    is_framed = module.__name__ in FRAMED
    for node in tree.body:
        if isinstance(node, ast.ClassDef) and is_framed and isinstance(kind := getattr(module, node.name), EnumType):
            yield from (f"{node.name} = {each.value}" for each in kind)
        elif isinstance(node, ast.Assign | ast.AnnAssign):
            names = [each.id for each in ast.walk(node) if is_assigned(each)]
            for name in filter(partial(hasattr, module), names):
                value = getattr(module, name)
                if isinstance(value, dict) and name.endswith("FORMATS"):  # By level.
                    yield f"{name} = {value[LEVEL]}"
                elif isinstance(value, struct.Struct) and is_framed:
                    yield f"{name} = {value.format}"
                elif isinstance(value, int | bytes) and (FORMAT_NAME.fullmatch(name) or is_tag(module, value)):
                    yield f"{name} = {value}"


def is_assigned(node):
    return isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)


def is_tag(module, value):
    return module.__name__ == FRAMED[0] and value in range(0x20, 0x100)


def types_in(module, arguments):
    def find(node):
        if isinstance(node, ast.Attribute):
            return getattr(find(node.value), node.attr, None)
        return getattr(module, node.id, None) if isinstance(node, ast.Name) else None

    found = [find(node) for argument in arguments for node in ast.walk(argument)]
    return [each for each in found if isinstance(each, type) and issubclass(each, msgspec.Struct)]


def main():
    numbers = []
    for module, tree in [*modules()]:
        numbers += (f"{module.__name__.removeprefix('kestrel.')}.{each}" for each in formats(module, tree))
        for kind in filter(is_known, read_types(module, tree)):
            describe(inspect.type_info(kind))
    topics = {f"{number:08X}": describe(inspect.type_info(kind)) for kind, number in TOPICS.items() if is_known(kind)}
    records = describe(inspect.type_info(importlib.import_module("kestrel.timeline.records").Record))
    describe(inspect.type_info(importlib.import_module("kestrel.timeline.timeline").Timeline))
    by_name = {}
    for kind, lines in structs.items():
        by_name.setdefault(kind.__name__, []).append(sorted(lines))
    print(json.dumps({"topics": topics, "records": records.split(" | "), "structs": by_name, "formats": numbers}))


if __name__ == "__main__":
    main()
