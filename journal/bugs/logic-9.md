# logic-9: the copy of a shared value behaved otherwise than the value

- **Found by** the outside test of users' jobs.
- **How it showed.** A wrapped map no longer ignored case, a comparator read the original's map, and a set no longer found its element.
- **Cause.** A wrapper gave way to a linked map. A clone kept its comparator. A set within a circle was filled before its elements were whole.
- **Fix.** From rules 6 on, `Shell` remakes what a wrapper wraps and wraps it again. `Comparators` rejects the input if a comparator reads anything that is being copied, since a lambda cannot be remade. Sets, maps and queues that may lie in a circle are filled again at the end.
- **Cost.** Only inputs that already need a copy pay.
- **Test.** `FaithfulCopyTest`

A copy of a `ConcurrentHashMap` may still iterate in another order, which is the rest of [copies-1](copies-1.md).
