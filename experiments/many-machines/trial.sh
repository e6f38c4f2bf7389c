# shellcheck shell=bash disable=SC2154
# The steps prepare, measure and verify, for host.sh.

# How long after the end of its sending a load may wait for scores.
LAST_SCORES_S=60

# A heap that grows would stall on fresh pages, and that would look like the job's latency.
# load SECONDS OPTION...   gives up after so long.
load() {
    local shard
    shard=$(place "${clients[@]}") || return 0
    # shellcheck disable=SC2086
    JAVA_TOOL_OPTIONS="-Xms512m -Xmx512m -XX:+AlwaysPreTouch" timeout "$1" "$KIT/$LOAD_BUILD/bin/tidewater" load \
        --config "$DIR/fleet.conf" --shard "$shard/${#clients[@]}" --rate "$RATE" --vehicles "$VEHICLES" --state "$STATE" \
        --seed "$SEED" $LOAD_OPTIONS "${@:2}" 2>>"$LOGS/load.log"
}
until_second() { echo $((zero + $1 - EPOCHSECONDS)); }

keeps_time() { [ "$HOST" = "$timekeeper" ]; }
serve_clock() { end clock && launch clock python3 -B "$here/clock.py" serve "$1"; }

# Prints the brokers of each of its partitions.
await_topic() {
    timeout $((PATIENCE > SECONDS ? PATIENCE - SECONDS : 1)) "${small_java[@]}" "$here/Topics.java" "$bootstrap" replicas "$1" 2>"$LOGS/topics.log" ||
        fail "$1 did not appear. $(head -n 1 "$LOGS/topics.log")"
}

prepare() {
    read_script
    rm -f "$RESULTS"/{digest.json.xz,logs.txt.xz}
    trap keep_logs EXIT
    configure
    keep_settings
    if keeps_time || among "${brokers[@]}"; then serve_clock 0; fi
    if [ "$SET_CLOCKS" = 1 ] && ! keeps_time; then python clock set "$timekeeper" "$PATIENCE" || fail "The clock was not set."; fi
    start
    if directs; then
        retry tidewater load --floor --duration 0s
        retry status_has ".running and (.workers | length) == $workers"
        echo "Running after $SECONDS s."
    fi
    if among "${brokers[@]}"; then await_topic fleet.telemetry >"$LOGS/lanes.json"; fi
    if among "${machines[@]}"; then await_topic fleet.floor.out >/dev/null && start_relays; fi
    among "${clients[@]}" || return 0
    retry status_has .running
    load $((PATIENCE - SECONDS)) --prefill --duration 0s --patience 3m || fail "The prefill failed: $(tail -n 2 "$LOGS/load.log")"
    retry status_has '.binsWithoutStandby == 0 and .movesPending == 0'
    [ "$HOST" != "${clients[0]}" ] || python clock link "$timekeeper" >"$DIR/link.json"
    echo "Prefilled after $SECONDS s."
}

# A bare relay stands in for each worker, on its machine. It copies only what comes after its start, so it is started a step early.
start_relays() {
    local index
    for index in $(own_workers); do
        JAVA_TOOL_OPTIONS="-Xms256m -Xmx256m -XX:+AlwaysPreTouch" launch "relay-$index" "$KIT/$BUILD/bin/tidewater" \
            load relay --config "$DIR/fleet.conf" --shard "$index/$workers" --duration 1d
    done
}

floor() {
    local index
    load "$(until_second 0)" --floor --no-relay --start-at $((zero + FLOOR_LOAD)) --duration $((FLOOR_TO - FLOOR_LOAD))s \
        --patience 4s --log "$LOGS/floor.hlog" >"$LOGS/floor.txt"
    at $((FLOOR_TO + 7))
    for index in $(own_workers); do end "relay-$index"; done
}

# It connects before the floor is timed, since that can take half a minute.
run() {
    load "$(until_second $((END + LAST_SCORES_S)))" --start-at "$zero" --duration "${END}s" "${rush[@]}" --log "$LOGS/run.hlog" \
        --watch "$({ victims pause && victims kill && victims slow-worker; } | paste -sd,)" >"$LOGS/run.txt"
}

# trace NAME INPUT OUTPUT FIELD UNTIL   follows a sample of this load machine's first lane.
trace() {
    "${java[@]}" -XX:+UseZGC -Xms256m -Xmx256m "$here/Tracer.java" "$bootstrap" "$2" "$3" "$4" "$(place "${clients[@]}")" \
        $((zero + $5)) >"$LOGS/$1.trace" 2>>"$LOGS/tracer.log"
}

poll_status() {
    local second
    for ((second = FLOOR_FROM; second <= END; second += 5)); do
        at $second && echo "{\"second\":$((zero + second)),\"status\":$(call GET status | grep . || echo null)}"
    done | gzip -1 >"$LOGS/status.jsonl.gz"
    call GET moves >"$LOGS/moves.json"
}

# Starts the instruments, which all end by themselves.
observe() {
    local index from=$((zero + FLOOR_FROM)) to=$((zero + END))
    python sample $from $to >"$LOGS/machine.jsonl" &
    if among "${brokers[@]}" "${clients[@]}"; then python clock follow "$timekeeper" $to "$SET_CLOCKS" >"$LOGS/offsets.jsonl" & fi
    if index=$(place "${brokers[@]}"); then
        "${small_java[@]}" "$here/BrokerRequests.java" "$(cat "$DIR/broker-$index.pid")" $to >"$LOGS/requests.jsonl" &
    fi
    if index=$(place "${clients[@]}"); then
        python clock trips "${brokers[index % ${#brokers[@]}]}" $to >"$LOGS/trips.jsonl" &
        { trace floor fleet.floor.in fleet.floor.out 7 $FLOOR_TO && trace run fleet.telemetry fleet.scores 6 $((END + 2)); } &
    fi
    if directs; then
        call GET 'owners?stage=0' | jq -c --argjson size $(((BINS + LANES - 1) / LANES)) \
            'group_by(.bin / $size | floor) | map(map(.worker) | unique)' >"$LOGS/owners.json"
        poll_status &
    fi
} 2>>"$LOGS/instruments.log"

describe() {
    local index nodes=()
    if index=$(place "${brokers[@]}"); then nodes+=("broker-$index"); fi
    if index=$(place "${coordinators[@]}"); then nodes+=("coordinator-$index"); fi
    if index=$(place "${stores[@]}"); then nodes+=("store-$index"); fi
    if index=$(place "${clients[@]}"); then nodes+=("load-$index"); fi
    for index in $(own_workers); do nodes+=("$(worker "$index")"); done
    printf '%s\n' "floor $FLOOR_FROM $FLOOR_TO" "${phases[@]}" | jq -Rn --arg host "$HOST" --arg nodes "${nodes[*]}" \
        --arg build "$BUILD ($(cat "$KIT/$BUILD/commit"))" --arg profile "$PROFILE" --arg state "$STATE" --arg settings "$SETTINGS $LOAD_OPTIONS" \
        --argjson run "{\"zero\":$zero,\"rate\":$RATE,\"vehicles\":$VEHICLES,\"lanes\":$LANES,\"bins\":$BINS,\"seed\":$SEED,
            \"clocks_set\":$SET_CLOCKS,\"checkers\":${#checkers[@]},\"counts\":{\"broker\":${#brokers[@]},\"worker\":$workers,
            \"coordinator\":${#coordinators[@]},\"store\":${#stores[@]},\"load\":${#clients[@]}}}" \
        '{$host, nodes: ($nodes | split(" ")), run: ($run + {$build, $profile, $state, $settings,
            phases: [inputs | split(" ") | {name: .[0], from: (.[1] | tonumber), to: (.[2] | tonumber), events: .[3:]}]})}'
}

# The ends of the logs, cut short so that hundreds of machines' results stay small.
keep_logs() { tail -v -c 100000 "$LOGS"/*.{log,txt} 2>/dev/null | xz >"$RESULTS/logs.txt.xz"; }
digest() { python digest "$DIR" "$LOGS" "$KIT/$LOAD_BUILD/bin/tidewater" "$RESULTS/digest.json.xz"; }

# Nothing is stopped here but the script's victims, so a machine that ends early cannot harm a load that ends late.
measure() {
    local loading answered
    read_script
    rm -f "$LOGS"/*.{jsonl,hlog,trace,txt}
    rm -f "$RESULTS/digest.json.xz"
    trap keep_logs EXIT
    if keeps_time; then serve_clock $(((EPOCHSECONDS + LEAD - FLOOR_LOAD + 9) / 10 * 10)); fi
    zero=$(python clock zero "$timekeeper" 60) || fail "The run has begun without this machine, or not at all."
    describe >"$LOGS/about.json"
    # A second measurement of one cluster has no relays yet.
    compgen -G "$DIR/relay-*.pid" >/dev/null || start_relays
    floor &
    run &
    loading=$!
    observe
    play
    wait $loading && answered=yes
    wait
    digest || fail "The digest failed."
    [ -v answered ] || fail "The load failed: $(tail -qn 1 "$LOGS/run.txt" "$LOGS/load.log")"
    [ "$HOST" != "${clients[0]}" ] || tail -n 1 "$LOGS/run.txt"
}

# The first of the workers' machines check a lane each. The job runs on, so that its last windows close.
checkers=("${machines[@]:0:LANES}")
check() {
    local shard
    shard=$(place "${checkers[@]}") || return 0
    JAVA_TOOL_OPTIONS="-Xmx$CHECKER_HEAP -Xmn400m" timeout "$PATIENCE" "$KIT/$BUILD/bin/tidewater" verify --config "$DIR/fleet.conf" \
        --shard "$shard/${#checkers[@]}" --run "at-$zero" --patience 3m >"$LOGS/verify.txt" 2>&1
    echo $? >"$LOGS/verify-code.txt"
}

verify() {
    zero=$(jq -e .run.zero "$LOGS/about.json") || fail "Nothing has been measured."
    among "${checkers[@]}" || return 0
    trap keep_logs EXIT
    check
    digest
    [ "$(cat "$LOGS/verify-code.txt")" = 0 ] || fail "Not verified: $(tail -n 1 "$LOGS/verify.txt")"
    echo "Verified after $SECONDS s."
}
