# K2-52: two rules that no test guarded

See [K1-42](K1-42.md).
