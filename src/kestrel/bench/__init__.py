"""The load generator behind `kestrel bench`. It knows a cluster only by its public HTTP API."""
