# What counts as evidence from a bucket, and from etcd

**A missing object.** The library reports every 404 alike, so a proxy without a backend made objects lost, and `accept-loss`
deleted one. Probing it with a stand-in showed two more of the kind: a page with status 200 parses as an empty list, and as
the content of a small object. Now only the code `NoSuchKey` means missing. HEAD has no body, so existence costs a read of one
byte, and a list is believed once a read confirms one of its gaps. A proxy could still lead to the wrong store, so an object
whose loss was accepted stays until retention passes it.

**A copy of a cluster** kept reading its original's objects. Refusing another `--archive` would have ended moves between
buckets. Copying on the server works only within one bucket and checks no checksum, so the leader streams each object, oldest
first. That can take days, so meanwhile it writes its signature into the old bucket, and the original's existing check for
rivals stops its deletions. A copy that is stopped, or may not write there, stays unprotected; nothing short of a backup helps.

**Other stores.** Deleting one by one and sending SHA-256 are done always, not after a failed attempt: one path is tested, and
deletes are rare.

**Versions.** Deleting old versions would need a second S3 client, and would defeat operators who keep them on purpose. The
lifecycle rules can't be read with the keys either. A warning for every versioned bucket would never end, even with a right rule.
So Kestrel overwrites an object of its own, and watches whether the old version goes.

**etcd's members.** Its `/health` knows only the member that is asked, and the member list includes dead ones. A linearizable
read needs a leader and a member that has caught up, needs no further rights, and its header names the member. The coordinator
makes one at each address every 3 s, and the census afresh. A first failure is checked again after 2 s, since sound members
also refuse during an election.
