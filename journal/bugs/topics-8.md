# topics-8

See [topics-5](topics-5.md).
