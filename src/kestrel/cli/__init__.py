"""The `kestrel` command: one module for each subcommand."""
