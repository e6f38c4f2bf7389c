# engine-2: one machine's clock outvoted all others

- **Found by** the outside test of the engine.
- **How it showed.** A machine with a broker and a worker was an hour ahead for ten seconds, and a lane leapt by 3,599 s, although five of seven nodes were right.
- **Cause.** A worker often hears one broker only. Its machine then had two of three votes.
- **Fix.** A node and one broker no longer take its `AgreedClock` off a course that its peers keep. A worker confirms no stamp that the leader's time contradicts. A leader that several workers contradict rules on nothing until a second broker bears it out, and sends ticks to hear more brokers.
- **Cost.** Stamps in doubt wait for up to five seconds after such a step on the leader's machine.
- **Test.** `AgreedClockTest`.

A worker that started on such a machine could still confirm a stamp before it had heard the leader. It now waits for the leader's time or a second broker's (`ConfirmationTest`). See [clocks in dispute](../clocks-in-dispute.md).
