"""Records what clients of a failing cluster see, and checks it against each promise: see docs/history-check.md."""
