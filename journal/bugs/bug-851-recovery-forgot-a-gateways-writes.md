# Bug 851: `--recover-metadata` forgot what only a gateway had seen

- **Found by:** a model that wrote none of the code.
- **How it showed:** the replicas' machines lost their link to etcd. A gateway's machine revoked a token and ordered an epoch, and then etcd's data was lost.
  All four started with the flag, the gateway's last. The token worked again, the epoch was gone, and nothing said so.
- **Cause:** a recovery ends once every replica's disk is read. A later disk's mirror was of an earlier generation, so it was dropped unread.
- **Fix:** a recovery keeps the versions that it was offered of the keys that operators change. A machine that comes later with the flag writes its newer ones.
  If one of those keys has changed since, it adds only its revocations, and names the orders that must be given again.
- **What failed:** the first version also counted the very same change as a conflict. Listing the epochs makes one, as another model showed.
- **Other options:** waiting for every gateway needs a list of them, which no disk has. Rebuilding once more would stop all the machines that have started.
- **Cost:** until the next recovery, the store holds a second copy of the orders and revocations. The token works until its gateway's machine has started.
- **Test:** `tests/meta/test_late_disks.py`. Its first and last fail without the fix.
