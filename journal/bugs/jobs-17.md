# jobs-17: an endless loop over cold state was never stopped

The outside test of users' jobs found it. Each cold cell began the call, and its limit, anew. It has the cause, the fix and the tests of
[jobs-11](jobs-11.md). The script's input is now rejected after 10 s of processor time, and the other keys go on.
