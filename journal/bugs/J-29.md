# J-29: revoking the token took a restart of every node

- **Found by** a reading of the manual.
- **Cause.** Each node read its `token-file` once.
- **Fix.** A token from a file is read whenever it is shown or checked, and the read-only one is derived from it each time. A coordinator looks once a second for links that had shown another token, and closes them.
  While the file holds no token, as in the midst of being written, the last one stays in force and the log says so.
- **Options.** Links could have been left open, which would spare the workers a reconnection. But a link that was opened with a leaked token would then last for ever.
- **Cost.** A small file is read for each call of the API, for each connection, and once a second. Replacing the file now takes effect at once, and no longer at the next start.
- **By design,** the read-only token changes only with the cluster's own. A token in the environment cannot change while its process runs.
- **Tests.** `ReadOnlyTokenTest.aNewTokenInTheFileRevokesBothFormerOnesWithoutARestart`, `LinkTest.aLinkEndsWithItsTokenAndReturnsWithTheNewOne`
