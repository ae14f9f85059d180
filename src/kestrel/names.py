"""The names of advertisers and campaigns: cleaning those that people write, and finding their partition."""

import unicodedata

from xxhash import xxh3_64_intdigest


def clean_name(name: str) -> str:
    """Names that look the same must not differ because of the editor that saved them."""
    return unicodedata.normalize("NFC", name.strip()).replace("\xa0", " ").rstrip("\0 ")


def partition_of(advertiser: str, partitions: int) -> int:
    """The same as `counting/native/body.c` gives the advertiser's events."""
    return xxh3_64_intdigest(advertiser.encode("utf-8", "surrogatepass")) % partitions
