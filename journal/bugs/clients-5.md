# clients-5: A restart doubled `JAVA_TOOL_OPTIONS`

- **Found by** the outside test of clients and secured set-ups.
- **How it showed.** With a debugger's agent there, one hanging input ended both workers.
- **Cause.** As in [clients-4](clients-4.md): the JVM's list of flags has those of the environment in it.
- **Fix.** The same.
- **Cost.** None.
- **Test.** `RestartTest`
