# J-26: other users could read state and the job's secret

- **Found by** reading the code.
- **How it showed.** Savepoints, checkpoints and caches followed the umask.
- **Cause.** Nothing restricted their folders.
- **Fix.** `Folders` makes each with no rights for others. The group keeps what the umask allows, since nodes and operators may be different users.
- **Cost.** A reader outside the group needs to be let in. Folders that exist keep their modes.
- **Test.** `SavepointTest.otherUsersCannotReadIt`
