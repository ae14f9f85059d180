"""Bugs to plant in the production classes, to prove that the simulator's checks can fail."""

import contextlib
from unittest.mock import patch

from msgspec.structs import replace

from kestrel.archive.tally import counted_in
from kestrel.cluster import rebuild
from kestrel.counting.fold import Fold
from kestrel.log.leader import Leader
from kestrel.log.logtime import ClockMonitor
from kestrel.log.messages import Ack
from kestrel.log.replica import Replica
from kestrel.log.route import Witness
from kestrel.partition.home import Home
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.tail import TailEvents
from kestrel.timeline.records import Staged


def acknowledging_after_one_copy():
    second = Leader._second
    return patch.object(Leader, "_second", lambda self, route, own, *rest: max(own, second(self, route, own, *rest)))


def acknowledging_before_the_sync():
    send = Replica.send

    def hasty(self, node, message):
        send(self, node, replace(message, synced=message.last) if isinstance(message, Ack) else message)

    return patch.object(Replica, "send", hasty)


def no_fence():
    fence = Replica.fence

    def forgetful(self):
        leader, reply = self.leader, fence(self)
        self.fenced, self.leader = False, None if self.candidate else leader
        return reply

    return patch.object(Replica, "fence", forgetful)


def trusting_an_emptied_replica():
    return patch("kestrel.log.candidate.covers", lambda route, replies: len(replies) >= 2)


def ignoring_the_witness():
    return patch.object(Witness, "least_end", lambda self, route: route.start - 1)


def proof_of_a_clean_stop_before_the_stop():
    poll = Replica.poll

    def eager(self, now):
        if self.incarnation not in self.log.ended:
            self.log.note_ended((*self.log.ended, self.incarnation))
        poll(self, now)

    return patch.object(Replica, "poll", eager)


def a_damaged_log_vouching_for_a_shorter_one():
    fence = Replica.fence
    return patch.object(Replica, "fence", lambda self: replace(fence(self), held=0))


def a_deposed_leader_answering_reads():
    async def unchecked(self):
        pass

    return patch.object(Home, "confirm", unchecked)


def a_cutover_that_overlaps_the_next():
    return patch("kestrel.slowpath.step.counted_in", lambda tallies, start, end: counted_in(tallies, start, end + 1))


def a_cutover_that_skips_a_record():
    of = TailEvents.of

    def skipping(entries):
        last = next((entry for entry in reversed(entries) if entry.events), None)
        return of([entry for entry in entries if entry is not last])

    return patch.object(TailEvents, "of", skipping)


def a_replay_that_erases_an_amendment():
    @contextlib.asynccontextmanager
    async def without_catching_up(node, partition, replay):
        async with partition.stepping:
            number, through = replay.epoch.number, partition.timeline.archived
            await partition.propose(Staged(number, replay.counted, through, replay.start, END_OF_TIME))
            yield

    return patch("kestrel.epochs.staging.caught_up", without_catching_up)


def different_duplicate_windows():
    def wider(settings):
        return Fold(replace(settings, dedup_window_ms=settings.dedup_window_ms + 60_000))

    return patch("kestrel.fastpath.rebuild.Fold", wider)


def believing_the_leaders_monotonic_clock():
    return patch("kestrel.log.logtime.BELIEVED_S", 1e9)


def following_any_jump_of_the_clocks():
    return patch.object(ClockMonitor, "_question", lambda *_: None)


def a_recovery_that_opens_a_term_without_sealing():
    route_of = rebuild._route

    def bumped(known, held, offered):
        route, absent = route_of(known, held, offered)
        return replace(route, term=route.term + 1, parent=route.mark), absent

    return patch.object(rebuild, "_route", bumped)


BUGS = [
    acknowledging_after_one_copy,
    acknowledging_before_the_sync,
    no_fence,
    trusting_an_emptied_replica,
    ignoring_the_witness,
    a_recovery_that_opens_a_term_without_sealing,
    proof_of_a_clean_stop_before_the_stop,
    a_damaged_log_vouching_for_a_shorter_one,
    a_deposed_leader_answering_reads,
    a_cutover_that_overlaps_the_next,
    a_cutover_that_skips_a_record,
    a_replay_that_erases_an_amendment,
    different_duplicate_windows,
    believing_the_leaders_monotonic_clock,
    following_any_jump_of_the_clocks,
]
