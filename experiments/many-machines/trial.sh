# shellcheck shell=bash disable=SC2154
# The steps start, measure and verify, for host.sh.

# How long after the end of its sending a load may wait for scores.
LAST_SCORES_S=40
# A status of hundreds of workers is work for the leader.
STATUS_INTERVAL_S=$((workers > 100 ? 5 : 2))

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
    for ((second = 0; second <= END; second += STATUS_INTERVAL_S)); do
        ((EPOCHSECONDS < zero + second + STATUS_INTERVAL_S)) || continue
        at $second && echo "{\"second\":$((zero + second)),\"status\":$(call GET status | grep . || echo null)}"
    done | gzip -1 >"$LOGS/status.jsonl.gz"
    call GET moves >"$LOGS/moves.json"
    owners_by_lane >"$LOGS/last-owners.json"
}

owners_by_lane() {
    call GET 'owners?stage=0' | jq -c --argjson size $(((BINS + LANES - 1) / LANES)) 'group_by(.bin / $size | floor) | map(map(.worker) | unique)'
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
        owners_by_lane >"$LOGS/owners.json"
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
        --arg build "$BUILD ($(cat "$KIT/$BUILD/commit"))" --arg profile "$PROFILE" --arg state "$STATE" --arg fill "$FILL" --arg settings "$SETTINGS $LOAD_OPTIONS" \
        --argjson run "{\"zero\":$zero,\"rate\":$RATE,\"vehicles\":$VEHICLES,\"lanes\":$LANES,\"bins\":$BINS,\"seed\":$SEED,
            \"clocks_set\":$SET_CLOCKS,\"checkers\":${#checkers[@]},\"counts\":{\"broker\":${#brokers[@]},\"worker\":$workers,
            \"coordinator\":${#coordinators[@]},\"store\":${#stores[@]},\"load\":${#clients[@]}}}" \
        '{$host, nodes: ($nodes | split(" ")), run: ($run + {$build, $profile, $state, $fill, $settings,
            phases: [inputs | split(" ") | {name: .[0], from: (.[1] | tonumber), to: (.[2] | tonumber), events: .[3:]}]})}'
}

# Most logs are cut short, so that hundreds of machines' results stay small. The coordinators' records are kept whole.
keep_logs() {
    tail -v -c 100000 "$LOGS"/*.{log,txt} 2>/dev/null | xz -1 >"$RESULTS/logs.txt.xz"
    among "${coordinators[@]}" || return 0
    (cd "$LOGS" && tar -cz coordinator-* ./*.json ./*.jsonl*) >"$RESULTS/coordinator.tar.gz" 2>/dev/null
}
digest() { python digest "$DIR" "$LOGS" "$KIT/$LOAD_BUILD/bin/tidewater" "$RESULTS/digest.json.xz"; }

# Nothing is stopped here but the script's victims, so a machine that ends early cannot harm a load that ends late.
measure() {
    local loading answered
    read_script
    rm -f "$LOGS"/*.{jsonl,hlog,trace,txt}
    rm -f "$RESULTS/digest.json.xz"
    trap keep_logs EXIT
    if keeps_time; then serve_clock $(((EPOCHSECONDS + LEAD - FLOOR_LOAD + 9) / 10 * 10)); fi
    zero=$(python clock zero "$timekeeper" "$PATIENCE") || fail "The run has begun without this machine, or not at all."
    describe >"$LOGS/about.json"
    say "The load runs from $(date -d "@$zero" +%T) to $(date -d "@$((zero + END))" +%T)."
    # A second measurement of one cluster has no relays yet.
    compgen -G "$DIR/relay-*.pid" >/dev/null || start_relays
    floor &
    run &
    loading=$!
    observe
    play
    wait $loading && answered=yes
    if among "${clients[@]}"; then raise "sent-$zero-$HOST"; fi
    if keeps_time; then
        (PATIENCE=$((SECONDS + $(until_second $((END + LAST_SCORES_S + 5))))) && await_loads "sent-$zero")
        raise "sent-$zero"
    fi
    wait
    digest || fail "The digest failed."
    [ -v answered ] || fail "The load failed: $(tail -qn 1 "$LOGS/run.txt" "$LOGS/load.log")"
    if among "${clients[@]}"; then tail -n 1 "$LOGS/run.txt"; fi
    if directs; then call GET status | jq -c '{running, binsWithoutStandby, movesPending, handoffs, problems: .problems[:3]}'; fi
}

# A lane is checked on one of its workers' machines. The job runs on, so that its last windows close.
checkers=()
for ((index = 0, count = $(least "$LANES" ${#machines[@]}); index < count; index++)); do
    checkers+=("${machines[index * ${#machines[@]} / count]}")
done
check() {
    local shard
    shard=$(place "${checkers[@]}") || return 0
    JAVA_TOOL_OPTIONS="-Xmx$CHECKER_HEAP -Xmn400m" timeout "$PATIENCE" "$KIT/$BUILD/bin/tidewater" verify --config "$DIR/fleet.conf" \
        --shard "$shard/${#checkers[@]}" --run "at-$zero" --patience 3m >"$LOGS/verify.txt" 2>&1
    echo $? >"$LOGS/verify-code.txt"
}

await_checkers() {
    local host
    for host in "${checkers[@]}"; do
        until flag "checked-$zero-$host"; do
            ((SECONDS < PATIENCE + LAST_SCORES_S + 60)) || fail "The check on $host has not ended."
            sleep 1
        done
    done
    say "All ${#checkers[@]} shards of the check have ended. The report has their verdicts."
}

verify() {
    zero=$(jq -e .run.zero "$LOGS/about.json") || fail "Nothing has been measured."
    if directs; then await_checkers; fi
    among "${checkers[@]}" || return 0
    until flag "sent-$zero" || ((SECONDS > LAST_SCORES_S + 30)); do sleep 1; done
    check
    digest
    keep_logs
    raise "checked-$zero-$HOST"
    [ "$(cat "$LOGS/verify-code.txt")" = 0 ] || fail "Not verified: $(tail -n 1 "$LOGS/verify.txt")"
}

step() {
    local began=$SECONDS outcome=well
    (SECONDS=0 && "$1") || outcome=badly
    say "$1 has ended $outcome, after $((SECONDS - began)) s."
    [ $outcome = well ]
}

# The machines wait for each other, so that a whole run needs one command. What a failed measurement has sent is checked too.
start() {
    read_script
    rm -f "$RESULTS"/{digest.json.xz,logs.txt.xz,coordinator.tar.gz}
    configure
    keep_settings
    {
        step prepare && { step measure; step verify; }
        say "The run has ended."
    } >"$RESULTS/progress.txt" 2>&1 </dev/null &
}
