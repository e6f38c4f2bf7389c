#!/usr/bin/env bash
# A sink keeps output for 20 s. The job is killed while it sends, and stays down for a minute.
. "$(dirname "$0")/../restore-points/lib.sh"

create --set broker.log.initial.task.delay.ms=0 --set input-retention=10s
"$JAVA_HOME/bin/java" -cp "$REL/lib/*" "$(dirname "$0")/SetTopic.java" "$KAFKA" out retention.ms 20000 || broken retention
kcat -C -b "$KAFKA" -t out -q -u -f '%k %s\n' > "$WORK/live" &
CONSUMER=$!
send 8
for _ in $(seq 100); do seq -f 'k%g:x' 50; sleep 0.05; done |
    kcat -P -b "$KAFKA" -t in -K: -X enable.idempotence=true -X partitioner=murmur2 &
sleep 3
kill_nodes 'worker|coordinator'
wait $! || broken kcat
sleep 60
tw up | tail -1
sleep 15
kill $CONSUMER
[ -z "$(tw accept-loss --json)" ] || shows "the job reports a loss"
diff <(for key in $(seq 50); do seq -f "k$key %g" 108; done | sort -s -k1,1) <(sort -s -k1,1 "$WORK/live") > /dev/null ||
    shows "the consumer has missing or repeated output"
for _ in $(seq 90); do
    [ "$(kcat -C -b "$KAFKA" -t out -e -q | wc -l)" = 0 ] && echo "All 5400 outputs came once, and were then trimmed." && exit 0
    sleep 1
done
shows "the sink is never trimmed"
