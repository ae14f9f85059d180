"""A member of a Kafka consumer group. The only module that knows confluent-kafka, whose calls block."""

import asyncio
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple, TypeVar

from confluent_kafka import (
    OFFSET_BEGINNING,
    OFFSET_END,
    Consumer,
    KafkaError,
    KafkaException,
    Message,
    TopicPartition,
    libversion,
)

from kestrel.errors import Invalid, Unavailable
from kestrel.loading.offsets import METADATA_BYTES

T = TypeVar("T")

BATCH_MESSAGES = 8000
POLL_S = 0.1
_BROKER_S = 5.0
_DEFAULTS = {
    "auto.offset.reset": "earliest",
    "fetch.queue.backoff.ms": "20",
    "topic.metadata.refresh.interval.ms": "3000",  # This is how new partitions and topics are found.
    "metadata.max.age.ms": "900000",  # It would follow the interval down.
    "log_level": "2",  # It would log 20 failed connections a second. Each report names the last error instead.
}
_FIXED = {
    "check.crcs": "true",  # A broker sends batches from its disk unchecked, and librdkafka checks none by default.
    "enable.auto.commit": "false",
    "enable.auto.offset.store": "false",
    "enable.partition.eof": "true",  # The end of a partition can lie past its last message, after transaction markers.
}
_HOPELESS = (KafkaError.TOPIC_AUTHORIZATION_FAILED, KafkaError.GROUP_AUTHORIZATION_FAILED)
_UNREADABLE = (KafkaError._BAD_MSG, KafkaError._BAD_COMPRESSION, KafkaError._NOT_IMPLEMENTED)
"""A batch is damaged, or packed in an unknown way. Asking again won't help, and its offsets must not be passed."""
OLDEST_LIBRARY = 0x020D0200
"""librdkafka 2.13.2. From 2.2 until then, a partition that is paused at its end resumes one message too far."""


class Partition(NamedTuple):
    topic: str
    number: int

    def __str__(self) -> str:
        return f"{self.topic}/{self.number}"


@dataclass
class Stretch:
    """What one poll brought of one partition."""

    messages: list[Message] = field(default_factory=list)
    following: int = 0
    """The offset to commit once they are durable."""
    began_at: int = -1
    """Its first offset, if it is the first since the partition was assigned or rewound."""
    generation: int = 0
    """Rises with each of those. What was read in an earlier one must not be committed."""
    values: list[bytes] = field(default_factory=list)
    """Of its messages. `Formats` turns Avro and Protobuf into JSON."""
    flaws: dict[int, str] = field(default_factory=dict)
    """By index, why a message could not be decoded."""


class Commit(NamedTuple):
    generation: int
    offset: int
    metadata: str = ""


class Gap(NamedTuple):
    """Offsets that brought no message: transaction markers, aborted or compacted messages, or deleted ones."""

    partition: Partition
    start: int | None
    """None for the committed offset, at which reading was to begin."""
    end: int


class Topic:
    """`name` is a topic, or a pattern that begins with `^`."""

    def __init__(self, name: str, settings: dict[str, str]) -> None:
        if (library := libversion())[1] < OLDEST_LIBRARY:
            raise Invalid(f"librdkafka {library[0]} skips messages after a pause; run `pip install -U confluent-kafka`")
        self._name, self.group = name, settings["group.id"]
        self.trouble = ""
        """The last thing that went wrong with the brokers, until they answer again."""
        self.unreadable: Invalid | None = None
        """Why it must not be polled again. What came before the batch has been returned."""
        self.cluster: str | None = None
        """Kafka's id for itself, once `learn_cluster` has succeeded."""
        self._reading, self._asking = ThreadPoolExecutor(1, "kestrel-kafka"), ThreadPoolExecutor(1, "kestrel-offsets")
        settings = {**_DEFAULTS, **settings, **_FIXED}
        if (
            settings.get("group.protocol", "classic").lower() == "classic"
        ):  # Under the other, it is the brokers' to set.
            settings.setdefault("session.timeout.ms", "10000")
        try:
            self._consumer = Consumer({**settings, "error_cb": self._note})
            self._consumer.subscribe(
                [name], on_assign=partial(self._reassigned, True), on_revoke=partial(self._reassigned, False)
            )
            # A broker answers a connection's requests in order, and holds an empty fetch for half a second. So
            # questions go through a second client, which never joins the group.
            self._observer = Consumer(settings)
        except KafkaException as error:
            raise Invalid(f"Kafka's client refuses its settings: {error.args[0].str()}") from None
        self._assigned: list[Partition] | None = None
        """None until the group has said which are this member's, and again while a rebalance has taken them all."""
        self._has_share = False
        self._paused: bool | None = None
        """What the assigned partitions were last told. None after a rebalance."""
        self._expected: dict[Partition, int] = {}
        self._gaps: list[Gap] = []
        self._origins: dict[Partition, int] | None = None
        """If the group is new, where its partitions began. What Kafka deleted before then was never its to read."""
        self._starts_at_origin = settings["auto.offset.reset"].lower() in ("earliest", "smallest", "beginning")
        self._recorded: set[Partition] = set()
        self._generations: Counter[Partition] = Counter()
        self.metadata_bytes = METADATA_BYTES
        """The most that a commit may have."""

    async def poll(self, paused: bool) -> dict[Partition, Stretch]:
        """A paused member still polls, or the group would expel it."""
        stretches, gaps = await _call(self._reading, self._poll, paused)
        self._gaps += gaps
        return stretches

    async def commit(self, commits: dict[Partition, Commit]) -> bool:
        """Leaves out those that are not current."""
        return await _call(self._reading, self._commit, commits)

    async def rewind(self, partition: Partition, commit: Commit) -> bool:
        """Commits an earlier offset, and begins another generation there."""
        return await _call(self._reading, self._rewind, partition, commit)

    def is_current(self, partition: Partition, generation: int) -> bool:
        return self._generations[partition] == generation

    async def metadata(self, partitions: Iterable[Partition]) -> dict[Partition, str]:
        """Of their last commits. Empty if the brokers can't say yet."""
        answers = await self._ask(_answers, self._observer.committed, [TopicPartition(*key) for key in partitions])
        return {_key(each): each.metadata or "" for each in answers or ()}

    async def lag(self) -> int | None:
        """How many offsets of this member's partitions lie past the committed ones, if the brokers say."""
        return None if self._assigned is None else await self._ask(self._lag, self._assigned)

    async def find_deleted(self) -> list[tuple[Partition, range]] | None:
        """The offsets that were passed over because Kafka had deleted them. None if the brokers can't say yet."""
        gaps = self._gaps[:]
        if (deleted := await self._ask(self._deleted, gaps) if gaps or self._origins is None else []) is not None:
            del self._gaps[: len(gaps)]
        elif living := await self._ask(self._observer.list_topics, None, _BROKER_S):  # They never will of a gone topic.
            self._gaps = [gap for gap in self._gaps if gap.partition.topic in living.topics]
        return deleted

    async def learn_cluster(self, topic: str) -> None:
        if found := await self._ask(self._observer.list_topics, topic, _BROKER_S):
            self.cluster = found.cluster_id or ""

    async def _ask(self, question: Callable[..., T], *arguments: Any) -> T | None:
        with suppress(KafkaException):
            return await _call(self._asking, question, *arguments)
        return None

    async def close(self) -> None:
        for thread, client in (self._reading, self._consumer), (self._asking, self._observer):
            await _call(thread, client.close)
            thread.shutdown()

    def _note(self, error: KafkaError) -> None:
        if error.fatal() or error.code() in _HOPELESS:
            raise Unavailable(f"Kafka: {error.str()}")
        if error.code() != KafkaError._ALL_BROKERS_DOWN or not self.trouble:  # That one follows, and hides, its cause.
            self.trouble = error.str()

    def _reassigned(self, has_share: bool, _: Consumer, partitions: list[TopicPartition]) -> None:
        """librdkafka remembers a pause through rebalances, also of a partition that another member had meanwhile."""
        self._paused, self._has_share = None, has_share
        for each in partitions:
            self._begin_generation(_key(each))

    def _begin_generation(self, partition: Partition) -> None:
        self._expected.pop(partition, None)
        self._generations[partition] += 1

    def _poll(self, paused: bool) -> tuple[dict[Partition, Stretch], list[Gap]]:
        if paused is not self._paused:
            self._paused, assignment = paused, self._consumer.assignment()
            (self._consumer.pause if paused else self._consumer.resume)(assignment)
            self._assigned = list(map(_key, assignment)) if assignment or self._has_share else None
        arrived: dict[tuple[Any, Any], list[Message]] = defaultdict(list)
        stopped: set[tuple[Any, Any]] = set()
        for message in self._consumer.consume(BATCH_MESSAGES, POLL_S):
            if stopped and (message.topic(), message.partition()) in stopped:
                continue
            if (error := message.error()) is None or error.code() == KafkaError._PARTITION_EOF:
                arrived[message.topic(), message.partition()].append(message)
            elif error.code() in _UNREADABLE:
                where = f"offset {message.offset()} of {message.topic()}/{message.partition()}"
                self.unreadable = Invalid(f"Kafka's client can't read {where}, which is not committed: {error.str()}")
                stopped.add((message.topic(), message.partition()))
            else:
                self._note(error)
        self.trouble = "" if arrived else self.trouble
        gaps: list[Gap] = []
        return {Partition(*key): self._stretch(Partition(*key), each, gaps) for key, each in arrived.items()}, gaps

    def _stretch(self, partition: Partition, arrived: list[Message], gaps: list[Gap]) -> Stretch:
        """An end of the partition arrives like a message, with the offset that the next one will have."""
        stretch, expected = Stretch(generation=self._generations[partition]), self._expected.get(partition)
        for message in arrived:
            offset = message.offset() or 0
            if expected is None:
                stretch.began_at = offset
            if expected is None or offset > expected:
                gaps.append(Gap(partition, expected, offset))
            if message.error() is None:
                stretch.messages.append(message)
                stretch.values.append(message.value() or b"")
                offset += 1
            expected = stretch.following = offset
        self._expected[partition] = stretch.following
        return stretch

    def _commit(self, commits: dict[Partition, Commit]) -> bool:
        assigned = [*map(_key, self._consumer.assignment())]
        try:
            origins = self._unrecorded_origins(set(assigned) - commits.keys())
            own = [TopicPartition(*key, offset) for key, offset in origins.items()]
            for key, (generation, offset, metadata) in commits.items():
                if key in assigned and self.is_current(key, generation):
                    own.append(TopicPartition(*key, offset, metadata))
            if own:
                _answers(lambda offsets, _: self._consumer.commit(offsets=offsets, asynchronous=False), own)
        except KafkaException as error:
            self.trouble = error.args[0].str()
            if error.args[0].code() == KafkaError.OFFSET_METADATA_TOO_LARGE:
                self.metadata_bytes //= 2
            return False
        self._recorded.update(assigned)
        return True

    def _rewind(self, partition: Partition, commit: Commit) -> bool:
        """If Kafka has deleted that offset, reading goes on at the earliest, and the gap is reported as any other."""
        try:
            oldest = self._edges([partition], OFFSET_BEGINNING)[partition]
            if not (self._commit({partition: commit}) and self.is_current(partition, commit.generation)):
                return False
            self._consumer.seek(TopicPartition(*partition, max(commit.offset, oldest)))
        except KafkaException as error:
            self.trouble = error.args[0].str()
            return False
        self._begin_generation(partition)
        return True

    def _unrecorded_origins(self, partitions: set[Partition]) -> dict[Partition, int]:
        """After any commit the group is no longer new, and a later member has only commits to say where it began."""
        origins = self._origins if self._origins and self._starts_at_origin else {}
        committed = self._committed(key for key in partitions - self._recorded if origins.get(key))
        return {key: origins[key] for key, offset in committed.items() if offset < 0}

    def _lag(self, partitions: list[Partition]) -> int:
        committed = self._committed(partitions)
        starts = self._edges((key for key in partitions if committed[key] < 0), OFFSET_BEGINNING)
        return sum(
            max(0, end - starts.get(key, committed[key])) for key, end in self._edges(partitions, OFFSET_END).items()
        )

    def _deleted(self, gaps: list[Gap]) -> list[tuple[Partition, range]]:
        if self._origins is None:
            self._origins = self._find_origins()
        committed = self._committed({gap.partition for gap in gaps if gap.start is None})
        starts = {key: self._origins.get(key, 0) if offset < 0 else offset for key, offset in committed.items()}
        ranges = [(key, range(starts[key] if start is None else start, end)) for key, start, end in gaps]
        ranges = [(key, offsets) for key, offsets in ranges if offsets]
        oldest = self._edges({key for key, _ in ranges}, OFFSET_BEGINNING)
        return [(key, offsets) for key, offsets in ranges if offsets.start < oldest[key]]

    def _find_origins(self) -> dict[Partition, int]:
        """Ask before this member's first commit."""
        is_pattern = self._name.startswith("^")
        topics = self._observer.list_topics(None if is_pattern else self._name, _BROKER_S).topics
        own = [name for name in topics if not is_pattern or re.match(self._name, name)]
        partitions = [Partition(name, number) for name in own for number in topics[name].partitions]
        is_new = all(offset < 0 for offset in self._committed(partitions).values())
        return self._edges(partitions, OFFSET_BEGINNING) if is_new else {}

    def _committed(self, partitions: Iterable[Partition]) -> dict[Partition, int]:
        """Negative where the group has none."""
        return _offsets(self._observer.committed, [TopicPartition(*key) for key in partitions])

    def _edges(self, partitions: Iterable[Partition], edge: int) -> dict[Partition, int]:
        """Kafka takes the two edges in place of a time, and answers for all of a broker's partitions at once."""
        return _offsets(self._observer.offsets_for_times, [TopicPartition(*key, edge) for key in partitions])


def _answers(ask: Callable[..., list[TopicPartition]], partitions: list[TopicPartition]) -> list[TopicPartition]:
    answers = ask(partitions, _BROKER_S) if partitions else []
    if error := next((each.error for each in answers if each.error), None):
        raise KafkaException(error)
    return answers


def _offsets(ask: Callable[..., list[TopicPartition]], partitions: list[TopicPartition]) -> dict[Partition, int]:
    return {_key(each): each.offset for each in _answers(ask, partitions)}


def _key(partition: TopicPartition) -> Partition:
    return Partition(partition.topic, partition.partition)


async def _call(thread: ThreadPoolExecutor, function: Callable[..., T], *arguments: Any) -> T:
    return await asyncio.get_running_loop().run_in_executor(thread, function, *arguments)
