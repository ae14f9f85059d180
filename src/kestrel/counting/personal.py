"""Which names of fields stand for single people or events. Advertisers read views and sums, so neither may use one."""

import re
import unicodedata

_WHOSE = (
    "x|c|cs|http|cf|req|request|client|remote|end|user|visitor|device|browser|buyer|publisher|app|source|src|real|true"
    "|connecting|hashed"
)
_PERSON = (
    "ip|ua|useragent|user|username|visitor|uid|cookie|email|deviceid|ifa|idfa|idfv|gaid|aaid|maid"
    "|advertisingid|sessionid|macaddress|phonenumber|remoteaddr|forwardedfor|xff"
)
_FORM = "id|addr|address|v?[46]|str|string|raw|hash|hashed|md5|sha1|sha256"
_NAME = re.compile(f"({_WHOSE})*({_PERSON})({_FORM})*|(event)?(id|time|timestamp)")


def is_personal(field: str) -> bool:
    """Case and punctuation don't matter: `IP`, `userAgent` and `client-ip` are, and `zip` and `user_type` are not."""
    letters = filter(str.isalnum, unicodedata.normalize("NFKC", field).casefold())
    return bool(_NAME.fullmatch("".join(letters)))
