# guards-8: A passphrase was taken in `--set`

- **Found by** the outside test of the guards.
- **How it showed.** A worker ran with the passphrase of an OAuth key on its command line. `up --set` took any password (K1-41).
- **Cause.** The list of secret words lacked one, and only nodes consulted it.
- **Fix.** Every `--set` goes through `Secrets.refuseOnCommandLine`, and a test holds the list against Kafka's own types. A login without a scheme is hidden in errors too.
- **Cost.** Scripts that gave a password in `--set` need `--config`.
- **Test.** `ConfigFileTest.noneOfKafkasPasswordsMayGoOnACommandLine` and `CommandLineTest`. `SecuredClusterTest` now gives its wrong login in a file.
