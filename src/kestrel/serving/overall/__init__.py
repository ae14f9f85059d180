"""The counts of the whole network: `all=true`, on `/v1/counts` and its stream."""
