"""The endpoint that ends a rotation: the secret that signed the caller's token becomes the only one."""

from collections.abc import Awaitable, Callable

from msgspec import Struct

from kestrel import limits
from kestrel.cluster import identity, rotation
from kestrel.cluster.issued import issued
from kestrel.cluster.records import CLUSTER
from kestrel.cluster.view import ClusterView
from kestrel.control.status import Status
from kestrel.errors import Conflict, Unavailable
from kestrel.http.api import Api
from kestrel.http.messages import Request, Response, json_response
from kestrel.keyring import Keyring, fingerprint


class Retirement(Struct, forbid_unknown_fields=True):
    dry_run: bool = False


def install(api: Api, keyring: Keyring, view: ClusterView, status_of_all: Callable[[], Awaitable[Status]]) -> None:
    async def retire(request: Request) -> Response:
        order, kept = request.json(Retirement), request.token.secret if request.token else ""
        await view.fetch(CLUSTER)
        old, new = identity.secret_of(view.cluster, keyring.secrets.values()), keyring.secrets.get(kept)
        if old is None or new is None:
            raise Unavailable("this gateway lacks the cluster's secret, or the token's; see `kestrel status`")
        if old == new:
            if len(keyring.secrets) > 1:
                raise Conflict(
                    "this token comes from the old secret and would end with it. "
                    "Take one from `kestrel cluster admin-token FILE`, where FILE is the next secret"
                )
            return json_response({"secret": kept, "retired": None, "tokens": []})
        _require_everywhere(kept, await status_of_all())
        now_ms = api.now_ms()
        ending = [
            each.token.id
            async for each in issued(view)
            if each.token.secret == fingerprint(old)
            and not (each.token.has_expired(now_ms) or each.token.is_among(view.revoked))
        ]
        if not order.dry_run:
            await rotation.retire(view, old, new)
        return json_response({"secret": kept, "retired": fingerprint(old), "tokens": ending})

    api.route("POST", "/v1/secret/retire", retire, body_bytes=16 * limits.KIB)


def _require_everywhere(secret: str, status: Status) -> None:
    if status.answered_by != status.coordinator:
        raise Unavailable("the coordinator can't be reached, so it is not known which nodes have the next secret")
    if lacking := status.lacking_secret(secret):
        raise Conflict(
            f"{len(lacking):,} nodes, such as {lacking[0]}, have not reported the next secret and would be cut off; "
            "give it to them, start them if they are down, or remove them"
        )
