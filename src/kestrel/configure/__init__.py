"""Changes lateness and retention, and adds types of event, on a running cluster."""
