"""Prints the shapes of all that the installed release sends between nodes or stores, as the given level sees them.

It finds them in the source: the types that are given to the network, or to a decoder. It runs under each release.
"""

import ast
import importlib
import importlib.util
import json
import sys
from functools import partial
from pathlib import Path

import msgspec
from msgspec import inspect

import kestrel

SERVING = {"handle", "listen", "converse"}
READING = {"call", "each", "_ask", "decode", "parse", "Decoder"}
WITHIN_A_MACHINE = ("__main__", "bench", "cli", "client", "loading", "counting.sandbox", "http")
WITHIN_A_MACHINE += ("gateway.briefing", "gateway.child", "gateway.supervisor")

LEVEL = int(sys.argv[1])
KINDS, new_fields = {}, lambda kind: {}
if importlib.util.find_spec("kestrel.levels"):
    from kestrel import levels
    from kestrel.topics import topic_of

    if LEVEL < levels.NEWEST:
        KINDS = levels.KINDS
        new_fields = partial(levels.new_fields, level=LEVEL)
else:
    from kestrel.net.codec import topic_of

structs = {}


def is_known(kind):
    return KINDS.get(kind, LEVEL) <= LEVEL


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
            new = new_fields(kind.cls) if isinstance(kind, inspect.StructType) else {}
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


def calls():
    root = Path(kestrel.__file__).parent
    for path in sorted(root.rglob("*.py")):
        name = ".".join(path.relative_to(root).with_suffix("").parts)
        if not name.startswith(WITHIN_A_MACHINE):
            for node in ast.walk(ast.parse(path.read_text("utf-8"))):
                if isinstance(node, ast.Call) and isinstance(node.func, ast.Attribute):
                    yield f"kestrel.{name}", node.func.attr, [*node.args, *(each.value for each in node.keywords)]


def types_in(module, arguments):
    def find(node):
        if isinstance(node, ast.Attribute):
            return getattr(find(node.value), node.attr, None)
        return getattr(importlib.import_module(module), node.id, None) if isinstance(node, ast.Name) else None

    found = [find(node) for argument in arguments for node in ast.walk(argument)]
    return [each for each in found if isinstance(each, type) and issubclass(each, msgspec.Struct)]


def main():
    topics = {}
    for module, method, arguments in calls():
        if method in SERVING:
            for kind in filter(is_known, types_in(module, arguments[:1])):
                topics[f"{topic_of(kind):08X}"] = describe(inspect.type_info(kind))
        elif method in READING:
            for kind in types_in(module, arguments):
                describe(inspect.type_info(kind))
    records = describe(inspect.type_info(importlib.import_module("kestrel.timeline.records").Record))
    describe(inspect.type_info(importlib.import_module("kestrel.timeline.timeline").Timeline))
    by_name = {}
    for kind, lines in structs.items():
        by_name.setdefault(kind.__name__, []).append(sorted(lines))
    print(json.dumps({"topics": topics, "records": records.split(" | "), "structs": by_name}))


if __name__ == "__main__":
    main()
