#!/usr/bin/env bash
# connectors-6: one record in a bridged topic's history is dated a day ahead of all that follow it. The bridge believes it,
# and all the later history takes that one time. SHAPE chooses the history:
#   seconds (the default)  100 records for each second, dated in whole seconds; CONTROL=1 dates them 10 ms apart
#   large                  records of 300,000 bytes, a second apart; CONTROL=1 makes them 300 bytes
. "$(dirname "$0")/lib.sh"
SHAPE=${SHAPE:-seconds}
build TimesJob; brokers 1
kit topic events 0 || broken topic
start=$(( ($(now) - 3 * 86400000) / 10000 * 10000 ))
if [ "$SHAPE" = seconds ]; then N=6000 STRAY=1010 STEP=10 ROUND=1000 SIZE=1; else N=100 STRAY=20 STEP=1000 ROUND=1 SIZE=300000; fi
[ "$CONTROL" = 1 ] && ROUND=1 SIZE=$((SIZE / 1000 + 1))
filler=$(head -c $SIZE /dev/zero | tr '\0' x)
for i in $(seq 0 $((N - 1))); do
    stamp=$((start + i * STEP / ROUND * ROUND)); key=good
    [ "$i" = $STRAY ] && stamp=$((stamp + 86400000)) key=stray
    echo "0 $stamp $key $stamp $filler"
done | kit send events || broken send
up TimesJob
kit dump times $N 60 > "$WORK/times"
[ "$(wc -l < "$WORK/times")" = $N ] || broken "$(wc -l < "$WORK/times") outputs of $N"
sleep 8
echo "windows of 10 s, as seconds after the first record, with their counts:"
kit dump counts | awk -v start="$start" '$1 == "good" { printf "  %d: %d\n", ($2 - start) / 1000, $3 }'
echo "verify: $(tw verify 2>&1 | tail -1)"
off=$(awk '$2 != $3' "$WORK/times" | wc -l)
if [ "$off" -gt 0 ]; then echo "BUG: $off of $N records did not count at their timestamps"; exit 1; fi
echo "OK: all records kept their time"
