"""Whole nodes on virtual time: the production `Node`, with its coordinator, file replicator and garbage collector.

The simulator around this package makes up plans and shares one file store, so that it can be hard on the log. Here the
cluster places itself, and each node has its own files. Only sockets, etcd, the write-ahead log's disk, threads, worker
processes and clocks are simulated.

    python -m tests.simulator.fleet --seeds 200      # many, on all cores
    python -m tests.simulator.fleet --seed 12        # repeat one, with the nodes' logs
"""
