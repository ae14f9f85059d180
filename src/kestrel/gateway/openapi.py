"""The OpenAPI description. Paths, methods and access come from the routing table; the rest is written here."""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field

from kestrel import limits
from kestrel.billing.endpoints import ARROW_STREAM
from kestrel.gateway.shapes import (
    AUTHOR,
    COUNT,
    FLAG,
    GIVEN_TIME,
    NAME,
    SCHEMAS,
    TEXT,
    TIME,
    Schema,
    array,
    choice,
    mapping,
    nullable,
    record,
    ref,
    said,
)
from kestrel.http.api import Access, Endpoint
from kestrel.http.messages import EVENT_STREAM, JSON, NDJSON, PROBLEM


@dataclass(frozen=True)
class Operation:
    summary: str
    answer: Schema
    status: int = 200
    body: Schema | None = None
    required: dict[str, Schema] = field(default_factory=dict)
    optional: dict[str, Schema] = field(default_factory=dict)
    media_type: str = JSON
    needs_body: bool = True


_EXEMPTION = record(partition=COUNT, rule=TEXT, first=COUNT, last=nullable(COUNT), to=nullable(TIME), **{"from": TIME})
_LOST_INVOICE = record(id=TEXT, advertiser=TEXT, currency=TEXT, total=TEXT, to=TIME, **{"from": TIME})
_WHO = {
    Access.ADMIN: "Needs an admin token.",
    Access.INGEST: "Needs an ingest or admin token.",
    Access.ADVERTISER: "Needs the token of the advertiser or its agency, or an admin token.",
    Access.ANY_TOKEN: "Needs any token.",
    Access.PUBLIC: "Needs no token.",
}
_ADVERTISER = {"advertiser": said(NAME, "Required, unless the token is this advertiser's.")}
_MINUTE = said(GIVEN_TIME, "A whole minute, as RFC 3339 or epoch milliseconds. Ranges are half-open.")
_RANGE = {"from": _MINUTE, "to": _MINUTE}
_VIEW = said(NAME, "Count by the fields of this view. Windows then have `rows` in place of `campaigns`.")
_DELTA = said(FLAG, "A window marked `delta` then holds only the campaigns that changed.")
_WAIT = said(TEXT, "Answer within this time, such as `150ms`. Events that are still under way are then unconfirmed.")
_CLUSTER = said(TEXT, "A cluster with another id answers 409, and writes nothing.")
_LENIENT = said(FLAG, "Rejected events then leave the status at 200 or 202.")
_RANK = COUNT | {"maximum": 999_999_999}
_TOP = said(_RANK, "Keep this many campaigns, those with the most events in the range, and add up the rest as `other`.")
_ALL = said(FLAG, "In place of `advertiser`: the whole network. Windows then list `advertisers`, 100 by default.")
_ALIGN = said(FLAG, "`from` and `to` may then be any times, and are moved outwards to whole minutes.")
_STEP = choice("minute", "hour", "day", "month", "total")
_ZONE = said(TEXT, "The IANA zone whose hours, days and months are meant. UTC by default.")
_WHERE = said(array(TEXT), "`FIELD:VALUE`. One field's values are alternatives, and an empty value matches null.")
_AFTER = said({"anyOf": [COUNT, TEXT]}, "A cursor. The answer is at least as new, and is given even if it is stale.")
_PATH = {"epoch": COUNT, "partition": COUNT, "advertiser": NAME}
_DRAINING = record(node=TEXT, draining=FLAG)
_BINARY = "application/octet-stream"
_PIECE = {"file": said(TEXT, "A file's description, as `kestrel backup` and `restore` send it."), "offset": COUNT}
_FINGERPRINT = said(record(version=COUNT, rows=COUNT), "With digests, as `kestrel import` makes them.")

OPERATIONS = {
    "POST /v1/events": Operation(
        "Send events",
        ref("Outcomes"),
        body=array(ref("Event")),
        optional={"lenient": _LENIENT, "wait": _WAIT, "cluster": _CLUSTER},
    ),
    "GET /v1/receipts/{receipt}": Operation("Ask whether pending events are saved", record(saved=FLAG)),
    "POST /v1/marks": Operation(
        "Ask whether the cluster still has the events that it acknowledged with these marks",
        record(marks=array(choice("kept", "lost", "foreign", "unknown"))),
        body=record(marks=array(TEXT)),
    ),
    "GET /v1/dedup-window": Operation("Ask how far apart duplicates may be", record(milliseconds=COUNT)),
    "GET /v1/sources": Operation(
        "Read what is remembered of an imported file",
        record(
            source=nullable(_FINGERPRINT),
            clock=COUNT,
            oldest=COUNT,
            newest=COUNT,
            partitions=COUNT,
            unrecorded=COUNT,
            forgotten=COUNT,
            has_recovered=FLAG,
        ),
        required={"name": NAME},
    ),
    "POST /v1/sources": Operation(
        "Record files that are about to be imported",
        record(recorded=said(FLAG, "False if another import has changed one of them since it was read.")),
        body=record(
            sources=mapping(record(fingerprint=_FINGERPRINT, first=COUNT, last=COUNT, optional={"spans": TEXT})),
            optional={
                "apart_from": array(TEXT),
                "new_times": mapping(array(COUNT)),
                "run": TEXT,
                "frees": FLAG,
                "homes": mapping(array(COUNT)),
            },
        ),
    ),
    "GET /v1/sources/barred": Operation(
        "List the minutes whose events a partition rejects, or leaves out of a sum or view",
        record(
            floor=COUNT,
            lost=array(array(COUNT)),
            position=COUNT,
            gaps=array(record(flag=TEXT, type=TEXT, minutes=array(array(COUNT)))),
        ),
        optional={"partition": COUNT},
    ),
    "GET /v1/imports": Operation("Ask how many partitions an import must ask", record(partitions=COUNT)),
    "POST /v1/imports/files": Operation(
        "Note how a file's times are read, unless they were read in another way before",
        record(noted=FLAG),
        body=record(
            partition=COUNT, file=TEXT, ways=mapping(TEXT), first=COUNT, last=COUNT, optional={"replaces": FLAG}
        ),
    ),
    "POST /v1/imports/originals": Operation(
        "Compare imported rows with the earlier events that have their ids",
        record(rows=TEXT),
        body=record(
            partition=COUNT,
            through=COUNT,
            advertisers=array(TEXT),
            keys=TEXT,
            optional={"summed": mapping(array(TEXT))},
        ),
    ),
    "GET /v1/counts": Operation(
        "Read counts",
        ref("Counts"),
        required=_RANGE,
        optional={
            **_ADVERTISER,
            "campaign": NAME,
            "all": _ALL,
            "align": _ALIGN,
            "step": _STEP,
            "tz": _ZONE,
            "after": _AFTER,
            "format": choice("json", "csv"),
            "top": _TOP,
            "offset": said(_RANK, "With `top`: how many of the campaigns with the most events to pass over."),
            "view": _VIEW,
            "where": _WHERE,
            "search": said(NAME, "With `top`: rank only the campaigns whose names hold this text, in any case."),
        },
    ),
    "GET /v1/counts/stream": Operation(
        "Follow counts",
        said(TEXT, "Each message's data is a Counts with the windows that changed. Last-Event-ID acts as `after`."),
        optional={
            **_ADVERTISER,
            "campaign": NAME,
            "from": _MINUTE,
            "after": _AFTER,
            "all": _ALL,
            "delta": _DELTA,
            "view": _VIEW,
            "where": _WHERE,
            "top": _TOP,
            "advice": said(FLAG, "The comment `: avoid` then says when other gateways are better."),
        },
        media_type=EVENT_STREAM,
    ),
    "GET /v1/changes": Operation(
        "Follow every change to exact counts",
        said(TEXT, 'Lines that each hold a window and its `advertiser`, and last `{"cursor": …, "more": …}`.'),
        optional={
            "after": said(TEXT, "The cursor on the last line of an earlier answer. Give either this or `from`."),
            "from": _MINUTE,
            "step": choice("minute", "hour", "day"),
        },
        media_type=NDJSON,
    ),
    "GET /v1/log": Operation(
        "Read raw records",
        said(TEXT, 'Lines of `{"position": …, "event": {…}, "verdict": …}` in log order, with `rule` if invalid.'),
        required={"advertiser": NAME, "from": GIVEN_TIME, "to": GIVEN_TIME},
        media_type=NDJSON,
    ),
    "GET /v1/breakdown": Operation(
        "Count events by publisher or other fields",
        ref("Breakdown"),
        required={**_RANGE, "by": said(TEXT, "Different top-level fields of events, or `rule`, with commas between.")},
        optional={
            "advertiser": NAME,
            "campaign": NAME,
            "where": _WHERE,
            "align": _ALIGN,
            "step": _STEP,
            "tz": _ZONE,
            "distinct": said(choice("user"), "Adds `users`: how many different users the valid impressions have."),
            "top": said(COUNT | {"maximum": limits.BREAKDOWN_ROWS}, "How many rows to give. 100 by default."),
            "format": choice("json", "csv"),
            "progress": said(
                FLAG, "Answer with lines of JSON: each `progress`, and then the breakdown or a `problem`."
            ),
        },
    ),
    "GET /v1/advertisers": Operation(
        "List advertisers",
        record(advertisers=array(record(advertiser=TEXT, rates=FLAG))),
        optional={"rates": said(FLAG, "Only those that have rates.")},
    ),
    "POST /v1/audit": Operation("Recount a range and compare", ref("Audit"), body=ref("NewAudit")),
    "GET /v1/files": Operation("List the archive's files", ref("Files")),
    "POST /v1/epochs": Operation("Change the rules", ref("Ordered"), 202, ref("NewEpoch")),
    "GET /v1/epochs": Operation("List epochs", record(epochs=array(ref("Epoch")))),
    "GET /v1/epochs/{epoch}": Operation(
        "Show an epoch's progress",
        ref("Epoch"),
        optional={
            "lists": said(FLAG, "False leaves long lists out."),
            "at": said(TIME, "Gives the rules and definition of this minute, not those of new windows."),
            "advertiser": said(NAME, "Whose minute it is. Required with `at`."),
        },
    ),
    "GET /v1/epochs/{epoch}/preview": Operation("Show what a staged epoch would change", ref("Preview")),
    "GET /v1/epochs/{epoch}/exemptions": Operation(
        "List the records on which a custom rule was not called", record(exemptions=array(_EXEMPTION))
    ),
    "POST /v1/epochs/{epoch}/activate": Operation(
        "Activate an epoch", ref("Epoch"), body=ref("Activation"), needs_body=False
    ),
    "POST /v1/epochs/{epoch}/pause": Operation("Pause a replay", ref("Epoch")),
    "POST /v1/epochs/{epoch}/resume": Operation("Resume a replay", ref("Epoch")),
    "POST /v1/epochs/{epoch}/cancel": Operation("Cancel an epoch before its activation", ref("Epoch")),
    "POST /v1/epochs/{epoch}/accept": Operation("Bill the events that its rules could not judge", ref("Epoch")),
    "GET /v1/views": Operation(
        "List an advertiser's views, once for each stretch of minutes that defines one alike",
        record(views=array(record({"from": TIME, "to": nullable(TIME)}, name=TEXT, fields=array(TEXT)))),
        optional={"advertiser": NAME},
    ),
    "GET /v1/epoch-notes": Operation(
        "Read why counts changed", ref("Notes"), optional={"advertiser": TEXT, "campaign": NAME, "campaigns": FLAG}
    ),
    "GET /v1/advertisers/{advertiser}/rates": Operation("Read rates", ref("Rates")),
    "PUT /v1/advertisers/{advertiser}/rates": Operation("Set rates", ref("RatesSet"), body=ref("NewRates")),
    "PATCH /v1/advertisers/{advertiser}/rates": Operation(
        "Change some prices",
        record(notes=said(array(TEXT), "Where the changes begin and end.")),
        body=ref("RatesEdits"),
    ),
    "GET /v1/advertisers/{advertiser}/rates/history": Operation(
        "Read the history of rates",
        ref("RateHistory"),
        optional={"from": said(_MINUTE, "Leave out the rates that had ended by this minute.")},
    ),
    "GET /v1/spend": Operation(
        "Read what each campaign has cost today",
        ref("Spend"),
        optional={
            "advertiser": NAME,
            "after": said(TEXT, "The `cursor` of an earlier answer. Only the campaigns that changed are then listed."),
        },
    ),
    "GET /v1/spend/stream": Operation(
        "Follow which budgets are spent",
        said(TEXT, "The first message lists all `states` that are not open, and each later one their changes."),
        optional={"advertiser": NAME},
        media_type=EVENT_STREAM,
    ),
    "GET /v1/advertisers/{advertiser}/budgets": Operation("Read what is left of each budget", ref("BudgetReport")),
    "POST /v1/advertisers/{advertiser}/credits": Operation("Post a credit", ref("Credit"), body=ref("NewCredit")),
    "GET /v1/advertisers/{advertiser}/credits": Operation("List credits", ref("CreditList")),
    "POST /v1/invoices": Operation("Issue an invoice", ref("Invoice"), body=ref("NewInvoice")),
    "GET /v1/invoices": Operation("List invoices", ref("InvoiceList"), optional=_ADVERTISER),
    "GET /v1/invoices/{id}": Operation(
        "Read an invoice",
        ref("Invoice"),
        optional={
            "type_amounts": said(FLAG, "Each line with `prices` then has what each of those types costs."),
            "details": said(FLAG, "Lines then say when their prices held, and overdelivery names its budgets."),
        },
    ),
    "POST /v1/invoices/{id}/verify": Operation("Check an invoice against the raw log", ref("Verification")),
    "GET /v1/invoices/{id}/evidence": Operation(
        "Read a page of the records behind an invoice",
        said(TEXT, "An Arrow stream. Its schema's metadata has `next`, unless it is the period's last page."),
        optional={
            "period": said(NAME, "The id of an invoice that this one adjusts. By default, its own period is read."),
            "after": said(TEXT, "The `next` of the page before."),
        },
        media_type=ARROW_STREAM,
    ),
    "POST /v1/tokens": Operation("Issue a token", ref("Token"), 201, ref("NewToken")),
    "GET /v1/tokens": Operation("List the tokens that were issued", ref("Tokens")),
    "DELETE /v1/tokens/{id}": Operation(
        "Revoke a token, and all that came from it",
        ref("Revocation"),
        optional={"keep_issued": said(FLAG, "The tokens that came from it then stay valid.")},
    ),
    "POST /v1/secret/retire": Operation(
        "Retire the cluster's secret, in favour of the one that signed the caller's token",
        record(secret=TEXT, retired=nullable(TEXT), tokens=array(TEXT)),
        body=record({}, {"dry_run": FLAG}),
    ),
    "GET /v1/token": Operation("Describe the caller's token", ref("Claims")),
    "POST /v1/upgrade/finish": Operation("Finish an upgrade, once every node has the release", record(level=COUNT)),
    "GET /v1/status": Operation("Show the cluster's state", ref("Status"), optional={"nodes": choice("all")}),
    "POST /v1/spread": Operation(
        "Choose how many logs an advertiser's partition has", record(partition=COUNT), 202, body=ref("SpreadOrder")
    ),
    "POST /v1/census": Operation(
        "Check afresh that the cluster can lose a machine",
        record(obstacles=array(TEXT)),
        body=record(
            optional={"waited_ms": said(COUNT, "Since you first asked. Files read since then are not read again.")}
        ),
    ),
    "POST /v1/drain-check": Operation(
        "Ask why draining nodes could not finish", record(obstacles=array(TEXT)), body=record(nodes=array(TEXT))
    ),
    "POST /v1/nodes/{name}/drain": Operation("Move everything off a node", _DRAINING, 202),
    "POST /v1/nodes/{name}/undrain": Operation("Use a drained node again", _DRAINING, 202),
    "DELETE /v1/nodes/{name}": Operation("Forget a drained or dead node", record(node=TEXT, removed=FLAG)),
    "POST /v1/partitions/{partition}/trust-disks": Operation(
        "Restart a partition from what is left, which may lose events", record(partition=COUNT, term=COUNT), 202
    ),
    "GET /v1/types": Operation(
        "List the types of event that the cluster takes",
        record(types=array(TEXT), optional={"unconfirmed": said(FLAG, "After a restore: more may come.")}),
    ),
    "GET /v1/measured-fields": Operation(
        "List the fields that sums and views read",
        record(sums=array(record(field=TEXT, types=array(TEXT))), views=array(TEXT)),
    ),
    "GET /v1/settings": Operation(
        "Read lateness and retention, and who changed them",
        record(
            lateness=TEXT,
            retention=TEXT,
            counts_retention=TEXT,
            types=array(TEXT),
            version=COUNT,
            changes=array(record(at=TIME, by=nullable(AUTHOR), before=mapping(TEXT), after=mapping(TEXT))),
        ),
    ),
    "POST /v1/settings": Operation(
        "Change lateness or retention, or add types of event; a cut of retention deletes history",
        record(
            before=mapping(TEXT),
            after=mapping(TEXT),
            floor=said(TIME, "Counts are kept from here on."),
            raw_floor=said(TIME, "Raw records are kept from here on."),
            loss=nullable(record(files=COUNT, bytes=COUNT, events=COUNT, unbilled=array(TEXT))),
            held_back=array(COUNT),
            types=array(TEXT),
            unreached=said(array(TEXT), "The gateways that have yet to hear of added types."),
            version=nullable(COUNT),
            by=nullable(AUTHOR),
        ),
        body=record(
            {},
            {
                "lateness": TEXT,
                "retention": TEXT,
                "counts_retention": TEXT,
                "dry_run": FLAG,
                "cut": FLAG,
                "accept_loss": FLAG,
                "add_types": array(TEXT),
            },
        ),
    ),
    "POST /v1/lost-files/accept": Operation(
        "Give up a file of which no copy is left",
        record({"from": TIME, "to": TIME}, file=TEXT, counts_kept=FLAG),
        body=record(file=TEXT),
    ),
    "GET /v1/backup": Operation("Begin or end a backup", record(cluster=TEXT, time=COUNT, positions=array(COUNT))),
    "GET /v1/backup/partitions/{partition}": Operation(
        "Read a partition's timeline, once it has archived a position",
        TEXT,
        required={"through": COUNT},
        media_type=_BINARY,
    ),
    "GET /v1/backup/file": Operation("Read a piece of a file", TEXT, required=_PIECE, media_type=_BINARY),
    "POST /v1/restore": Operation(
        "Close a new cluster for a restore",
        record(
            done=FLAG,
            cluster=TEXT,
            ended_tokens=FLAG,
            revocations_read=array(TEXT),
            revocations_unread=array(TEXT),
            revocations_recorded=FLAG,
            notes=array(TEXT),
            unconfirmed=FLAG,
            retired_secrets=array(TEXT),
            types=array(TEXT),
        ),
        body=record(backup=TEXT, settings=mapping(COUNT), optional={"keep_tokens": FLAG, "end_tokens": FLAG}),
    ),
    "PUT /v1/restore/file": Operation("Upload a piece of a file, as the body", record(received=COUNT), required=_PIECE),
    "POST /v1/restore/timeline": Operation("Restore one partition", record(restored=FLAG), required={"file": TEXT}),
    "POST /v1/restore/finish": Operation(
        "End a restore, and open the cluster",
        record(done=FLAG, notes=array(TEXT), unconfirmed=FLAG),
        body=record(backup=TEXT, orders=TEXT, optional={"more": FLAG, "add_types": array(TEXT)}),
    ),
    "POST /v1/confirm": Operation(
        "Confirm a restore, and release all held invoices",
        record(
            restore=FLAG,
            released=array(record(partition=COUNT, key=TEXT, cause=TEXT)),
            optional=dict.fromkeys(("withdrawn", "lost"), array(_LOST_INVOICE))
            | dict.fromkeys(("incomplete", "completed"), array(record({"from": TIME, "to": TIME}))),
        ),
        body=record(optional={"withdrawn": array(TEXT), "complete": FLAG}),
        needs_body=False,
    ),
    "GET /healthz": Operation("Ask whether this node holds all that it should", record(ready=FLAG)),
    "GET /livez": Operation("Ask whether this node's loop runs", record(live=FLAG)),
    "GET /readyz": Operation("Ask whether this gateway is a good place to send requests", record(ready=FLAG)),
    "GET /metrics": Operation("Read this node's Prometheus metrics", TEXT, media_type="text/plain"),
    "GET /openapi.json": Operation("Read this description", record(openapi=TEXT)),
    "GET /v1/refusals": Operation("Show what each gateway has refused and rejected", ref("Refusals")),
    "GET /": Operation("Open the dashboard", TEXT, media_type="text/html"),
    "GET /admin": Operation("Open the page for admins", TEXT, media_type="text/html"),
    "GET /static/{folder}/{name}": Operation("Read a file of those pages", {}, media_type="*/*"),
}
QUERY_NAMES = {name: {*operation.required, *operation.optional} for name, operation in OPERATIONS.items()}
"""Any other query parameter is refused."""


def describe(endpoints: Iterable[Endpoint]) -> Schema:
    paths: dict[str, Schema] = {}
    for endpoint in endpoints:
        operation = OPERATIONS.get(f"{endpoint.method} {endpoint.path}", Operation("", {}))
        paths.setdefault(endpoint.path, {})[endpoint.method.lower()] = _operation(endpoint, operation)
    paths["/v1/counts"]["get"]["responses"]["200"]["content"]["text/csv"] = {"schema": TEXT}
    paths["/v1/counts"]["get"]["responses"]["304"] = {
        "description": "The windows of a poll still match `If-None-Match`."
    }
    paths["/v1/breakdown"]["get"]["responses"]["200"]["content"] |= {
        "text/csv": {"schema": TEXT},
        NDJSON: {"schema": TEXT},
    }
    _add_ingest_details(paths["/v1/events"]["post"])
    about = "Live and exact counts of ad impressions and clicks. Any gateway answers any request."
    return {
        "openapi": "3.1.0",
        "info": {"title": "Kestrel", "version": "1", "description": about},
        "paths": paths,
        "components": {"schemas": SCHEMAS, "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}}},
    }


def _operation(endpoint: Endpoint, operation: Operation) -> Schema:
    in_path = {name: _PATH.get(name, NAME | {"maxLength": 4096}) for name in re.findall("{(.*?)}", endpoint.path)}
    groups = ("path", True, in_path), ("query", True, operation.required), ("query", False, operation.optional)
    described: Schema = {
        "operationId": re.sub(r"\W+", "_", operation.summary.lower().partition(",")[0]),
        "summary": operation.summary,
        "description": _WHO[endpoint.access],
        "security": [] if endpoint.access == Access.PUBLIC else [{"token": []}],
        "parameters": [
            {"name": name, "in": place, "required": required, "schema": schema}
            for place, required, schemas in groups
            for name, schema in schemas.items()
        ],
        "responses": {
            str(operation.status): _response("Done.", {operation.media_type: operation.answer}),
            "4XX": _response("Nothing was written. `detail` names the cause.", {PROBLEM: ref("Error")}),
            "503": _response("It can't be answered just now. `detail` says what to do.", {PROBLEM: ref("Error")}),
        },
    }
    if operation.body:
        described["requestBody"] = {"required": operation.needs_body, "content": {JSON: {"schema": operation.body}}}
    return described


def _add_ingest_details(described: Schema) -> None:
    described["description"] += " The body may be one Event, and may be compressed. Sending it again is always safe."
    described["requestBody"]["content"][NDJSON] = {"schema": said(TEXT, "One Event on each line.")}
    meanings = {
        "200": "All are saved.",
        "202": "Some are pending.",
        "422": "Some are rejected, or the body has too many events.",
        "429": "Some or all are refused. Send them again after Retry-After.",
        "503": "Some are unconfirmed. Send them again after Retry-After.",
    }
    for status, meaning in meanings.items():
        as_a_whole = {PROBLEM: ref("Error")} if status in ("422", "429") else {}
        described["responses"][status] = _response(meaning, {JSON: ref("Outcomes"), **as_a_whole})


def _response(description: str, schemas: dict[str, Schema]) -> Schema:
    return {"description": description, "content": {media: {"schema": schema} for media, schema in schemas.items()}}
