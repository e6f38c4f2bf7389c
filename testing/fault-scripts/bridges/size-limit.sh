#!/usr/bin/env bash
# connectors-4: compression gets a record of any size into Kafka, even one that is larger than a worker's memory.
# Each acknowledged record of up to 4 MiB must count once. Each larger one must get one reject that gives the limit and
# an offset, at which the record is still whole. That must hold after a replay too, and `verify` must agree.
# The second argument is source or bridge.
. "$(dirname "$0")/lib.sh"
INPUT=${2:-source} LIMIT=4194304
build SizeJob; brokers 1
[ "$INPUT" = source ] || kit topic uploads 2x0 max.message.bytes=9000000 || broken topic
MEMORY=400m up SizeJob --param input="$INPUT"

# send PARTITION BYTES CODEC: a record whose key and value have that size together. The one key is misplaced in one partition.
send() {
    head -c $(($2 - 5)) /dev/zero | tr '\0' x > "$WORK/value"
    kcat -b "$K" -P -t uploads -p "$1" -k truck -z "$3" -X message.max.bytes=1000000000 "$WORK/value" || broken "send $*"
    echo $(($2 - 5)) >> "$WORK/$([ "$2" -le $LIMIT ] && echo fit || echo unfit)"
}
for partition in 0 1; do
    for codec in none gzip; do send $partition $LIMIT $codec; send $partition $((LIMIT + 1)) $codec; done
    for codec in gzip snappy lz4 zstd; do send $partition 5000005 $codec; done
    [ "$INPUT" = source ] || send $partition 5000005 none
done
send 0 450000000 zstd

bug() { echo "BUG: $*"; exit 1; }
check() {
    send 0 10 none; send 1 11 none
    kit dump sizes "$(wc -l < "$WORK/fit")" 60 | cut -d' ' -f2 | sort > "$WORK/sizes"
    sort "$WORK/fit" | diff - "$WORK/sizes" || bug "$1, the records within the limit have not each counted once"
    kcat -b "$K" -C -t size.rejects -e -q -f '%h\n' | grep -ao 'tidewater.reason=[^,]*' | tee "$WORK/reasons"
    grep -v "more than $LIMIT bytes" "$WORK/reasons" && bug "$1, a reject does not give the limit"
    sed -E 's/.*see offset ([0-9]+) of [^0-9]*([0-9]+).*/\1 \2/' "$WORK/reasons" > "$WORK/places"
    sort "$WORK/places" | uniq -d | grep . && bug "$1, a record has two rejects"
    while read -r offset partition; do
        kcat -b "$K" -C -t uploads -p "$partition" -o "$offset" -c 1 -e -q -f '%S\n' -X fetch.message.max.bytes=1 \
            -X queued.min.messages=1 -X receive.message.max.bytes=2000000000
    done < "$WORK/places" | sort > "$WORK/originals"
    sort "$WORK/unfit" | diff - "$WORK/originals" || bug "$1, the rejects do not lead to the records that are over the limit"
}
check "at first"
grep -rl OutOfMemoryError "$D" --include='*.log' && bug "a node ran out of memory"
kill -9 "$(pid_of worker-0)"; tw node start worker-0 > /dev/null || broken restart
check "after a replay"
tw verify || bug "verify fails"
echo "OK: $(wc -l < "$WORK/fit") records counted, and $(wc -l < "$WORK/unfit") over the limit have a reject that leads to them"
