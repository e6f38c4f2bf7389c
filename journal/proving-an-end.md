# Whom to ask before believing a partition's end

## The problem

A bridge, a lease and a takeover each conclude something from a record's absence, so they need an end that no deposed leader gave. `EndProof` asked the in-sync
replicas to confirm the leader's epoch. But it had that list from a broker, which could be as stale as the leader. A replica that had caught up since, and had
then been elected, was never asked ([tally-1](bugs/tally-1.md)). With three scripted brokers, the proof gave 11 where the log ended at 21.

## The options

| Rule | Result |
|---|---|
| Every replica must confirm. | It is exact, but one dead broker stops every lease, and so the job. Not built. |
| Most replicas must confirm. | A follower that is cut off with the leader outvotes a successor that we can reach. Not built. |
| Ask the controllers. | Clients cannot reach them on a managed cluster. Not built. |
| Read each topic's `min.insync.replicas`, and excuse fewer silent replicas than that. | Kafka's default is 1, so time stands still in each restart of a broker. Chosen later, for bridges alone. |
| Ask every replica, take one later epoch as a veto, and excuse one silent replica that is out of sync. | Chosen. |

## Why the chosen rule is enough

A record is saved once two replicas have it. If a later leader has saved one, two replicas know its epoch, and at most one of them is excused. So the proof does not
rest on the list of in-sync replicas at all. Tidewater's own topics acknowledge nothing before it is saved.

A bridged topic may acknowledge a record that only its leader has. A bridge therefore waits for every replica that Kafka lists as alive. If the topic's `min.insync.replicas` is 1, it waits for a dead one too. Other proofs wait 300 ms for a live one's veto.

## Wrong guesses

It seemed enough to add the other replicas to those that are asked. But the two stale ones can answer first, and a refusal is only retried, so the third would have
been excused as silent. The veto therefore raises the epoch in the partition's route, which holds every request until some broker names the new leader.

The first version also took a replica for silent if it answered that the epoch was too *new* for it. A true leader beside two stale replicas then got no proof.

## Cost

Nothing while all replicas are in sync. A fenced one holds up only the bridge of a topic that lets one replica acknowledge a record. A replica that is catching up gets one request for each proof. If a worker cannot reach it,
each proof takes 300 ms, and a bridge waits. A partition with four or more replicas has no proof while two of them are down.
