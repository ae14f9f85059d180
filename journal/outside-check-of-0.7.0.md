# The outside check of 0.7.0

## The question for separate machines

Do steps and copies that are spread over time, writes in slices, spliced merges, standing fetches, native TLS between nodes and divided ids keep every promise when a machine
really loses its unsynced writes, while partitions spread by load? One machine can't say: its nodes share a kernel, a page cache and a loopback, and can't carry a surge beside the check's own disks in memory.
The smallest cluster that answers it has six machines, so that stripes have two groups of three, and two more for the clients.
