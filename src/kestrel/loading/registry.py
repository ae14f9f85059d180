"""Fetches schemas from a registry that has Confluent's API."""

import os
from base64 import b64encode
from typing import NamedTuple

import aiohttp
import msgspec
from yarl import URL

from kestrel.client.transport import segment
from kestrel.errors import Invalid

ANSWER_S = 15.0
MOST_REFERENCES = 1000
AUTH_VARIABLE = "KESTREL_REGISTRY_AUTH"


class _Reference(msgspec.Struct):
    name: str
    subject: str
    version: int


class _Entry(msgspec.Struct, rename="camel"):
    schema: str
    schema_type: str | None = None
    references: list[_Reference] | None = None


class Schema(NamedTuple):
    kind: str
    """`AVRO`, `PROTOBUF` or `JSON`."""
    text: str
    references: dict[str, str]
    """The texts that it needs, by name. Each comes after those that it needs itself."""


class Registry:
    def __init__(self, address: str) -> None:
        try:
            url = URL(address)
        except ValueError:
            url = URL()
        if url.scheme not in ("http", "https") or not url.host:
            raise Invalid("--schema-registry needs an address such as http://registry:8081")
        auth = f"{url.user}:{url.password or ''}" if url.user else os.environ.get(AUTH_VARIABLE)
        self._headers = {"Authorization": f"Basic {b64encode(auth.encode()).decode()}"} if auth else {}
        self._address = str(url.with_user(None)).rstrip("/")

    async def schema(self, number: int) -> Schema:
        """Raises `Invalid` with the cause."""
        async with aiohttp.ClientSession(headers=self._headers, timeout=aiohttp.ClientTimeout(ANSWER_S)) as session:
            entry, texts, asked = await self._get(session, f"/schemas/ids/{number}"), dict[str, str](), set[str]()

            async def follow(source: _Entry) -> None:
                for each in source.references or ():
                    if each.name not in asked:
                        asked.add(each.name)
                        if len(asked) > MOST_REFERENCES:
                            raise Invalid(f"it has more than {MOST_REFERENCES:,} references")
                        found = await self._get(session, f"/subjects/{segment(each.subject)}/versions/{each.version}")
                        await follow(found)
                        texts[each.name] = found.schema

            await follow(entry)
        return Schema(entry.schema_type or "AVRO", entry.schema, texts)

    async def _get(self, session: aiohttp.ClientSession, path: str) -> _Entry:
        try:
            async with session.get(URL(self._address + path, encoded=True)) as response:
                body = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            cause = str(error) or f"no answer within {ANSWER_S:g} s"
            raise Invalid(f"the registry at {self._address} can't be reached: {cause}") from error
        if response.status != 200:
            advice = f"; set {AUTH_VARIABLE} to USER:PASSWORD" if response.status in (401, 403) else ""
            said = body[:200].decode(errors="replace")
            raise Invalid(f"the registry answers {self._address}{path} with {response.status} {said}{advice}")
        try:
            return msgspec.json.decode(body, type=_Entry)
        except msgspec.DecodeError as error:
            raise Invalid(f"{self._address}{path} is not a schema registry's answer: {error}") from error
