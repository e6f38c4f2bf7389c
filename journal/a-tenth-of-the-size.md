# A tenth of the size

## The question

[The run of 0.6.0](where-the-time-goes.md) showed takeovers that waited for other lanes' brokers, and healthy workers that were demoted and evicted.
The lane's own takeover and the controller are to end both, but they have run only on one machine, where a trip takes no time and all nodes are slow together.
Do they hold with 48 workers on machines of their own, beside 0.6.0 on the same machines, and what is the longest wait now?
