"""Commands that start nodes, supervise them and change a running cluster."""
