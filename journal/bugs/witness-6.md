# witness-6: all workers ended when Kafka went back past a resize

The outside check of promises put a broker's disk back to before a resize. The coordinators made the new layout's ledger again, and every worker ended with "topic … was deleted and made again". `accept-loss` then did not answer until somebody had started them.

A writer caught only the trimming of a ledger, and any other gap ended its thread. It now retires at any gap in a ledger. Its process starts afresh once the job's record names the new topics.

`going-back/resized RELEASE backup lanes:4 at:DONE wait:8 lose back check` shows it, since nothing there starts a worker again.
