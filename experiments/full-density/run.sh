# shellcheck shell=bash disable=SC2154
# A run at full density: seed, copy, load, a move, a kill, and the check. On every machine at once, in the environment
# that many-machines/README.md describes:   many-machines/host.sh source full-density/run.sh
STEADY=25 MOVE=45 KILL=75 END=105
killed=5 LOGS=$RESULTS PATIENCE=3600

status() { call GET status | jq -c "$1"; }
stamp() { echo "$((SECONDS / 60)):$(printf %02d $((SECONDS % 60))) $*"; }
# await WHAT DEADLINE
await() {
    until status_has '.movesPending == 0' || ((EPOCHSECONDS >= zero + $2)); do sleep 1; done
    echo "$((EPOCHSECONDS - zero)) $1 $(status '{term, movesPending, handoffs, handoffsFellBack, binsWithoutStandby, problems: .problems[:2]}')"
}
# The other machines learn of each step from a file in the store.
sign_url() { echo "http://${stores[0]}:5334/tidewater/signs/$1"; }
s3() { curl -sf -m 5 --aws-sigv4 aws:amz:us-east-1:s3 -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" -K <(echo "user = $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY") "$@"; }
announce() { until s3 -X PUT --data "${2:-yes}" "$(sign_url "$1")"; do sleep 1; done; }
heard() { until s3 "$(sign_url "$1")"; do sleep 1; done; }

# The store's machines are the bottleneck, so each worker's has a gateway that stores nothing. That saves a hop.
start_gateway() {
    heard created >/dev/null
    start_store
    if [ "$HOST" = "${machines[0]}" ]; then
        until [ "$(members | wc -l)" = $((${#stores[@]} + ${#machines[@]})) ]; do sleep 1; done
        # shellcheck disable=SC2046
        garage layout assign -z one --gateway $(garage status | awk '/NO ROLE/ {print $1}') && garage layout apply --version 2
        garage repair -a --yes tables
    fi >>"$RESULTS/store-setup.txt" 2>&1
    sed -i 's|^\(store-route.*//\).*:|\1127.0.0.1:|' "$DIR/fleet.conf"
    until s3 http://127.0.0.1:5334/tidewater/signs/created >/dev/null; do sleep 1; done
}

seed_shard() {
    heard created >/dev/null
    JAVA_TOOL_OPTIONS="-Xms600m -Xmx600m -Djava.util.concurrent.ForkJoinPool.common.parallelism=3" \
        tidewater seed --vehicles "$VEHICLES" --state "$STATE" --shard "$1/$workers" && [ "$1" = 0 ] && announce seeded
}

seed() {
    local index
    if directs; then
        until tidewater create; do sleep 2; done
        announce created
    fi
    for index in $(own_workers); do seed_shard "$index" & done
    heard seeded >/dev/null
}

# Until every worker has begun to copy, and none has copied for five seconds.
await_copies() {
    local before=none now
    until status .running | grep -q true; do sleep 1; done
    until now=$(status '[.workers[].account.store | (.RECOVERY.bytes // 0) + (.COPY.bytes // 0) | . / 1e6 | floor]') && [ "$now" = "$before" ] && [[ $now != *[[,]0[],]* ]]; do
        stamp "$now $(status '{binsWithoutStandby, problems}')"
        before=$now
        sleep 5
    done
}

direct_dense() {
    local second
    for ((second = 0; second <= END; second++)); do
        at $second && echo "{\"second\":$second,\"status\":$(call GET status | grep . || echo null)}"
    done | gzip -1 >"$RESULTS/status.jsonl.gz" &
    at $((MOVE - 2))
    local bins to
    bins=$(call GET owners | jq -r --arg from "$(worker 0)" '[.[] | select(.stage == 0 and .worker == $from) | .bin] | .[:length / 10 | floor] | join(",")')
    to=$(worker 1)
    at $MOVE && call POST "move?bins=$bins&worker=$to" | jq -c '{bins, bytes, copyBytes}'
    await moved $((KILL - 1))
    at $END && await ended $END
}

run_seeded() {
    local index
    configure
    acknowledge_stores_at_once
    if index=$(place "${brokers[@]}"); then node broker "broker-$index" --set "broker-id=$index"; fi
    if place "${stores[@]}" >/dev/null; then start_store; fi
    if [ -n "$(own_workers)" ] && ! place "${stores[@]}" >/dev/null; then start_gateway; fi
    seed && stamp seeded
    if index=$(place "${coordinators[@]}"); then node coordinator "coordinator-$index"; fi
    for index in $(own_workers); do node worker "$(worker "$index")"; done
    if directs; then await_copies && announce zero $((($(date +%s) + 15) / 10 * 10)); fi
    zero=$(heard zero)
    echo "$zero" >"$RESULTS/zero" && stamp copied
    vmstat -t 5 $((END / 5 + 3)) >"$RESULTS/vmstat.txt" &
    if own_workers | grep -qx $killed; then at $KILL && kill -KILL "$(cat "$DIR/$(worker $killed).pid")" & fi
    if directs; then direct_dense >"$RESULTS/moves.txt" & fi
    at 0 && load $((END + 600)) --duration "${END}s" --watch "$(worker $killed)" --patience 2m --log "$RESULTS/run.hlog" | tail -n 1
    if directs; then sleep 15 && announce ended; fi
    heard ended >/dev/null
    df -h "$DIR" && stamp ran
    # The checkers need the workers' memory.
    for index in $(own_workers); do end "$(worker "$index")"; done
    check
    stamp verified
}

run_seeded
