"""The metadata store: a few small records behind compare-and-swap and watch, on etcd or on SQLite."""
