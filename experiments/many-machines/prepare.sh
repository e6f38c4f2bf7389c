# shellcheck shell=bash disable=SC2154
# Starts the servers, creates the job and gives it its state, for host.sh.

is_seeded() { [ "$FILL" = seed ]; }
serve_clock() { end clock && launch clock python3 -B "$here/clock.py" serve "$1"; }

# Prints the brokers of each of its partitions.
await_topic() {
    timeout $((PATIENCE > SECONDS ? PATIENCE - SECONDS : 1)) "${small_java[@]}" "$here/Topics.java" "$bootstrap" replicas "$1" 2>"$LOGS/topics.log" ||
        fail "$1 did not appear. $(head -n 1 "$LOGS/topics.log")"
}

# A job's partitions are placed once, on the brokers that have registered by then.
create() {
    retry "${small_java[@]}" "$here/Topics.java" "$bootstrap" brokers ${#brokers[@]}
    [ "$PROFILE" != bridge ] || retry "${small_java[@]}" "$here/Topics.java" "$bootstrap" bridged "$LANES"
    retry tidewater create
    raise created
    retry tidewater load --floor --duration 0s
    raise floor
}

# Each machine writes the bins that its workers will get, and so to its own part of the store. The first ends last.
seed() {
    JAVA_TOOL_OPTIONS="-Xms600m -Xmx600m" timeout "$PATIENCE" "$KIT/$BUILD/bin/tidewater" seed --config "$DIR/fleet.conf" \
        --vehicles "$VEHICLES" --state "$STATE" --shard "$1/${#machines[@]}" --patience "${PATIENCE}s" >>"$LOGS/seed.log" 2>&1
}

# A bare relay stands in for each worker, on its machine. It copies only what comes after its start, so it is started early.
start_relays() {
    local index
    for index in $(own_workers); do
        JAVA_TOOL_OPTIONS="-Xms256m -Xmx256m -XX:+AlwaysPreTouch" launch "relay-$index" "$KIT/$BUILD/bin/tidewater" \
            load relay --config "$DIR/fleet.conf" --shard "$index/$workers" --duration 1d
    done
}

prepare_workers() {
    local index
    retry flag created
    for index in $(own_workers); do node worker "$(worker "$index")" --set "machine=$HOST"; done
    if is_seeded; then
        retry seed "$1"
        say "Seeded after $SECONDS s."
        [ "$1" != 0 ] || raise seeded
    fi
    retry flag floor
    start_relays
}

# A heap that grows would stall on fresh pages. The first coordinator starts alone, so that it leads.
prepare_coordinator() {
    if directs; then
        (create) >>"$LOGS/create.log" 2>&1 || fail "The job was not created: $(tail -n 4 "$LOGS/create.log")"
        say "Created after $SECONDS s."
        if is_seeded; then retry flag seeded && say "All are seeded after $SECONDS s."; fi
    else
        retry status_has .running
    fi
    node coordinator "coordinator-$1" --set "java-options=-Xms$COORDINATOR_MEMORY -XX:+AlwaysPreTouch"
    directs || return 0
    retry status_has .running
    say "Running after $SECONDS s, with $(call GET status | jq '.workers | length') of $workers workers."
    raise running
    is_seeded || await_loads prefilled
    await_standbys
    raise ready
}

await_loads() {
    local host
    for host in "${clients[@]}"; do retry flag "$1-$host"; done
}

# The last quarter become warm while the floor's load starts, which takes half a minute.
await_standbys() {
    local last=$((SECONDS + STANDBY_PATIENCE)) now
    while :; do
        now=$(call GET status | jq -c '{bins, binsWithoutStandby,
        copiedGb: ([.workers[].account.store | .RECOVERY.bytes, .COPY.bytes] | add // 0 | . / 1e9 | floor)}')
        say "$now"
        jq -e '4 * .binsWithoutStandby <= .bins' <<<"$now" | grep -qx true || ((SECONDS >= last)) && break
        sleep 4
    done
    echo "$now" | jq -c ". + {seconds: $SECONDS}" >"$LOGS/prepared.json"
}

prepare_load() {
    retry flag created
    [ "$HOST" != "${clients[0]}" ] || python clock link "$timekeeper" >"$DIR/link.json"
    if is_seeded; then return; fi
    retry flag running
    load $((PATIENCE - SECONDS)) --prefill --duration 0s --patience 3m || fail "The prefill failed: $(tail -n 2 "$LOGS/load.log")"
    raise "prefilled-$HOST"
}

# assign.py puts every third broker in one part of the machines. Tidewater gives a trio one broker of each rack.
prepare() {
    local index
    trap keep_logs EXIT
    if keeps_time || among "${brokers[@]}"; then serve_clock 0; fi
    if [ "$SET_CLOCKS" = 1 ] && ! keeps_time; then python clock set "$timekeeper" "$PATIENCE" || fail "The clock was not set."; fi
    start_store
    if index=$(place "${brokers[@]}"); then
        node broker "broker-$index" --set "broker-id=$index" --set "broker.broker.rack=third-$((index % 3))" \
            --set "java-options=-XX:+UseZGC -XX:+AlwaysPreTouch $BROKER_HEAP"
        retry flag created
        await_topic fleet.telemetry >"$LOGS/lanes.json"
    fi
    if index=$(place "${coordinators[@]}"); then prepare_coordinator "$index"; fi
    if index=$(place "${machines[@]}"); then prepare_workers "$index"; fi
    if among "${clients[@]}"; then prepare_load; fi
    if keeps_time; then retry flag ready; fi
}
