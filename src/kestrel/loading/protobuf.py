"""Reads Protobuf messages with Google's library, and compiles their schemas with its `protoc`.

`json_format.MessageToDict` takes four times as long, and writes 64-bit integers as text.
"""

import re
import subprocess
import tempfile
from collections.abc import Callable, Iterable, MutableMapping, MutableSequence, Sequence
from functools import cache, lru_cache
from itertools import chain
from operator import attrgetter, itemgetter, methodcaller
from pathlib import Path, PurePosixPath
from typing import Any

import msgspec
from google.protobuf import json_format
from google.protobuf.descriptor import Descriptor, FieldDescriptor, FileDescriptor
from google.protobuf.descriptor_pb2 import DescriptorProto, FileDescriptorProto, FileDescriptorSet
from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.message import Message
from google.protobuf.message_factory import GetMessageClass
from google.protobuf.wrappers_pb2 import UInt64Value

from kestrel.errors import Invalid
from kestrel.loading.registry import Schema
from kestrel.loading.values import Binary, as_written
from kestrel.python import python_module

_MAIN = "kestrel-schema.proto"
_MAP_ENTRY = re.compile(r"option\s+map_entry\s*=\s*true\s*;")
"""A schema that was printed from a descriptor spells its maps so, which protoc refuses."""
_WAS_MAP_ENTRY = "kestrel_map_entry"
"""A reserved name takes the option's place until the schema is compiled."""
Convert = Callable[[Any], Any]
Parse = Callable[[bytes], Any]
_SCALARS: dict[int, Convert] = {FieldDescriptor.TYPE_FLOAT: as_written, FieldDescriptor.TYPE_BYTES: Binary}


def plain_parser(path: Path, name: str) -> Parse:
    """For messages without framing. Imports are found beside the file, or in a folder above it."""
    path = path.resolve(strict=True)
    file = _compile(path.name, [*path.parents])
    for each in name.lstrip("."), f"{file.package}.{name}":
        try:
            return GetMessageClass(file.pool.FindMessageTypeByName(each)).FromString
        except KeyError:
            continue
    raise Invalid(f"{path} has no message {name}; it has {', '.join(file.message_types_by_name) or 'none'}")


def framed_parser(schema: Schema) -> Parse:
    """Such a message begins with the place of its type in the schema: a count, and that many indexes."""
    with tempfile.TemporaryDirectory() as folder:
        for name, text in (*schema.references.items(), (_MAIN, schema.text)):
            if PurePosixPath(name).is_absolute() or ".." in PurePosixPath(name).parts:
                raise Invalid(f"it imports {name!r}, which is not a relative path")
            (path := Path(folder, name)).parent.mkdir(parents=True, exist_ok=True)
            path.write_text(_MAP_ENTRY.sub(f'reserved "{_WAS_MAP_ENTRY}";', text), "utf-8")
        file = _compile(_MAIN, [Path(folder)])

    @cache
    def parser_at(*indexes: int) -> Parse:
        choices = [*file.message_types_by_name.values()]
        for index in indexes:
            kind = choices[index]
            choices = [*kind.nested_types]
        return GetMessageClass(kind).FromString

    def parse(data: bytes) -> object:
        if data[0] == 0:
            return parser_at(0)(data[1:])
        count, at = _varint(data, 0)
        indexes = []
        for _ in range(count):
            index, at = _varint(data, at)
            indexes.append(index)
        return parser_at(*indexes)(data[at:])

    return parse


def _varint(data: bytes, start: int) -> tuple[int, int]:
    """A number in zigzag form that is not negative, and where it ends."""
    value = 0
    for place, byte in enumerate(data[start : start + 5]):
        value |= (byte & 0x7F) << 7 * place
        if byte < 0x80 and not value & 1:
            return value >> 1, start + place + 1
    raise ValueError("it does not begin with the indexes of its type")


def _compile(name: str, folders: list[Path]) -> FileDescriptor:
    with tempfile.TemporaryDirectory() as scratch:
        flags = (
            *(f"--proto_path={each}" for each in folders),
            "--include_imports",
            f"--descriptor_set_out={scratch}/set",
        )
        command = python_module("grpc_tools.protoc", *flags, name)
        done = subprocess.run(command, cwd=scratch, capture_output=True, text=True, errors="replace")
        if done.returncode:
            raise Invalid(f"protoc can't compile it: {'; '.join(done.stderr.splitlines()[:5])}")
        files = FileDescriptorSet.FromString(Path(scratch, "set").read_bytes()).file
    pool = DescriptorPool()
    for each in files:
        _restore_maps(each.message_type)
        pool.Add(each)
    found: FileDescriptor = pool.FindFileByName(name)
    return found


def _restore_maps(kinds: Iterable[DescriptorProto]) -> None:
    for kind in kinds:
        kind.options.map_entry |= _WAS_MAP_ENTRY in kind.reserved_name
        _restore_maps(kind.nested_type)


def read(parse: Parse, opening: bytes, messages: Sequence[bytes]) -> list[object]:
    """Messages with the usual `opening` have one type. One call parses them as a list, which saves a third."""
    if len(messages) == 1 or not all(map(methodcaller("startswith", opening), messages)):
        return [_converter(message.DESCRIPTOR)(message) for message in map(parse, messages)]
    kind, bodies = parse(messages[0]).DESCRIPTOR, [*map(itemgetter(slice(len(opening), None)), messages)]
    joined = b"".join(chain.from_iterable(zip(map(_item_opening, map(len, bodies)), bodies, strict=True)))
    return [*map(_converter(kind), _list_parser(kind)(joined).items)]


@lru_cache(4096)
def _item_opening(size: int) -> bytes:
    """The tag of a message in field 1, and its size."""
    return b"\x0a" + UInt64Value(value=size).SerializeToString()[1:].ljust(1, b"\0")


@cache
def _list_parser(kind: Descriptor) -> Parse:
    name = f"kestrel_list_of_{kind.full_name.encode().hex()}"
    file = FileDescriptorProto(name=name, dependency=[kind.file.name])
    fields = file.message_type.add(name=name).field
    fields.add(name="items", number=1, label="LABEL_REPEATED", type="TYPE_MESSAGE", type_name=f".{kind.full_name}")
    kind.file.pool.Add(file)
    return GetMessageClass(kind.file.pool.FindMessageTypeByName(name)).FromString


def on_the_wire(value: Any) -> object:
    """Without the fields that were left out. One that can't be unset is left out if it is 0."""
    if isinstance(value, Message):
        if value.DESCRIPTOR.file.name == "google/protobuf/struct.proto":
            return json_format.MessageToDict(value)
        return {field.name: on_the_wire(each) for field, each in value.ListFields()}
    if isinstance(value, MutableMapping):
        return {key: on_the_wire(value[key]) for key in value}
    return [*map(on_the_wire, value)] if isinstance(value, MutableSequence) else value


@cache
def _converter(kind: Descriptor) -> Convert:
    """A field that can't be unset always has its value, since 0 may be a price, or an enum's first name."""
    if kind.full_name == "google.protobuf.Timestamp":
        return methodcaller("ToJsonString")
    if kind.file.name == "google/protobuf/wrappers.proto":
        convert = _value_converter(kind.fields_by_name["value"])
        return (lambda wrapper: convert(wrapper.value)) if convert else attrgetter("value")
    if kind.file.name == "google/protobuf/struct.proto":
        return json_format.MessageToDict
    fields = [(each.name, each.has_presence, _field_converter(each)) for each in kind.fields]
    plain = [name for name, is_optional, convert in fields if not (is_optional or convert)]
    plain = plain if len(plain) > 1 else []  # For one name, `attrgetter` gives no tuple.
    others, get_plain = [each for each in fields if each[0] not in plain], attrgetter(*plain) if plain else lambda _: ()
    # A struct is made and encoded more quickly than a dict. A field's own name may be one that a struct can't have.
    names = {f"field_{at}": name for at, name in enumerate([*plain, *(name for name, *_ in others)])}
    make = msgspec.defstruct("Record", names, rename=names, gc=False)

    def as_record(message: Any) -> object:
        values = [*get_plain(message)]
        for name, is_optional, convert in others:
            if is_optional and not message.HasField(name):
                values.append(msgspec.UNSET)
            else:
                values.append(convert(getattr(message, name)) if convert else getattr(message, name))
        return make(*values)

    return as_record if others else lambda message: make(*get_plain(message))


def _field_converter(field: FieldDescriptor) -> Convert | None:
    """None if JSON can hold the value as it is."""
    if field.message_type and field.message_type.GetOptions().map_entry:
        of_entry = _value_converter(field.message_type.fields_by_name["value"]) or (lambda value: value)
        return lambda entries: {str(key): of_entry(entries[key]) for key in sorted(entries)}
    convert = _value_converter(field)
    if field.is_repeated:
        return (lambda values: [*map(convert, values)]) if convert else list
    return convert


def _value_converter(field: FieldDescriptor) -> Convert | None:
    if kind := field.message_type:
        return lambda message: _converter(kind)(message)  # Not before it is needed, since a type may hold itself.
    if field.enum_type:
        names = {each.number: each.name for each in reversed(field.enum_type.values)}
        return lambda number: names.get(number, number)
    return _SCALARS.get(field.type)
