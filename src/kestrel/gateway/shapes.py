"""JSON Schemas of the API's bodies. Those that a Struct reads or writes are derived from it."""

from typing import Any, get_args

import msgspec

from kestrel import limits
from kestrel.billing.books import Cause
from kestrel.billing.credits import NewCredit
from kestrel.billing.edits import RatesEdits
from kestrel.billing.money import NewRates, Rates
from kestrel.billing.usage import TypeUsage
from kestrel.breakdown.messages import FIELDS
from kestrel.control.spread_api import SpreadOrder
from kestrel.control.status import Status
from kestrel.epochs.ordering import Activation, NewEpoch
from kestrel.http.tokens import Kind
from kestrel.serving.render import Tally

Schema = dict[str, Any]


def ref(name: str) -> Schema:
    return {"$ref": f"#/components/schemas/{name}"}


def record(
    required: dict[str, Schema] | None = None, optional: dict[str, Schema] | None = None, **more: Schema
) -> Schema:
    """An object. Keyword arguments are further required fields."""
    required = {**(required or {}), **more}
    return {"type": "object", "required": list(required), "properties": required | (optional or {})}


def array(items: Schema) -> Schema:
    return {"type": "array", "items": items}


def mapping(values: Schema) -> Schema:
    return {"type": "object", "additionalProperties": values}


def choice(*values: str) -> Schema:
    return {"type": "string", "enum": list(values)}


def nullable(schema: Schema) -> Schema:
    return {"anyOf": [schema, {"type": "null"}]}


def said(schema: Schema, description: str) -> Schema:
    return {**schema, "description": description}


TEXT: Schema = {"type": "string"}
INTEGER: Schema = {"type": "integer"}
FLAG: Schema = {"type": "boolean"}
COUNT: Schema = {"type": "integer", "minimum": 0}
TIME: Schema = {"type": "string", "format": "date-time"}
NAME: Schema = {"type": "string", "minLength": 1, "maxLength": limits.NAME_BYTES}
GIVEN_TIME = said({"anyOf": [TIME, COUNT]}, "RFC 3339 with an offset, or epoch milliseconds.")
_GIVEN_NAME = said({"anyOf": [NAME, INTEGER]}, f"1 to {limits.NAME_BYTES} bytes. An integer is read as its digits.")
AUTHOR = record(id=TEXT, name=TEXT)
_MONEY: Schema = {"type": "string", "pattern": r"^-?\d+(\.\d+)?$"}
_RANGE = {"from": TIME, "to": TIME}
_TYPES = {"types": mapping(ref("TypeUsage"))}
_EVENTS = record(optional=_TYPES, impressions=COUNT, clicks=COUNT)
_RESTATED = dict.fromkeys(("before", "after"), _EVENTS)
_PRICES = {"prices": mapping(ref("TypePrice"))}
_TYPE_AMOUNTS = {"type_amounts": said(mapping(_MONEY), "Unrounded, and part of `amount`. Only if they were asked for.")}
_DATES = {"dates": said(array(record(_RANGE)), "With `details`: when it held, unless in the whole period.")}
_BUDGET = record(optional=_DATES, kind={"enum": ["day", "total"]}, limit=_MONEY)
_BUDGETS_IN_FORCE = {"budgets": said(array(_BUDGET), "With `details`: those that it was under.")}
_LINE = {"campaign": TEXT, "impressions": INTEGER, "clicks": INTEGER, "amount": _MONEY}
_PRICED_LINE = record(
    _LINE,
    _TYPE_AMOUNTS
    | {
        **_TYPES,
        **_PRICES,
        **_DATES,
        "cpm": _MONEY,
        "cpc": _MONEY,
        "unpriced": said(FLAG, "Traffic from before the first rates."),
    },
)
_BY = {"by": said(AUTHOR, "The token that did it. For admins only.")}
_DRY_RUN = {"dry_run": said(FLAG, "The invoice is only shown, and not issued.")}
_ISSUING = _DRY_RUN | {"accept_missing": said(FLAG, "Bill although events that `of_sum` prices have no value.")}
_HEADING = {"id": TEXT, **_RANGE, "issued_at": TIME, "currency": TEXT, "total": _MONEY}
_USERS = {"users": said(COUNT, "With `distinct=user`: the different users among the valid impressions.")}
_GROUPS = {
    "rows": said(
        array({"allOf": [ref("Tally"), record({}, dict.fromkeys(FIELDS, nullable(TEXT)) | _USERS)]}),
        "Most events first. Each has the fields of `by`.",
    ),
    "other": said(ref("Tally"), "The sum of the rows that are not listed."),
}
_POSITION = {"anyOf": [COUNT, TEXT]}
_CLAIMS = {"id": TEXT, "kind": choice(*Kind), "advertiser": nullable(TEXT), "expires": nullable(TEXT)}
_CLIENTS = {"advertisers": said(array(NAME), "Those of an agency's token, 1,000 at most.")}
_CUT_SHORT = said(FLAG, "It expires with the token that issued it, sooner than was asked for.")
_LISTED_TOKEN = record(
    _CLAIMS | dict.fromkeys(("name", "issued", "issued_by", "secret", "state"), TEXT), _CLIENTS, cut_short=_CUT_SHORT
)
_CAUSES = {"causes": array(choice(*get_args(Cause)))}
_BILLED = {"billed": said(_MONEY, "After budgets.")}
_BUDGETS = {"budgets": nullable(ref("Budgets"))}
_STATE = choice("open", "spent", "unknown")
_LEFT = record(
    optional={"spent_at": said(TIME, "The minute in which it ran out, unless that has expired.")},
    limit=_MONEY,
    left=_MONEY,
)
_STANDING = {**_BILLED, "state": _STATE, "budgets": record(optional={"day": _LEFT, "total": _LEFT})}
_CREDIT = {"id": TEXT, "amount": _MONEY, "notice": TEXT}
_POSTED = _CREDIT | {"currency": TEXT, "posted_at": TIME}
_COMPARED = {"anyOf": [_PRICED_LINE, record(overdelivery=_MONEY)]}
_DERIVED = [Rates, NewRates, NewCredit, RatesEdits, Status, SpreadOrder, NewEpoch, Activation, Tally, TypeUsage]

SCHEMAS: dict[str, Schema] = {
    **msgspec.json.schema_components(_DERIVED, ref_template="#/components/schemas/{name}")[1],
    "Error": said(record(type=TEXT, title=TEXT, status=INTEGER, detail=TEXT), "An RFC 9457 problem."),
    "Event": said(
        record(
            optional={
                field: {"type": ["string", "integer", "null"]}
                for field in ("user", "ip", "user_agent", "publisher", "server")
            },
            id=_GIVEN_NAME,
            type=said(TEXT | {"examples": ["impression", "click"]}, "One of those that `GET /v1/types` lists."),
            advertiser=_GIVEN_NAME,
            campaign=_GIVEN_NAME,
            time=GIVEN_TIME,
        ),
        "Any other field is kept in the raw log.",
    ),
    "Outcomes": record(
        saved=said(COUNT, "How many are counted, or duplicate a record that is."),
        pending=said(array(COUNT), "Indexes of events that are durable but late. The receipt says when they count."),
        refused=said(array(COUNT), "Not written by this request. Send them again."),
        unconfirmed=said(array(COUNT), "Perhaps written. Send them again."),
        rejected=said(
            array(record(optional={"temporary": FLAG}, index=COUNT, reason=TEXT)),
            "Invalid, and not written. A `temporary` one may be accepted later.",
        ),
        receipt=nullable(TEXT),
        mark=said(nullable(TEXT), "For `POST /v1/marks`. Null if no event is saved or pending."),
    ),
    "Window": record(
        optional={
            "cause": said(choice("close", "amendment", "epoch"), "Why an exact minute last changed."),
            "through": said(COUNT, "An exact minute equals a recount of the log up to this position."),
            "incomplete": said(FLAG, "A restore or an accepted loss of records may have left its counts too low."),
            "epochs": said(array(COUNT), "All the epochs of a roll-up's minutes."),
            "versions": said(array(COUNT), "With `all`: each partition's version. The same list has the same counts."),
            "other": said(ref("Tally"), "With `top` or `view`: the sum of all that is not listed."),
            "campaigns": said(mapping(ref("Tally")), "Without `view` or `all`."),
            "advertisers": said(mapping(ref("Tally")), "With `all`."),
            "rows": said(array({"allOf": [ref("Tally"), record(key=array(nullable(TEXT)))]}), "With `view`."),
            "overflow": said(FLAG, "A minute had too many keys in the view, so all its events are in `other`."),
        },
        start=TIME,
        end=TIME,
        kind=choice("provisional", "exact"),
        closed=FLAG,
        version=said(_POSITION, "A log position, or with `all` a sum of them as decimal text. It never falls."),
        epoch=COUNT,
    ),
    "Counts": record(
        optional={
            "known": said(FLAG, "False if the advertiser has neither rates nor counts. Otherwise it is absent."),
            "advertiser": said(TEXT, "Without `all`."),
            "all": FLAG,
            "fields": said(array(TEXT), "With `view`: the fields of its keys."),
            "ranked": said(COUNT, "With `top`: how many campaigns have events in the range and match `search`."),
            "replayed_through": said(
                COUNT, "Every replay up to this epoch has switched for this advertiser, or was cancelled."
            ),
        },
        as_of=said(TIME, "Every event saved before this is included."),
        stale=FLAG,
        age_ms=said(nullable(INTEGER), "At most how old `as_of` is, if that is known."),
        cursor=said(_POSITION, "Pass it as `after`. With `all` it is text."),
        exact_until=TIME,
        floor=said(TIME, "Counts before this have expired."),
        raw_floor=said(TIME, "Raw records before this have expired, so replays, audits and breakdowns begin here."),
        windows=array(ref("Window")),
    ),
    "Breakdown": record(
        optional={
            **_GROUPS,
            **_USERS,
            "windows": said(array(record(_GROUPS, _USERS, start=TIME, end=TIME)), "With `step`, in place of `rows`."),
        },
        kind=choice("provisional", "exact"),
        as_of=said(TIME, "Every event saved before this is included."),
        epochs=array(COUNT),
    ),
    "Epoch": record(
        optional={
            "based_on": said(nullable(COUNT), "The epoch that was in force when it was ordered."),
            "rules_until": said(nullable(TIME), "With `at`: the first later minute that it gives other rules."),
            "edits_history": said(FLAG, "Each replayed minute keeps its own rules, but for the order's change."),
            "past_changes": said(
                nullable(
                    array(
                        record(
                            rule=TEXT, change=choice("added", "removed", "replaced"), values=array(TEXT), total=COUNT
                        )
                    )
                ),
                "Until a replay is activated: what else it changes where minutes had other rules than `based_on`.",
            ),
            **dict.fromkeys(("by", "activated_by"), said(nullable(AUTHOR), "For admins only.")),
        },
        epoch=COUNT,
        state=choice("replaying", "paused", "staged", "active", "cancelled", "failed"),
        note=said(TEXT, "Empty except for admins."),
        notice=TEXT,
        undo=nullable(COUNT),
        rules=said(nullable(ref("Rules")), "Null if long lists are left out."),
        custom_json=said(mapping(TEXT), "The custom rules' parameters as text, since JavaScript rounds long numbers."),
        list_sizes=mapping(COUNT),
        definition=COUNT,
        sums=mapping(TEXT),
        sum_places=said(mapping(COUNT), "To how many places each sum rounds a value."),
        views=mapping(array(TEXT)),
        replay_from=nullable(TIME),
        **{"from": said(nullable(TIME), "The first minute that it governs.")},
        until=said(nullable(TIME), "Where a newer epoch begins."),
        activated=FLAG,
        history_only=FLAG,
        events_done=COUNT,
        events_total=COUNT,
        waiting=nullable(TEXT),
        switch_after=nullable(TIME),
    ),
    "Preview": record(
        total=record(
            optional=_TYPES | {"billed": mapping(_MONEY)}, impressions=INTEGER, clicks=INTEGER, money=mapping(_MONEY)
        ),
        rules=array(record(rule=TEXT, history=nullable(_EVENTS), current=_EVENTS, in_force=_EVENTS)),
        current=record({"from": TIME}, _TYPES, impressions=COUNT, clicks=COUNT),
        advertisers_affected=COUNT,
        advertisers=array(
            record(
                optional=_TYPES | _BILLED,
                advertiser=TEXT,
                impressions=INTEGER,
                clicks=INTEGER,
                currency=nullable(TEXT),
                amount=nullable(_MONEY),
            )
        ),
    ),
    "Ordered": record(
        {"epoch": COUNT},
        {
            "not_removed": said(
                record(total=COUNT, values=array(record(rule=TEXT, value=TEXT, reason=choice("unlisted", "covered")))),
                "Values of `remove` that were not listed, or that another listed value still blocks.",
            )
        },
    ),
    "Notes": record(
        {"notes": mapping(TEXT)},
        {
            "replayed_from": mapping(_RANGE["from"]),
            "replays": mapping(
                record(
                    _RANGE | _RESTATED,
                    {
                        "campaign": record({"changed": nullable(FLAG)}, _RESTATED),
                        "campaigns": record(
                            changed=array(TEXT), complete=FLAG, minutes=mapping(array(record(_RANGE))), rough=FLAG
                        ),
                    },
                )
            ),
        },
    ),
    "RatesSet": record(
        optional={**_PRICES, **_BUDGETS, "from": TIME, "until": said(TIME, "Where a later change ends them.")},
        **dict.fromkeys(("currency", "tz", "cpm", "cpc"), TEXT),
        campaigns=mapping(ref("CampaignRates")),
    ),
    "RateHistory": record(
        advertiser=TEXT,
        next_minute=said(TIME, "Where rates without a date would begin."),
        version=said(COUNT, "For the header If-Version."),
        history=array(
            record(dict.fromkeys(("from", "to", "set_at"), nullable(TIME)), _BY, minor_unit=COUNT, rates=ref("Rates"))
        ),
    ),
    "Spend": record(
        as_of=said(nullable(TIME), "The oldest of any advertiser that could be read, listed or not."),
        stale=FLAG,
        cursor=said(TEXT, "Pass it as `after`."),
        unknown=said(array(TEXT), "The advertisers that can't be read now."),
        unavailable_partitions=array(COUNT),
        advertisers=array(
            record(
                dict.fromkeys(("advertiser", "day", "tz", "currency"), TEXT),
                _STANDING,
                as_of=TIME,
                stale=FLAG,
                campaigns=mapping(
                    record(
                        optional={"other_currencies": mapping(_MONEY), "missing": COUNT, **_TYPES, **_STANDING},
                        impressions=COUNT,
                        clicks=COUNT,
                        amount=_MONEY,
                    )
                ),
            )
        ),
    ),
    "BudgetReport": record(
        dict.fromkeys(("advertiser", "currency", "tz"), TEXT), budgets=array(record(_STANDING, campaign=nullable(TEXT)))
    ),
    "Credit": record(_POSTED, _BY),
    "CreditList": record(advertiser=TEXT, credits=array(record(_POSTED, _BY, invoice=nullable(TEXT)))),
    "NewInvoice": {
        "anyOf": [
            record({"from": GIVEN_TIME, "to": GIVEN_TIME}, _ISSUING, advertiser=_GIVEN_NAME),
            record(optional=_ISSUING, advertiser=_GIVEN_NAME, month={"type": "string", "pattern": r"^\d{4}-\d\d$"}),
        ]
    },
    "InvoiceList": record(advertiser=TEXT, invoices=array(record(_HEADING))),
    "Invoice": record(
        _HEADING,
        {
            **_DRY_RUN,
            **_BY,
            "overdelivery": array(
                record(
                    optional={"invoice": TEXT, **_RANGE, **_CAUSES, **_BUDGETS_IN_FORCE},
                    campaign=nullable(TEXT),
                    amount=_MONEY,
                )
            ),
            "credits": said(array(record(_CREDIT)), "They are subtracted from the total."),
            "other_currencies": array(record(id=TEXT, currency=TEXT, total=_MONEY)),
            "incomplete": said(array(record(_RANGE)), "Where a restore or a loss may have left its counts too low."),
            "recountable": said(FLAG, "False if raw records of its period had expired when it was issued."),
        },
        advertiser=TEXT,
        tz=TEXT,
        lines=array(_PRICED_LINE),
        adjustments=array(
            record(
                _LINE | _RANGE,
                {**_TYPES, **_CAUSES, "lines": array(_PRICED_LINE)},
                invoice=TEXT,
            )
        ),
        rates=ref("Rates"),
        basis=array(record(_RANGE, epoch=COUNT, position=COUNT)),
    ),
    "Verification": record(
        id=TEXT,
        ok=FLAG,
        differences=array(record(invoice=TEXT, campaign=nullable(TEXT), billed=_COMPARED, recounted=_COMPARED)),
        expired=array(TEXT),
    ),
    "NewAudit": record({"from": GIVEN_TIME, "to": GIVEN_TIME}, {"advertiser": nullable(_GIVEN_NAME)}),
    "Audit": record(
        _RANGE,
        ok=FLAG,
        advertiser=nullable(TEXT),
        exact_until=TIME,
        rows=COUNT,
        events=COUNT,
        sampled=COUNT,
        skipped=array(record(_RANGE, file=TEXT)),
        different=COUNT,
        differences=array(
            record(
                optional={"view": TEXT, "key": nullable(array(nullable(TEXT)))},
                advertiser=TEXT,
                campaign=nullable(TEXT),
                start=TIME,
                epoch=COUNT,
                served=ref("Tally"),
                recounted=ref("Tally"),
            )
        ),
    ),
    "Files": record(files=array(record(_RANGE, name=TEXT, bytes=COUNT, records=COUNT, holders=array(TEXT)))),
    "Refusals": record(
        gateways=COUNT,
        unanswered=array(TEXT),
        token_names=said(mapping(TEXT), "By id, for the samples' tokens that have a name."),
        answers=array(
            record(
                dict.fromkeys(("refused", "shed", "rejected", "failed"), mapping(COUNT)),
                node=TEXT,
                unconfirmed=COUNT,
                lately=record(events=COUNT, rejected=COUNT, failed_requests=COUNT),
                samples=array(
                    record(
                        dict.fromkeys(("cause", "reason", "address", "forwarded_for", "token", "text"), TEXT),
                        time=TIME,
                        rejected=nullable(COUNT),
                    )
                ),
            )
        ),
    ),
    "NewToken": record(
        optional={"advertiser": nullable(NAME), "name": TEXT, "expires_in": nullable(TEXT), **_CLIENTS},
        kind=choice(*Kind),
    ),
    "Claims": record(_CLAIMS, _CLIENTS),
    "Token": record(_CLAIMS, optional={"cut_short": _CUT_SHORT, **_CLIENTS}, token=TEXT),
    "Tokens": record(tokens=array(_LISTED_TOKEN)),
    "Revocation": record(
        id=TEXT, revoked=FLAG, issued=said(array(_LISTED_TOKEN), "Those that ended with it, or that were kept.")
    ),
}
