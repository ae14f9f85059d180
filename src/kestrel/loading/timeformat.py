"""Reads a column of times as epoch milliseconds. It guesses nothing: not a unit, a zone, or which number is the day."""

import re
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from functools import lru_cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.errors import Invalid
from kestrel.loading.rows import Faults, Integers, Mask, mask_of, shown
from kestrel.serving.calendar import zone_named
from kestrel.times import format_duration

NANOSECONDS_IN = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
QUARTER_HOUR_MS = 900_000
_ENGLISH = "january february march april may june july august september october november december"
_MONTHS = {name[:end]: number for number, name in enumerate(_ENGLISH.split(), 1) for end in (3, 9)} | {"sept": 9}
_OFFSETS = range(-12 * 60, 14 * 60 + 1)
"""In minutes. No place has any other."""

_ZONE = r"(?P<z>[Zz]|UTC|GMT|(?:UTC|GMT)?[-+]\d\d(?::?[0-5]\d)?)"
_NAMED_MONTH = r"(?P<b>[A-Za-z]{3,9})\.?"
_DIRECTIVES = {
    "Y": r"(?P<Y>\d{4})",
    "y": r"(?P<y>\d\d)",
    "b": _NAMED_MONTH,
    "B": _NAMED_MONTH,
    "a": "[A-Za-z]+",
    "A": "[A-Za-z]+",
    "f": r"(?P<f>\d{1,9})",
    "p": r"(?P<p>[AaPp][Mm])",
    "z": _ZONE,
    "%": "%",
}
_CLOCK = (
    r"(?:[Tt ,:]+(?P<H>\d\d?):(?P<M>\d\d)(?::(?P<S>\d\d)(?:[.,](?P<f>\d+))?)?\s*(?P<p>[AaPp][Mm])?\s*" + _ZONE + "?)?"
)
_RANGE = r"[Tt ,](?P<start>\d\d?)(?P<minutes>:\d\d)? ?-(?P<end>\d\d)(?::?\d\d)?$"
"""As in 09:00-10:00, which is an hour's start and end, or a time and its offset. 14-10 may also be 14:10."""
_NO_PLACES_OFFSET = r"(?:-1[3-9]|\+1[5-9]|[-+]2\d)(?::?\d\d)?$"
_WEEKDAY = r"(?:[A-Za-z]+,? )?"
_UNAMBIGUOUS = (
    r"^(?P<Y>\d{4})[-/.](?P<m>\d\d?)[-/.](?P<d>\d\d?)" + _CLOCK + "$",
    "^" + _WEEKDAY + r"(?P<d>\d\d?)[-/ ]" + _NAMED_MONTH + r"[-/ ](?P<Y>\d{4})" + _CLOCK + "$",
    "^" + _WEEKDAY + _NAMED_MONTH + r" (?P<d>\d\d?),? (?P<Y>\d{4})" + _CLOCK + "$",
    r"^(?P<Y>\d{4})-(?P<m>\d\d)-(?P<d>\d\d)[T ](?P<H>\d\d)" + _ZONE + "?$",  # As `_all_iso` takes it.
)


def _zone_or_offset(name: str) -> tzinfo:
    """An IANA name, or a fixed offset such as +08:00."""
    if re.fullmatch(r"[-+][01]\d(:?[0-5]\d)?", name):
        return timezone(timedelta(minutes=_offset_minutes(name)))
    return UTC if name.upper() in ("UTC", "Z") else zone_named(name)


class TimeFormat:
    """`pattern` is a unit, a strptime pattern, or None for epoch milliseconds and dates that read only one way."""

    def __init__(self, pattern: str | None = None, zone: str | None = None, shift_ms: int = 0) -> None:
        self.is_default = pattern is None and zone is None and not shift_ms
        self.moves_times = zone is not None or bool(shift_ms)
        self.order = "/".join(found) if len(found := re.findall("%[dm]", pattern or "")) == 2 else ""
        """Of the day and month, if the pattern has both as numbers."""
        self._pattern = pattern
        self._zone = None if zone is None else _zone_or_offset(zone)
        self._shift_ms = shift_ms
        self._regexes: tuple[str, ...] = _UNAMBIGUOUS
        if pattern is not None and pattern not in NANOSECONDS_IN:
            self._regexes = () if pattern == "excel" else (_regex_for(pattern),)

    def as_written(self) -> "TimeFormat":
        """Reads what the writer's clock showed, whatever its zone was."""
        return TimeFormat(self._pattern, "UTC")

    def flags(self) -> dict[str, object]:
        return {"--time-format": self._pattern, "--tz": self._zone and str(self._zone), "--shift": self._shift_ms}

    def ways(self) -> dict[str, str]:
        """`flags` as text, without those that were not given."""
        flags = self.flags() | {"--shift": format_duration(self._shift_ms)}
        return {flag: str(value)[:64] for flag, value in flags.items() if value}

    def read(self, column: pa.Array, faults: Faults) -> Integers:
        """`column` holds text or timestamps. The result is meaningless for rows with a fault."""
        times, is_local, is_read = self._parse(column)
        if self._regexes is _UNAMBIGUOUS and pa.types.is_string(column.type):
            _refuse_ranges(column, is_read & ~is_local, faults)
        faults.add(~is_read, lambda row: self._why_unread(str(column[row])))
        is_local &= is_read
        if is_local.any():
            times[is_local] -= self._offsets(column, times, is_local, faults)
        return times + self._shift_ms

    def _parse(self, column: pa.Array) -> tuple[Integers, Mask, Mask]:
        if self._pattern == "excel" and pa.types.is_string(column.type):
            return _spreadsheet_times(column)
        stamps = column if pa.types.is_timestamp(column.type) else None if self._pattern else _all_iso(column)
        if stamps is not None:
            times = _in_milliseconds(stamps.cast(pa.int64()).fill_null(0).to_numpy(), stamps.type.unit)
            return times, np.full(len(column), stamps.type.tz is None), mask_of(stamps.is_valid())
        times = np.zeros(len(column), np.int64)
        is_local, is_read = np.zeros(len(column), np.bool_), np.zeros(len(column), np.bool_)
        if self._pattern is None or self._pattern in NANOSECONDS_IN:
            times, is_read = _epoch_times(column, self._pattern or "ms")
            if self._pattern is None:
                is_read &= (times >= 10**12) & (times < 10**13)
        for regex in self._regexes:
            if len(rows := np.flatnonzero(~is_read)):
                distinct = column.take(rows).fill_null("").dictionary_encode()
                which = distinct.indices.to_numpy()
                parts = _calendar_times(distinct.dictionary, regex)
                times[rows], is_local[rows], is_read[rows] = (part[which] for part in parts)
        return times, is_local, is_read

    def _offsets(self, column: pa.Array, times: Integers, is_local: Mask, faults: Faults) -> Integers | int:
        if self._zone is None:
            advice = "has no time zone; name it, as in --tz UTC or --tz Asia/Shanghai"
            faults.add(is_local, lambda row: f"time {shown(column[row])} {advice}")
            return 0
        # Zones change their clocks on quarter hours, so one look-up serves each quarter.
        quarters, which = np.unique(times[is_local] // QUARTER_HOUR_MS, return_inverse=True)
        offsets = np.array([_offsets_at(self._zone, quarter) for quarter in quarters.tolist()], np.int64)[which]
        unclear = np.zeros(len(times), np.bool_)
        unclear[is_local] = offsets[:, 0] != offsets[:, 1]
        advice = f"happens twice or never in {self._zone}, as the clocks change; write it with its offset"
        faults.add(unclear, lambda row: f"time {shown(column[row])} {advice}")
        return offsets[:, 0]

    def _why_unread(self, text: str) -> str:
        if self._pattern is not None:
            advice = f"is not a real time in --time-format {self._pattern!r}"
        elif re.fullmatch(r"\d([.,]\d+)?[Ee]\+?\d+", text):
            advice = "was rounded by a spreadsheet; export the column as text"
        elif re.fullmatch(r"\d{5}([.,]\d+)?", text):
            advice = "looks like a spreadsheet's day number; pass --time-format excel and --tz"
        elif re.fullmatch(r"\d+(\.\d+)?", text):
            advice = "is not epoch milliseconds; say what it is: --time-format s, us, ns or a pattern like '%Y%m%d%H%M'"
        elif re.match(r"\d\d?[-/.]\d\d?[-/.]\d\d", text):
            advice = "is ambiguous; say which comes first: --time-format '%d/%m/%Y %H:%M:%S' or '%m/%d/%Y %H:%M:%S'"
        else:
            advice = "is not a real time like 2027-01-04T12:00:00Z; describe other spellings with --time-format"
        return f"time {shown(text)} {advice}"


def _regex_for(pattern: str) -> str:
    tokens = re.findall(r"%.?|[^%]", pattern.replace("%F", "%Y-%m-%d").replace("%T", "%H:%M:%S"), re.DOTALL)
    regex = ""
    for index, token in enumerate(tokens):
        letter = token[1:]
        if token[0] != "%":
            regex += r"\s+" if token == " " else re.escape(token)
        elif letter in ("m", "d", "H", "I", "M", "S"):
            # A leading zero may be left out only where a separator shows the end of the number.
            neighbours = tokens[max(0, index - 1) : index] + tokens[index + 1 : index + 2]
            packed = any(len(other) == 2 and other[1] in "YymdHIMSf" for other in neighbours)
            regex += rf"(?P<{letter.replace('I', 'H')}>\d\d{'' if packed else '?'})"
        elif letter in _DIRECTIVES:
            regex += _DIRECTIVES[letter]
        else:
            raise Invalid(f"--time-format has {token}; it knows %Y %y %m %b %B %d %a %A %H %I %p %M %S %f %z %F %T")
    groups = re.findall(r"\(\?P<(\w)>", regex)
    if len(set(groups)) < len(groups) or not all(set(groups) & set(part) for part in ("Yy", "mb", "d")):
        raise Invalid(
            f"--time-format {pattern!r} must be s, ms, us, ns, excel, or hold the year, month and day once each, "
            "as in '%Y-%m-%d %H:%M:%S'"
        )
    if "%I" in tokens and "%p" not in tokens:
        raise Invalid(f"--time-format {pattern!r} has the 12-hour %I without %p; use %H for hours up to 23")
    return f"^{regex}$"


def _all_iso(text: pa.Array) -> pa.Array | None:
    """The quick way for the commonest spelling. One value that differs sends the batch the long way."""
    for kind in pa.timestamp("us", "UTC"), pa.timestamp("us"):
        try:
            text[:1].cast(kind)
            return text.cast(kind)
        except pa.ArrowInvalid:
            continue
    return None


def _refuse_ranges(text: pa.Array, is_absolute: Mask, faults: Faults) -> None:
    """Also an offset that no place has, which Arrow would take."""
    is_signed = is_absolute & ~mask_of(pc.or_(pc.ends_with(text, "Z"), pc.ascii_is_decimal(text)))
    if not is_signed.any():
        return
    endings = pc.utf8_slice_codeunits(text, -13).fill_null("").dictionary_encode()
    found = pc.extract_regex(endings.dictionary, _RANGE)
    start, end = (_numbers(pc.struct_field(found, name)) for name in ("start", "end"))
    is_bare = mask_of(pc.equal(pc.struct_field(found, "minutes"), ""))
    is_range = mask_of(found.is_valid()) & (is_bare | (start <= end) | ((start == 23) & (end == 0)))
    is_odd = is_range | mask_of(pc.match_substring_regex(endings.dictionary, _NO_PLACES_OFFSET))
    advice = "may end in minutes or a second time, not an offset; describe it with --time-format, whose %z is an offset"
    faults.add(is_signed & is_odd[endings.indices.to_numpy()], lambda row: f"time {shown(text[row])} {advice}")


def _in_milliseconds(values: Integers, unit: str) -> Integers:
    return values * 1000 if unit == "s" else values // (10**6 // NANOSECONDS_IN[unit])


def _epoch_times(text: pa.Array, unit: str) -> tuple[Integers, Mask]:
    is_read = mask_of(pc.and_(pc.ascii_is_decimal(text), pc.less(pc.binary_length(text), 19)))
    if is_read.all():
        whole, thousandths = text.cast(pa.int64()).to_numpy(), np.zeros(len(text), np.int64)
    else:
        found = pc.extract_regex(text, r"^(?P<whole>[1-8]?\d{1,18})(?:\.(?P<f>\d*))?$")
        is_read = mask_of(found.is_valid())
        whole, thousandths = _numbers(pc.struct_field(found, "whole")), _thousandths(pc.struct_field(found, "f"))
    if unit == "s":
        return whole * 1000 + thousandths, is_read & (whole < 10**12)
    return _in_milliseconds(whole, unit), is_read


def _spreadsheet_times(text: pa.Array) -> tuple[Integers, Mask, Mask]:
    """Days since 1899-12-30. Their fractions are rounded on export, so noon can read 11:59:59.998: go to the second."""
    is_read = mask_of(pc.match_substring_regex(text, r"^\d{5}([.,]\d+)?$"))
    days = pc.if_else(is_read, pc.replace_substring(text, ",", "."), "0").cast(pa.float64()).to_numpy()
    return np.rint((days - 25_569) * 86_400).astype(np.int64) * 1000, np.ones(len(text), np.bool_), is_read


def _numbers(digits: pa.Array) -> Integers:
    numbers: Integers = pc.ascii_lpad(digits.fill_null(""), 1, "0").cast(pa.int64()).to_numpy()
    return numbers


def _thousandths(fraction: pa.Array) -> Integers:
    return _numbers(pc.ascii_rpad(pc.utf8_slice_codeunits(fraction, 0, 3), 3, "0"))


def _calendar_times(text: pa.Array, regex: str) -> tuple[Integers, Mask, Mask]:
    """The times, which of them lack an offset, and which are real."""
    found = pc.extract_regex(text, regex)
    groups = {field.name: pc.struct_field(found, field.name).fill_null("") for field in found.type}

    def part(name: str) -> pa.Array:
        return groups[name] if name in groups else pa.repeat("", len(text))

    year, month, day, hour, minute, second = (_numbers(part(name)) for name in "YmdHMS")
    if "y" in groups:
        year = 2000 + _numbers(part("y"))
    if "b" in groups:
        places = pc.index_in(pc.ascii_lower(part("b")), pa.array([*_MONTHS])).fill_null(-1)
        month = np.array([*_MONTHS.values(), 0])[places.to_numpy()]
    half = pc.ascii_lower(part("p"))
    has_half = mask_of(pc.not_equal(half, ""))
    is_real = mask_of(found.is_valid()) & (~has_half | ((hour >= 1) & (hour <= 12)))
    hour = np.where(has_half, hour % 12 + 12 * mask_of(pc.equal(half, "pm")), hour)
    months = (year - 1970) * 12 + month - 1
    first, following = ((months + n).astype("datetime64[M]").astype("datetime64[D]").astype(np.int64) for n in (0, 1))
    is_real &= (month >= 1) & (month <= 12) & (day >= 1) & (day <= following - first)
    is_real &= (year >= 1900) & (year < 9000) & (hour < 24) & (minute < 60) & (second <= 60)
    zones = part("z").dictionary_encode()
    offset = np.array([_offset_minutes(zone) for zone in zones.dictionary.to_pylist()])[zones.indices.to_numpy()]
    minutes = ((first + day - 1) * 24 + hour) * 60 + minute - offset
    # A leap second stays in its own minute.
    times = (minutes * 60 + np.minimum(second, 59)) * 1000 + _thousandths(part("f"))
    return times, mask_of(pc.equal(part("z"), "")), is_real & (offset >= _OFFSETS.start) & (offset < _OFFSETS.stop)


def _offset_minutes(zone: str) -> int:
    digits = re.sub(r"\D", "", zone).ljust(4, "0")
    return (-1 if "-" in zone else 1) * (int(digits[:2]) * 60 + int(digits[2:]))


@lru_cache(maxsize=65_536)
def _offsets_at(zone: tzinfo, quarter: int) -> tuple[int, ...]:
    """The zone's offset for the earlier and the later reading of a local time. They differ only when clocks change."""
    local = datetime(1970, 1, 1) + timedelta(milliseconds=min(max(quarter, 0), 10**8) * QUARTER_HOUR_MS)
    offsets = (zone.utcoffset(local.replace(fold=fold)) or timedelta() for fold in (0, 1))
    return tuple(offset // timedelta(milliseconds=1) for offset in offsets)
