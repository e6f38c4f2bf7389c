# dashboard-12: A dead broker is first called slow, and a dead coordinator has no name

- **How it shows.** Kill a broker of a local cluster. Two seconds later `status` called it "much slower than its peers", and from four seconds on "down or behind". Kill a spare coordinator, and it says "no worker reaches the coordinator at 127.0.0.1:7031".
- **Cause, by reading.** Until Kafka takes the broker to be down, `SlowBrokers` sees only that its copies trail. Workers report the coordinators that they cannot reach by address.
- **Open.** It has no test.
