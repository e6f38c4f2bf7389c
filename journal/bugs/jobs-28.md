# jobs-28: a stream's readers shared one value

- **Found by** reading the code, in the outside test of users' jobs.
- **How it showed.** Two operators read one stream, and the first changed the value. The second saw that change. Every run did the same, so `verify` passed.
  A sliding window did likewise with an `add` or a `reduce` that changed its value.
- **Cause.** `Program.readersOf` and the reference handed the same object to each reader. Within a stage a value has no codec to copy it with.
- **Fix.** From rules 4, `SharedValue` notes what each of the value's objects holds. Before each further reader it remakes those that were changed, and those that lead to them.
  If it cannot, the input is rejected.
- **Ways that lost.** A deep copy for each reader would break jobs that compare constants with `==`. Undoing a change in place would write to objects that other threads may use.
- **Cost.** At each fork, and in each sliding window, time in proportion to all that the value leads to, also if that is a large constant table. The fleet job has such a fork. It was not timed.
- **Not covered.** What a lambda has captured, and objects of the JDK that cannot be looked into, such as an iterator, a stream or a `Random`. The manual says so.
- **Test.** `ReadersTest`, `SharedValuesTest` and `SharedValueTest`
