"""One process of a cluster: drives the pure protocol and timeline with real disks, sockets and clocks."""
