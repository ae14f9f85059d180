"""The write-ahead log: one sequence of files, and one sync, for all of a node's partitions."""

from kestrel.storage.wal.located import Located, read_located
from kestrel.storage.wal.log import PartitionLog
from kestrel.storage.wal.wal import Wal

__all__ = ["Located", "PartitionLog", "Wal", "read_located"]
