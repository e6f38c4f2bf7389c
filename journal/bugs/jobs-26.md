# jobs-26: a library's bounded queue grew without end in state

Found by reading the code, in the outside test of users' jobs. It has the cause, the fix and the test of [jobs-6](jobs-6.md).
