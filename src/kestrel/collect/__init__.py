"""`kestrel collect`: takes browsers' requests for tracking links, and sends their events to a cluster."""
