"""`GET /v1/spend`: what each campaign has cost today. A worker at each leader keeps the totals between requests."""
