# K1-6: a total that could not be merged was rejected with all its values

Found by reading the manual and the journal. It has the cause, the fix and the test of [K1-7](K1-7.md): a count cannot fail or outgrow its cell.
