"""The control plane: membership, placement and status. The data path never waits for it."""
