"""The limits on requests, answers, gateways, partitions and nodes. `docs/limits.md` lists them."""

KIB = 1024
MIB = 1024 * KIB

# Requests
BODY_BYTES = 16 * MIB
BODY_BYTES_UNZIPPED = 64 * MIB
HEADER_BYTES = 16 * KIB
EVENT_BYTES = 64 * KIB
EVENT_NESTING = 64
EVENTS_IN_BODY = 250_000
NAME_BYTES = 128
RATE_CHANGES = 5000
AGENCY_ADVERTISERS = 1000
RULE_VALUES = 1_000_000
ORDER_BYTES = 128 * MIB
RULE_PARAMETER_NESTING = 64

# One call of a custom rule may take this long, and this much more for each event.
RULE_CALL_S = 0.25
RULE_EVENT_S = 0.0001
# Its `open` hook may take this long. Live events can wait for it once in each process that tries them.
RULE_OPEN_S = 10.0
RULE_MEMORY_BYTES = 512 * MIB
# A partition suspends a rule that has failed on more events than this in one epoch.
RULE_EXEMPTIONS = 10_000

# One gateway
CONNECTIONS = 16_000
RESERVED_DESCRIPTORS = 2048
STREAMS = 12_000
IDLE_CONNECTION_S = 120.0
SLOW_REQUEST_S = 30.0
STALLED_BODY_S = 2.0
SLOW_BODY_BYTES_PER_S = 64 * KIB
STALLED_READER_S = 15.0
PIPELINED_REQUESTS = 256
RUNNING_REQUESTS = 2048
INCOMING_BYTES = 192 * MIB
OUTGOING_BYTES = 512 * MIB
STREAM_BACKLOG_BYTES = 8 * MIB
SPOOLED_BYTES = 1024 * MIB

# Events that one gateway has taken in and not yet answered
WAITING_BODY_BYTES = 128 * MIB
QUEUED_BYTES = 256 * MIB
QUEUED_BYTES_PER_PARTITION = 32 * MIB
LARGE_BODY_BYTES = 256 * MIB
INGEST_DEADLINE_S = 2.5

# Answers
WINDOWS_IN_ANSWER = 10_080
ROWS_IN_ANSWER = 5_000_000
PROVISIONAL_ROWS = 8_000_000
# Of the whole network: the listed advertisers times the windows, and what one partition may add to an answer
NETWORK_ROWS = 1_100_000
NETWORK_PART_BYTES = 48 * MIB
RANKED_KEYS = 50_000_000
ANSWER_BYTES = 256 * MIB
EVIDENCE_RECORDS = 100_000
RESTATEMENTS = 10
STALE_AFTER_MS = 3000
# An answer's age may leave out a wait this short, which counts as part of the network's.
TRANSIT_S = 0.25

# Breakdowns: how many scan at once for one gateway, and the rows of an answer
BREAKDOWNS = 4
BREAKDOWN_ROWS = 100_000
BREAKDOWN_FIELDS = 8
# The keys and counts that one pass holds, what a task of the first pass may add to them, and the passes
BREAKDOWN_BYTES = 64 * MIB
BREAKDOWN_FIRST_BYTES = 8 * MIB
BREAKDOWN_PASSES = 32
# With distinct=user: the pairs of a row and a user that one task may return, and that the gateway keeps on its disk
USERS_IN_TASK = 4_000_000
USERS_ON_DISK = 128_000_000

# Reads that wait for one worker of one node: in all, and for each advertiser
WAITING_READS = 1024
WAITING_READS_EACH = 64
READ_WAIT_S = 2.5
# Large answers that a node holds until their gateways have fetched them
HELD_ANSWER_BYTES = 256 * MIB

# One partition refuses events past these, and late events past half of them.
UNCOMMITTED_BYTES = 32 * MIB
UNARCHIVED_BYTES = 2048 * MIB
CLOSING_LAG_MS = 600_000

# One node
FREE_DISK_BYTES = 256 * MIB
LOG_RESERVE_BYTES = 32 * MIB
FREE_MEMORY_BYTES = 256 * MIB
