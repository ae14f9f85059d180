"""A token is issued only once the metadata store has confirmed its issuer, and recorded it."""

import asyncio
import json

import pytest

from kestrel.cluster.config import NodeConfig
from kestrel.cluster.issued import issued
from kestrel.cluster.view import ClusterView
from kestrel.errors import Unavailable
from kestrel.gateway import issuing
from kestrel.http.api import Api
from kestrel.http.messages import Request
from kestrel.http.tokens import Kind, Tokens, Unauthorized

SECRET = "a secret for the tests of issuing"
TOKENS = Tokens(SECRET)


class Gateway:
    """It never follows the store, like one whose watch is cut off or behind."""

    async def start(self, folder, name):
        meta = str(folder / "meta.sqlite")
        config = NodeConfig(name=name, dir=folder / name, secrets=(SECRET,), meta=meta, machine=name)
        self.view, self._api = ClusterView(config.open_meta()), Api()
        await self.view.start(config)
        issuing.install(self._api, TOKENS, self.view)
        return self

    async def issue(self, issuer):
        (endpoint,) = (each for each in self._api.endpoints if each.method == "POST")
        answer = await endpoint.handler(Request("POST", endpoint.path, {}, {}, {}, b'{"kind": "admin"}', issuer))
        return TOKENS.read(json.loads(answer.body)["token"])

    async def listed(self):
        return {each.token.id async for each in issued(self.view)}


@pytest.fixture
async def gateways(tmp_path):
    both = [await Gateway().start(tmp_path, name) for name in ("behind", "other")]
    saving = [asyncio.create_task(each.view.meta.run()) for each in both]
    yield both
    for task, each in zip(saving, both, strict=True):
        task.cancel()
        await each.view.meta.close()


def admin():
    return TOKENS.read(TOKENS.mint(Kind.ADMIN))


@pytest.mark.parametrize("how", ["alone", "in a list", "by its origin", "before a revocation of its own"])
async def test_a_gateway_that_has_missed_a_revocation_issues_nothing_for_that_token(gateways, how):
    (behind, other), sound = gateways, admin()
    leaked = await behind.issue(admin())
    await other.view.revoke(
        *{"in a list": [admin().id, leaked.id], "by its origin": [leaked.origin]}.get(how, [leaked.id])
    )
    if how == "before a revocation of its own":
        await behind.view.revoke(admin().id)
    refused, made = await asyncio.gather(behind.issue(leaked), behind.issue(sound), return_exceptions=True)
    assert isinstance(refused, Unauthorized)
    assert await other.listed() == {leaked.id, made.id}


async def test_no_token_is_issued_while_the_store_is_down(gateways, monkeypatch):
    async def down(*_):
        raise Unavailable("etcd can't be used")

    monkeypatch.setattr(gateways[0].view.meta, "commit", down)
    with pytest.raises(Unavailable, match=r"no token was issued.*etcd can't be used.*admin-token"):
        await gateways[0].issue(admin())
