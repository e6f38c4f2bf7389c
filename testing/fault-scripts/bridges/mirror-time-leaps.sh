#!/usr/bin/env bash
# connectors-2: a bridged topic is written ten times a second, an hour behind. One wait of over 5 s makes the bridge's time
# leap to the present, for good. FAULT chooses the wait:
#   transaction (the default)  one transaction in one partition stays open for 8 s
#   broker                     the leader of one partition is killed, in a cluster of three brokers
#   pause                      the one worker is paused for 8 s
#   none                       no wait; see mirror-just-behind.sh
# CONTROL=1 leaves the wait out.
. "$(dirname "$0")/lib.sh"
FAULT=${FAULT:-transaction}; LAG=${LAG:-3600000}; RUN=40; HOLD=-1
build TimesJob
if [ "$FAULT" = broker ]; then
    brokers 3; kit topic events 0,1,2/2,1,0 min.insync.replicas=2 || broken topic
else
    brokers 1; kit topic events 2x0 || broken topic
fi
[ "$FAULT" = transaction ] && HOLD=$([ "$CONTROL" = 1 ] && echo 500 || echo 8000)
# Without the setting, transactions on these stock brokers are refused.
up TimesJob --param lateness=$((LAG + 1000))ms --set kafka.tidewater.broker.keeps.markers=true
"${CLIENT[@]}" Mirror "$K" "$LAG" $RUN "$HOLD" & feed=$!; PIDS+=($feed)
if [ "$FAULT" = broker ] && [ "$CONTROL" != 1 ]; then kit dump times 200 60 > /dev/null; kill -9 "${BROKER[2]}"; fi
if [ "$FAULT" = pause ] && [ "$CONTROL" != 1 ]; then
    kit dump times 200 60 > /dev/null; worker=$(pid_of worker-0); kill -STOP "$worker"; sleep 8; kill -CONT "$worker"
fi
wait $feed || broken "the producer failed"
N=$((RUN * 20))
kit dump times $N 60 > "$WORK/times"
[ "$(wc -l < "$WORK/times")" = $N ] || { tw status; broken "$(wc -l < "$WORK/times") outputs of $N"; }
grep '^a ' "$WORK/times" | awk 'NR % 40 == 1 { printf "record %3d of key a: its logical time is %d ms after its timestamp\n", NR, $3 - $2 }'
echo "status: $(tw status | grep -c -i problem) problems; verify: $(tw verify 2>&1 | tail -1)"
off=$(awk '$3 != $2' "$WORK/times" | wc -l)
if [ "$off" -gt 0 ]; then echo "BUG: $off of $N records lost their own time, and took the present"; exit 1; fi
echo "OK: all $N records kept their own time"
