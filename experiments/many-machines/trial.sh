# shellcheck shell=bash disable=SC2154
# The load, moves and faults, for host.sh. RATE, VEHICLES and STATE size the load.

# Seconds into the run at which each phase begins. With END=120 the run has no faults, and with END=60 no drain.
STEADY=30 MOVE=60 RETURN=${RETURN:-120}
KILL=$((RETURN + 25)) SLOW=$((RETURN + 50)) LOSS=$((RETURN + 80)) END=${END:-$((RETURN + 110))}
# The floor comes before the run. Its first 20 seconds do not count.
FLOOR=-40
paused=$((workers * 3 / 10 + 1)) killed=$((workers * 6 / 10 + 1)) slowed=$((workers * 8 / 10 + 1))

at() { sleep "$(awk -v due=$((zero + $1)) -v now="$EPOCHREALTIME" 'BEGIN {print (due > now ? due - now : 0)}')"; }
note() { echo "$(($(date +%s) - zero)) $*"; }

# A heap that grows would stall on fresh pages, and that would look like the job's latency.
load() {
    local shard
    shard=$(place "${clients[@]}") || return 0
    # shellcheck disable=SC2086
    JAVA_TOOL_OPTIONS="-Xms512m -Xmx512m -XX:+AlwaysPreTouch" tidewater load --shard "$shard/${#clients[@]}" --rate "$RATE" \
        --vehicles "$VEHICLES" --state "$STATE" --seed "${SEED:-1}" ${LOAD_OPTIONS:-} "$@" 2>>"$RESULTS/load.log" | tail -n 1
}

# Alerts and windows are timed across two clocks.
clocks() {
    if directs; then "$here/clocks"; else sleep 2 && "$here/clocks" "${coordinators[0]}" | tee "$RESULTS/clock.txt"; fi
}

# The share of the processors' time that the host takes away while all are busy.
stolen() {
    local core
    for ((core = 0; core < $(nproc); core++)); do timeout 5 sh -c 'while :; do :; done' & done
    vmstat 4 2 | awk 'END {print $17 "% stolen"}'
    wait
}

prefill() {
    if directs; then tidewater load --floor --duration 0s; fi
    place "${clients[@]}" >/dev/null || return 0
    until call GET status | grep -q '"running":true'; do sleep 3; done
    load --prefill --duration 0s --patience 3m
    note prefilled
}

# A bare relay stands in for each worker, on its machine.
floor() {
    local index
    for index in $(own_workers); do
        at $((FLOOR - 5))
        JAVA_TOOL_OPTIONS="-Xms256m -Xmx256m -XX:+AlwaysPreTouch" tidewater load relay --shard "$index/$workers" \
            --duration 47s >>"$RESULTS/relay.txt" 2>&1 &
    done
    at $FLOOR && load --floor --no-relay --duration 33s --patience 3s --log "$RESULTS/floor.hlog"
}

# Keeps what the report needs to say where the time went.
observe() {
    local second pid
    echo "$zero" >"$RESULTS/zero"
    echo "FLOOR=$FLOOR STEADY=$STEADY MOVE=$MOVE RETURN=$RETURN KILL=$KILL SLOW=$SLOW LOSS=$LOSS" >"$RESULTS/phases"
    "$here/sample" $((zero + FLOOR)) $((zero + END)) >"$RESULTS/machine.jsonl" &
    if pid=$(cat "$DIR"/broker-*.pid 2>/dev/null); then
        timeout $((zero + END + 2 - $(date +%s))) "$JAVA_HOME/bin/java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 \
            "$here/BrokerCounts.java" "$pid" >"$RESULTS/requests.jsonl" &
    fi
    directs || return 0
    for ((second = FLOOR; second <= END; second += 1 + workers / 200)); do
        at $second && echo "{\"second\":$((zero + second)),\"status\":$(call GET status | grep . || echo null)}"
    done | gzip -1 >"$RESULTS/status.jsonl.gz" &
}

# await WHAT DEADLINE
await() {
    until call GET status | grep -q '"movesPending":0,' || [ "$(date +%s)" -ge $((zero + $2)) ]; do sleep 1; done
    note "$1 $(call GET status | jq -c '{term, movesPending, handoffs, handoffsFellBack, binsWithoutStandby, problems: .problems[:2]}')"
}

# Drains every tenth worker, and then gives them their share back.
direct() {
    local index
    await ready 0
    [ "$END" -gt $MOVE ] || return 0
    at $MOVE
    for ((index = 2; index < workers; index += 10)); do call POST "drain?worker=$(worker $index)"; done |
        jq -sc '{bins: map(.bins) | add, bytes: map(.bytes) | add, copyBytes: map(.copyBytes) | add}'
    await drained $((RETURN - 5))
    [ "$END" -gt $RETURN ] || return 0
    at $((RETURN - 4))
    for ((index = 2; index < workers; index += 10)); do call POST "undrain?worker=$(worker $index)" >/dev/null; done
    at $RETURN && call POST rebalance | jq -c '{bins, bytes, copyBytes, expectedMs}'
    await rebalanced $((KILL - 1))
    at "$END" && await ended "$END"
}

# One in twenty is lost. Two of those share a lane, and so some bins' only copies, as is likely among hundreds.
is_lost() { [ "$1" = 6 ] || { [ $(($1 % 20)) = 5 ] && [ $(($1 + 20)) -lt $((workers > 25 ? workers : 26)) ]; }; }

# slow PID   lets a process run for a tenth of the next 20 s.
slow() {
    local until=$((SECONDS + 20))
    while ((SECONDS < until)); do
        kill -STOP "$1" && sleep 0.09
        kill -CONT "$1" && sleep 0.01
    done
}

# One worker is paused for 10 s during the second move, one is killed, one is slowed, and then many are killed.
suffer() {
    local pid
    [ "$END" -gt $RETURN ] || return 0
    pid=$(cat "$DIR/$(worker "$1").pid")
    if [ "$1" = $paused ]; then
        at $((RETURN + 1)) && kill -STOP "$pid"
        at $((RETURN + 11)) && kill -CONT "$pid"
    elif [ "$1" = $killed ]; then
        at $KILL && kill -KILL "$pid"
    elif [ "$1" = $slowed ]; then
        at $SLOW && slow "$pid"
    elif is_lost "$1"; then
        at $LOSS && kill -KILL "$pid"
    fi
}

run() {
    local index
    for index in $(own_workers); do suffer "$index" & done
    if directs; then at 0 && direct | tee "$RESULTS/moves.txt"; fi
    at 0 && load --duration "${END}s" --watch "$(worker $paused),$(worker $killed),$(worker $slowed)" --log "$RESULTS/run.hlog"
}

# The workers make way, and each of their first machines, or of CHECKERS, checks one lane.
# Wait until the last windows have closed.
verify() {
    local shard checkers
    read -ra checkers <<<"${CHECKERS:-${machines[*]:0:LANES}}"
    cat "$DIR"/worker-*.pid 2>/dev/null | xargs -r kill -KILL 2>/dev/null
    shard=$(place "${checkers[@]}") || return 0
    JAVA_TOOL_OPTIONS="-Xmx${CHECKER_HEAP:-2500m} -Xmn400m" tidewater verify --shard "$shard/${#checkers[@]}" --run last \
        --patience 3m >"$RESULTS/verify.txt" 2>&1
    note verified
}

prepare() {
    start && note started
    prefill
}

# measure TIME   The run begins at that Unix time. It should be a multiple of 10, 50 s away or more, and after the store has
# taken the prefill. With UNCHECKED=1 it only counts the scores.
measure() {
    zero=$1
    observe
    floor
    run
    [ -n "${UNCHECKED:-}" ] || { at $((END + 18)) && verify; }
}
