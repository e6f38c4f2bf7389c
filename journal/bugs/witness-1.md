# witness-1

See [topics-3](topics-3.md).
