# The defaults, and a closing's alerts, on separate machines

## The questions

Every run on separate machines has used `replicated` with a declared partitioner, and one worker on each machine. One machine cannot stand in for these cases, since its brokers share a disk and its workers share their cores.

1. Does the job hold with all defaults, when each broker syncs a disk of its own and each worker waits for the others' frontiers?
2. [Among 400 workers](four-hundred-workers.md), closings set the alerts' p99. Is the alerts' frontier late then, or the way from the leader to the receivers?
3. Do five workers on two machines work, as the run of 1,000 needs?

A tenth of the size can answer all three, before the release's run is paid for.

## A further question

With 100 workers, that run's leader fell behind its links, and the two coordinators deposed each other ten times. Do slower reports end that, on machines that are as short of time? One machine has no tunnels, and its coordinators would compete with all workers.
