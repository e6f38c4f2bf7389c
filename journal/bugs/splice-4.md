# splice-4 and J-1: no going back past a takeover

If a loss of input reached back to before a resized job's first seal, no restore point was whole, and the operator had to keep the state.
The exchanges after a damaged source then had to be given up, so their bins could miss surviving input or count it twice. Answers to lost input stood in the sinks, 547 in one run.
Output that a sink lost from before the takeover was never sent again, although its input had survived (J-1). The simulator and real runs showed both, and the outside check of promises showed the first again.

The cause was that the former layout's files and topics were deleted as soon as the new one had a point, and that nothing could take a takeover back.
The former layout is now kept, and `accept-loss` goes back to it. [Going back past a resize](../undoing-a-resize.md) has the design, the other options and the cost.

`ResizeLossTest.aJobGoesBackPastItsTakeover` shows both. `theJobGoesOnAfterAnyLoss` now demands that going back succeeds, with every input answered, unless state was kept before.

At first a replay that differs, `skip --force` and `set-time-back` did not undo a resize, since they name bins and offsets of the present layout. They do now.
An offset counts only in a partition that the former layout reads too, since any other lane began after all of that layout's seals. The bins do not matter, because all output since the point is compared again.
`FormerLayoutTest` shows that for all three.
