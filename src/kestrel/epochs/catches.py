"""What each rule that an epoch changes would catch in current traffic, beside what it catches now. Runs in a worker."""

from collections.abc import Sequence

from msgspec import Struct, json
from msgspec.structs import replace

from kestrel.archive.minutes import Minutes
from kestrel.archive.repeats import find_duplicates, is_unjudged
from kestrel.archive.scan import END_OF_LOG, Selection
from kestrel.archive.tally import read_originals
from kestrel.counting.caught import Caught, added
from kestrel.counting.definition import pieces_of
from kestrel.counting.epoch import LISTS, Epoch, Schedule
from kestrel.counting.explaining import CLICK_CAP, OWN_RULE, Catcher, caught_in
from kestrel.counting.rules import CUSTOM
from kestrel.counting.schedule import epoch_ranges
from kestrel.settings import END_OF_TIME, Settings
from kestrel.slowpath.replay import screen_range
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

CURRENT_MINUTES = 5
"""Current traffic is that of the present minute, and of this many before it."""
ALL = ""
"""In `Catches.current`, a rule that stands for all current traffic. It gives that of added types."""


class Trial(Struct, frozen=True):
    settings: Settings
    files: Sequence[FileRef]
    schedule: Schedule
    epoch: Epoch
    replay_from: int | None
    start: int
    """The first minute of current traffic."""


class Catches(Struct, frozen=True):
    changed: frozenset[str]
    start: int
    traffic: tuple[int, int]
    """Current impressions and clicks, valid or not."""
    in_force: Caught
    current: Caught
    history: Caught = {}

    @classmethod
    def of_all(cls, parts: Sequence["Catches"]) -> "Catches":
        impressions, clicks = map(sum, zip(*(part.traffic for part in parts), strict=True))
        return cls(
            frozenset().union(*(part.changed for part in parts)),
            min(part.start for part in parts),
            (impressions, clicks),
            added(*(part.in_force for part in parts)),
            added(*(part.current for part in parts)),
            added(*(part.history for part in parts)),
        )


def try_rules(store: FileStore, trial: Trial) -> Catches:
    """The epoch's rules for new windows are tried, also if it gives older minutes others."""
    epoch = replace(trial.epoch, earlier=())
    if epoch.needs_screening():
        exempt = screen_range(store, trial.settings, trial.files, epoch, 0, END_OF_LOG, trial.start, END_OF_TIME)
        epoch = replace(epoch, exempt=epoch.exempt + exempt)
    current, in_force = _catch(store, trial, [(0, epoch)]), _catch(store, trial, trial.schedule)
    changed = changed_rules(trial.schedule, trial.epoch, trial.replay_from)
    return Catches(changed, trial.start, current.get(ALL, (0, 0)), in_force, current)


def _catch(store: FileStore, trial: Trial, schedule: Schedule) -> Caught:
    selection, catcher = Selection(Minutes(trial.start, END_OF_TIME)), Catcher()
    parts, traffic = selection.parts(store, trial.files), Caught()
    afresh = is_unjudged(selection, parts, schedule)
    verdicts = find_duplicates(store, trial.settings, trial.files, selection, schedule) if afresh else None
    for part in parts:
        events, original = read_originals(selection, part, verdicts)
        catcher.classify(events, schedule, original)
        traffic = added(traffic, caught_in(ALL, events, original))
    return catcher.caught | traffic


def changed_rules(schedule: Schedule, epoch: Epoch, replay_from: int | None) -> frozenset[str]:
    """Those that differ in some minute that the epoch would govern. Another definition may change any of them."""
    replayed = epoch_ranges(epoch.pieces(), replay_from, END_OF_TIME) if replay_from is not None else ()
    pairs = [(old, new) for start, end, new in replayed for old in pieces_of(schedule, start, end)]
    changed: set[str] = set()
    for old, new in [*pairs, (schedule[-1][1], epoch)]:
        before, after = _by_rule(old), _by_rule(new)
        if old.definition != new.definition:
            changed |= {OWN_RULE, *before, *after}
        changed |= {rule for rule, _ in before.items() ^ after.items()}
    return frozenset(changed)


def _by_rule(epoch: Epoch) -> dict[str, object]:
    rules = epoch.rules
    found: dict[str, object] = {rule: frozenset(values) for rule in LISTS if (values := getattr(rules, rule))}
    found |= {rule: stored.digest for rule, stored in epoch.lists.items()}
    found |= {CUSTOM + name: json.encode(given, order="sorted") for name, given in rules.custom.items()}
    return found if rules.max_clicks_per_user is None else found | {CLICK_CAP: rules.max_clicks_per_user}
