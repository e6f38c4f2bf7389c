# Terabytes on many machines

## The question

A run of 400 workers holds about 1,150 cores, so each minute costs 19 core-hours, and two such runs must fit in 840. One of them must hold a terabyte.
Can the store lie on the workers' machines, so that seeding, copying and checking 2.6 GB a worker add no more than a minute or two?
A trial with twelve workers at that density is to time each step, and to show how busy each role's machines are.
