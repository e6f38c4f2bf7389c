# berth-4: a version that never ran can forbid a time to live

- **Found by** the outside test of the fix to [audit-2](audit-2.md).
- **How it showed.** A scheduled version had an `onTimer`, and was overridden before its time. A later upgrade that gave the function a time to live was refused.
- **Not changed.** The manual's rule is about any version, and a refusal loses nothing. It is kept as a cost of that fix: put the state in a new operator.
