"""Checks the variables that the S3 client reads. It takes any value, and panics at its first request on some."""

import contextlib
import re
from collections.abc import Mapping
from urllib.parse import urlsplit

from kestrel.errors import Invalid

ENDPOINTS = ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")
_URLS = (*ENDPOINTS, "AWS_ENDPOINT_URL_STS", "AWS_METADATA_ENDPOINT", "AWS_CONTAINER_CREDENTIALS_FULL_URI")
_KEYS = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
_REGIONS = ("AWS_REGION", "AWS_DEFAULT_REGION")
_TEXTS = (
    "AWS_SESSION_TOKEN",
    "AWS_TOKEN",
    "AWS_ROLE_ARN",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
    "AWS_SSE_KMS_KEY_ID",
    "AWS_EC2_METADATA_DISABLED",
    "AWS_REQUEST_CHECKSUM_CALCULATION",
)
CHECKED = (*_URLS, *_KEYS, *_REGIONS, *_TEXTS)
_URL = re.compile(r"https?://([^/\s]+@)?([\w.-]+|\[[0-9a-f:.]+\])(:\d+)?(/[\w.~%/:@=+,-]*)?", re.ASCII | re.IGNORECASE)


def check_variables(variables: Mapping[str, str]) -> None:
    """Raises `Invalid` with the name of a wrong one, but never with its value, which may be a secret."""
    for name in CHECKED:
        if name in variables and (slip := _slip_in(name, variables[name])):
            raise Invalid(f"the variable {name} {slip}")
    if sum(name in variables for name in _KEYS) == 1:
        raise Invalid(f"only one of the variables {' and '.join(_KEYS)} is set; set both, or neither")


def _slip_in(name: str, value: str) -> str:
    if value != value.strip() or not value.isprintable():
        return "has a line end or another invisible character in it, or spaces around it"
    if not value and name in _URLS + _KEYS:
        # Taking it for unset would send users' records to Amazon, or use the machine's own role.
        return "is empty; give it a value, or unset it"
    if name in _URLS and not _is_url(value if name in ENDPOINTS else value.partition("?")[0]):
        return "must be a URL like https://objects.example.com or http://10.0.0.1:9000, without quotes"
    if name in _REGIONS and not re.fullmatch(r"[\w.-]*", value, re.ASCII):
        return "must be a name like eu-west-1, without quotes"
    return ""


def _is_url(text: str) -> bool:
    with contextlib.suppress(ValueError):
        return bool(_URL.fullmatch(text)) and urlsplit(text).port != 0
    return False
