# shellcheck shell=bash disable=SC2154
# Starts and calls the servers, for host.sh.

addresses() { printf "$1," "${@:2}" | sed 's/,$//'; }
bootstrap=$(addresses %s:9092 "${brokers[@]}")

tidewater() { "$KIT/$BUILD/bin/tidewater" "$@" --config "$DIR/fleet.conf"; }
call() {
    curl -s -m 20 -X "$1" -H @<(echo "Authorization: Bearer $TIDEWATER_TOKEN") "http://${coordinators[0]}:7001/api/$2"
}
status_has() { call GET status | jq -e "$1" | grep -qx true; }
java=("$JAVA_HOME/bin/java" -cp "$KIT/$LOAD_BUILD/lib/*" -Dorg.slf4j.simpleLogger.defaultLogLevel=error)
small_java=("${java[@]}" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx256m)

# retry COMMAND...   until it succeeds, one of this machine's servers has ended, or the step's time is up.
retry() {
    local pid
    until "$@"; do
        for pid in "$DIR"/*.pid; do
            [ ! -e "$pid" ] || kill -0 "$(cat "$pid")" 2>/dev/null ||
                fail "$(basename "$pid" .pid) has ended: $(tail -n 3 "$LOGS/$(basename "$pid" .pid).log")"
        done
        ((SECONDS < PATIENCE)) || fail "Gave up waiting for: $*"
        sleep 1
    done
}

profile() {
    [ "$PROFILE" != defaults ] || return 0
    if [ "$PROFILE" = bridge ]; then echo "param.input = bridge"; else echo "param.partitioning = java"; fi
    echo "durability = replicated"
    echo "broker.log.flush.interval.ms = 500"
    echo "broker.log.flush.scheduler.interval.ms = 500"
}

configure() {
    mkdir -p "$DIR" "$LOGS"
    cat >"$DIR/fleet.conf" <<CONF
job = fleet
param.window = 10s
lanes = $LANES
bins = $BINS
kafka = $bootstrap
broker-quorum = $(addresses %s:9093 "${brokers[@]}")
store = s3://tidewater/fleet?endpoint=http://$keeper:5334
store-route = s3://tidewater/fleet?endpoint=http://$(gateway):5334
listen = 0.0.0.0
trusted-network = true
coordinators = $(addresses %s:7030 "${coordinators[@]}")
api = $(addresses http://%s:7001 "${coordinators[@]}")
expected-workers = $workers
threads = 1
worker-memory = $WORKER_MEMORY
coordinator-memory = $COORDINATOR_MEMORY
cluster-copy-rate = $CLUSTER_COPY_RATE
$(profile)
$SETTINGS
CONF
}

# launch NAME COMMAND...
launch() {
    (cd "$DIR" && exec "${@:2}") >>"$LOGS/$1.log" 2>&1 </dev/null &
    echo $! >"$DIR/$1.pid"
    disown
}

# end NAME
end() {
    [ ! -e "$DIR/$1.pid" ] || kill -KILL "$(cat "$DIR/$1.pid")" 2>/dev/null
    rm -f "$DIR/$1.pid"
}

node() {
    JAVA_TOOL_OPTIONS="-Xlog:async -Xlog:safepoint:file=$LOGS/$2.pauses:timemillis:filecount=0" \
        launch "$2" "$KIT/$BUILD/bin/tidewater" "$1" --config "$DIR/fleet.conf" --name "$2" --set "data=$DIR/$2" "${@:3}"
}
