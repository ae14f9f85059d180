"""The type of a message field that holds many bytes."""

from typing import TYPE_CHECKING, TypeAlias

if TYPE_CHECKING:
    Buffer: TypeAlias = bytes | memoryview
else:
    # msgspec encodes either, but decodes only one. A memoryview refers to the received frame without a copy.
    Buffer = memoryview
