# console-4: counters were too low with over 32 names

- **Found by** the outside test of the guards and the console.
- **How it showed.** Each of 50 names was counted 100 times, and those shown had as few as 47.
- **Cause.** Each bin kept the first 32 names that it met, so a name's sum lacked the bins that had folded it.
- **Fix.** Every level keeps the 32 names that sort first. A name among those of a sum is then among those of each part.
- **Cost.** A shown name can give way to one that sorts earlier. What a bin had folded under 0.5.0 stays in `(other)`.
- **Test.** `CountsTest`

Folding any name that some bin lacks would be exact too, but with 16 bins it would show almost no name.
