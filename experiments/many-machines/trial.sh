# shellcheck shell=bash disable=SC2154
# The load, moves and faults, for host.sh. RATE, VEHICLES and STATE size the load.

# Seconds into the run at which each phase begins.
STEADY=30 MOVE=50 RETURN=100 KILL=130 LOSS=155 END=185
paused=$((workers * 3 / 10 + 1)) killed=$((workers * 6 / 10 + 1))

at() { sleep "$(awk -v due=$((zero + $1)) -v now="$EPOCHREALTIME" 'BEGIN {print (due > now ? due - now : 0)}')"; }

load() {
    local shard
    shard=$(place "${clients[@]}") || return 0
    # shellcheck disable=SC2086
    tidewater load --shard "$shard/${#clients[@]}" --rate "$RATE" --vehicles "$VEHICLES" --state "$STATE" \
        --seed "${SEED:-1}" ${LOAD_OPTIONS:-} "$@" 2>>"$RESULTS/load.log" | tail -n 1
}

# Alerts and windows are timed across two clocks.
clocks() {
    if directs; then "$(dirname "$0")/clocks"; else sleep 2 && "$(dirname "$0")/clocks" "${coordinators[0]}" | tee "$RESULTS/clock.txt"; fi
}

floor() {
    zero=$1
    at 0 && load --floor --duration 25s --log "$RESULTS/floor.hlog"
}

prefill() {
    place "${clients[@]}" >/dev/null || return 0
    until call GET status | grep -q '"running":true'; do sleep 1; done
    load --prefill --duration 0s --patience 3m
}

# Each line has the time, the machine's busy and total ticks, its bytes in and out, and a coordinator's ticks and the
# bytes on its links.
count() {
    local second pid
    pid=$(cat "$DIR"/coordinator-*.pid 2>/dev/null)
    for ((second = 0; second <= END; second += 5)); do
        at $second
        echo $second "$(awk '/^cpu / {busy = $2 + $3 + $4 + $7 + $8; print busy, busy + $5 + $6 + $9}' /proc/stat)" \
            "$(awk 'NR > 2 && !/lo:/ {got = $2 > got ? $2 : got; sent = $10 > sent ? $10 : sent} END {printf "%.0f %.0f", got, sent}' /proc/net/dev)" "${pid:+$(coordinator_counts "$pid")}"
    done >"$RESULTS/counts.txt"
}

coordinator_counts() {
    awk '{printf "%d ", $14 + $15}' "/proc/$1/stat"
    ss -tinH sport = :7030 | grep -oE 'bytes_(received|sent):[0-9]+' | awk -F: '{sum += $2} END {printf "%.0f", sum}'
}

note() { echo "$(($(date +%s) - zero)) $*"; }

# await WHAT DEADLINE
await() {
    until call GET status | grep -q '"movesPending":0,' || [ "$(date +%s)" -ge $((zero + $2)) ]; do sleep 1; done
    note "$1 $(call GET status | jq -c '{term, movesPending, handoffs, handoffsFellBack, problems: .problems[:2]}')"
}

# Drains every tenth worker, and then gives them their share back.
direct() {
    local index
    at $((MOVE - 5)) && call GET status >"$RESULTS/status.json"
    at $MOVE
    for ((index = 2; index < workers; index += 10)); do call POST "drain?worker=$(worker $index)"; done |
        jq -sc '{bins: map(.bins) | add, bytes: map(.bytes) | add}'
    await drained $((RETURN - 5))
    at $((RETURN - 4))
    for ((index = 2; index < workers; index += 10)); do call POST "undrain?worker=$(worker $index)" >/dev/null; done
    at $RETURN && call POST rebalance | jq -c '{bins, bytes, expectedMs}'
    await rebalanced $((KILL - 1))
    at $END && await ended $END
    call GET latency >"$RESULTS/latency.json"
}

# One worker is paused for 10 s during the second move, one is killed, and then one in twenty.
suffer() {
    local pid
    pid=$(cat "$DIR/$(worker "$1").pid")
    if [ "$1" = $paused ]; then
        at $((RETURN + 1)) && kill -STOP "$pid"
        at $((RETURN + 11)) && kill -CONT "$pid"
    elif [ "$1" = $killed ]; then
        at $KILL && kill -KILL "$pid"
    elif [ $(($1 % 20)) = 5 ]; then
        at $LOSS && kill -KILL "$pid"
    fi
}

run() {
    zero=$1
    local index
    echo "$zero" >"$RESULTS/zero"
    count &
    for index in $(own_workers); do suffer "$index" & done
    if directs; then direct | tee "$RESULTS/moves.txt"; fi
    at 0 && load --duration "${END}s" --watch "$(worker $paused),$(worker $killed)" --log "$RESULTS/run.hlog"
    wait
}

# The workers make way, and each of their first machines, or of CHECKERS, checks one lane.
# Wait until the last windows have closed.
verify() {
    local shard checkers
    read -ra checkers <<<"${CHECKERS:-${machines[*]:0:LANES}}"
    cat "$DIR"/worker-*.pid 2>/dev/null | xargs -r kill -KILL 2>/dev/null
    shard=$(place "${checkers[@]}") || return 0
    JAVA_TOOL_OPTIONS=-XX:MaxRAMPercentage=80 tidewater verify --shard "$shard/${#checkers[@]}" --run last \
        --patience 3m >"$RESULTS/verify.txt" 2>&1
}

# For workers whose disks are too full for the faults above. The last worker is kept empty until it takes a tenth of the
# first one's bins, and then the second is killed.
reserve() { ! directs || call POST "drain?worker=$(worker $((workers - 1)))" >/dev/null; }

run_dense() {
    zero=$1 killed=1 paused=1
    echo "$zero" >"$RESULTS/zero"
    count &
    if [ "$(own_workers)" = $killed ]; then at $KILL && kill -KILL "$(cat "$DIR/$(worker $killed).pid")" & fi
    if directs; then
        at $((MOVE - 5)) && call GET status >"$RESULTS/status.json"
        call POST "undrain?worker=$(worker $((workers - 1)))" >/dev/null
        at $MOVE && call POST "move?bins=1-$((BINS / workers / 10))&worker=$(worker $((workers - 1)))" | jq -c '{bins, bytes}'
        await moved $((KILL - 1))
    fi | tee "$RESULTS/moves.txt"
    at 0 && load --duration "${END}s" --watch "$(worker $killed)" --patience 3m --log "$RESULTS/run.hlog"
    wait
}
