# engine-2: one machine's clock outvoted all others

- **Found by** the outside test of the engine.
- **How it showed.** A machine with a broker and a worker was an hour ahead for ten seconds, and a lane leapt by 3,599 s, although five of seven nodes were right.
- **Cause.** A worker often hears one broker only. Its machine then had two of three votes.
- **Fix.** A node and one broker no longer take its `AgreedClock` off a course that its peers keep. A worker confirms no stamp that the leader's time contradicts. A leader that several workers contradict rules on nothing until a second broker bears it out, and sends ticks to hear more brokers.
- **What remains.** A worker that starts on such a machine can confirm a stamp before it has first heard the leader.
- **Cost.** Stamps in doubt wait for up to five seconds after such a step on the leader's machine.
- **Test.** `AgreedClockTest`.
