# audit-2: two upgrades got past the refusal about timer tags

- **Found by** the outside check of clients' records, by reading `GraphShape`.
- **How it showed.** One upgrade removed a function's `onTimer`, and the next gave it a first time to live. Both were accepted, so expiry would take stored timers with low tags for its own, as in jobs-10.
- **Cause.** An upgrade was compared only with the version before it, but timers outlast versions.
- **Fix.** If an operator without timers gains a time to live or becomes a built-in one, every earlier version is checked for an `onTimer` there.
- **Cost.** Such an upgrade loads all of the job's versions, and is refused even if the old timers have all fired, or their version was overridden before it ran ([berth-4](berth-4.md)). A job that has already taken both steps stays as it is.
- **Test.** `VersionStoreTest.timersThatAnyVersionMayHaveSetKeepTheirTags` failed before the fix.
