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
        sleep 2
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
    local gateway=${stores[$(($(place "${machines[@]}" || echo 0) % ${#stores[@]}))]}
    cat >"$DIR/fleet.conf" <<CONF
job = fleet
param.window = 10s
lanes = $LANES
bins = $BINS
kafka = $bootstrap
broker-quorum = $(addresses %s:9093 "${brokers[@]}")
store = s3://tidewater/fleet?endpoint=http://${stores[0]}:5334
store-route = s3://tidewater/fleet?endpoint=http://$gateway:5334
listen = 0.0.0.0
trusted-network = true
coordinators = $(addresses %s:7030 "${coordinators[@]}")
api = $(addresses http://%s:7001 "${coordinators[@]}")
expected-workers = $workers
threads = 1
worker-memory = $WORKER_MEMORY
coordinator-memory = $COORDINATOR_MEMORY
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

garage() { "$KIT/garage" -c "$DIR/garage.toml" "$@"; }
members() { curl -s -H "Authorization: Bearer $TIDEWATER_TOKEN" "http://${stores[0]}:3903/v2/GetClusterStatus" | jq -r '.nodes[].id'; }
all_joined() { [ "$(members | wc -l)" = ${#stores[@]} ]; }
join_first() {
    local member
    for member in $(members); do garage node connect "$member@${stores[0]}:3901" && return; done
    return 1
}

# One copy of each block, spread over all the store's machines. Each has a gateway, and the first brings them together.
start_store() {
    cat >"$DIR/garage.toml" <<CONF
metadata_dir = "$DIR/meta"
data_dir = "$DIR/blocks"
replication_factor = 1
compression_level = "none"
block_size = "512KiB"
rpc_bind_addr = "0.0.0.0:3901"
rpc_public_addr = "$HOST:3901"
rpc_secret = "$AWS_SECRET_ACCESS_KEY"
[s3_api]
s3_region = "us-east-1"
api_bind_addr = "0.0.0.0:5334"
[admin]
api_bind_addr = "0.0.0.0:3903"
admin_token = "$TIDEWATER_TOKEN"
CONF
    launch store env RUST_LOG=warn "$KIT/garage" -c "$DIR/garage.toml" server
    (
        if [ "$HOST" != "${stores[0]}" ]; then retry join_first && exit; fi
        retry all_joined
        # shellcheck disable=SC2046
        garage layout assign -z one -c 20G $(members) && garage layout apply --version 1
        retry garage key import --yes -n test "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY"
        retry garage bucket create tidewater
        retry garage bucket allow --read --write tidewater --key test
    ) >>"$LOGS/store-setup.log" 2>&1 || fail "The store did not start: $(tail -n 4 "$LOGS/store-setup.log")"
}

# Garage holds the end of a small answer back until its start is acknowledged, which Linux delays by 40 ms.
acknowledge_stores_at_once() {
    local store address
    for store in "${stores[@]}"; do
        address=$(getent ahostsv4 "$store" | awk '{print $1; exit}')
        # shellcheck disable=SC2046
        [ "$store" = "$HOST" ] || ip route replace "$address" $(ip -o route get "$address" | grep -oE '(via|dev) \S+') quickack 1
    done
}

# assign.py puts every third broker in one part of the machines. Tidewater gives a trio one broker of each rack.
start() {
    local index
    acknowledge_stores_at_once
    if index=$(place "${brokers[@]}"); then
        node broker "broker-$index" --set "broker-id=$index" --set "broker.broker.rack=third-$((index % 3))" \
            --set "java-options=-XX:+UseZGC -XX:+AlwaysPreTouch $BROKER_HEAP"
    fi
    if index=$(place "${coordinators[@]}"); then node coordinator "coordinator-$index"; fi
    for index in $(own_workers); do node worker "$(worker "$index")" --set "machine=$HOST"; done
    if among "${stores[@]}"; then start_store; fi
    if directs; then (create) >>"$LOGS/create.log" 2>&1 || fail "The job was not created: $(tail -n 4 "$LOGS/create.log")"; fi
}

# A job's partitions are placed once, on the brokers that have registered by then.
create() {
    retry "${small_java[@]}" "$here/Topics.java" "$bootstrap" brokers ${#brokers[@]}
    [ "$PROFILE" != bridge ] || retry "${small_java[@]}" "$here/Topics.java" "$bootstrap" bridged "$LANES"
    retry tidewater create
}
