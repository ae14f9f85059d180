"""The replicated log of a partition: a state machine with no sockets, files or clocks."""
