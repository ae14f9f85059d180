"""Wording that messages share."""


def plural(count: int, one: str, many: str = "") -> str:
    """The count with its words, such as "1 file" or "2 files". `many` replaces `one` where adding an s won't do."""
    return f"{count:,} {one if count == 1 else many or one + 's'}"
