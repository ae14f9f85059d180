"""What this package needs of the node that it runs in."""

from __future__ import annotations

from typing import TYPE_CHECKING, Protocol

from kestrel.epochs.host import Host as EpochsHost

if TYPE_CHECKING:
    from kestrel.cluster.restore import RestoreLock
    from kestrel.keyring import Keyring
    from kestrel.net.certificates import Certificates
    from kestrel.storage.wal import Wal


class Host(EpochsHost, Protocol):
    keyring: Keyring
    wal: Wal
    certificates: Certificates | None
    restore_lock: RestoreLock
