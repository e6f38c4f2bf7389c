# guards-6: `key` showed old state after a restart

See [history-3](history-3.md).
