"""A deterministic simulator: the production replicas, timelines, slow path and replay, in a world that one seed runs.

Sockets, the write-ahead log's disk, the metadata store, worker processes and clocks are simulated. Archives and blocks
are real files on one shared file store; their repair is tested on real clusters.

    python -m tests.simulator --seeds 10000      # many, on all cores
    python -m tests.simulator --seed 1234        # repeat one
"""
