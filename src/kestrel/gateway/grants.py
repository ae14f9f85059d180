"""What the tokens of each job may call. See `Api.grants`."""

from kestrel.http.tokens import Kind

_COUNTS = ("GET /v1/counts", "GET /v1/views", "GET /v1/advertisers", "GET /v1/epoch-notes", "POST /v1/audit")
_READS = ("GET /v1/counts", "GET /v1/views", "GET /v1/epoch-notes")
_FRAUD = ("GET /v1/log", "GET /v1/breakdown", "GET /v1/epochs", "POST /v1/epochs")
_RATES = ("PUT /v1/advertisers/{advertiser}/rates", "PATCH /v1/advertisers/{advertiser}/rates")
_CREDITS = "POST /v1/advertisers/{advertiser}/credits"
GRANTS = {
    Kind.ANALYST: (*_COUNTS, *_FRAUD, "GET /v1/changes", "GET /v1/spend", "GET /v1/status"),
    Kind.FINANCE: (*_COUNTS, *_RATES, "GET /v1/invoices", "POST /v1/invoices", _CREDITS, "GET /v1/spend"),
    Kind.READER: (*_READS, "GET /v1/advertisers ", "GET /v1/breakdown", "GET /v1/changes", "GET /v1/spend"),
    Kind.PACING: ("GET /v1/spend",),
}
