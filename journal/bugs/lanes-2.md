# lanes-2: partitions that are added to a source by hand

- **What happens.** Each node asks for its topics' descriptions at least every 5 s. Once it sees more partitions than the job recorded, it reads that topic no more, and `status` says why.
- **The gap.** A producer that learns of a new partition first can write there while the job still answers. Those answers lack its records. We know that from the code, and have not provoked it.
- **Why it stays.** To close it, a source would have to get a fresh description before each step of time, as a bridge with its own timestamps does. That adds a round trip to every event, and a broker's description can itself be behind.
- **The way on.** `savepoint offline` used to refuse such a topic, which stranded the state even of a job that was down at the time. It now accepts it, but still demands that all input in the old partitions was answered.
  Under load that will not hold, and no command cuts the job at the time where it stopped.
- **Runs.** The scene `meddled` of `experiments/resizes` first gave four sinks more partitions, killed all nodes and added lanes. All 238,981 outputs were right.
  It then gave the idle source more partitions, and sent 100 records to a new one. The job stopped, and after an offline savepoint and a restore all 5,100 keys went on rightly.
