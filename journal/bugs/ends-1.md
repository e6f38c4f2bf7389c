# ends-1: A bin went back past a checkpoint that holds lost input, and dropped new output

- **Found by** the outside test of restores.
- **How it showed.** Kafka and the store were put back, and the loss was accepted before the store was repaired. 204 of 282 new inputs had no output, and `status` showed no problem.
- **Cause.** `BinLoader` replaced the damaged checkpoint with an earlier one or the lane's start, and replayed only the input that had survived. The bin's ordinals were then lower than those already sent, so new output passed for a repeat.
- **Test.** `LostInputCheckpointTest`
