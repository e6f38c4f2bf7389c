# shellcheck shell=bash disable=SC2154
# Starts and stops this machine's servers, for host.sh. SETTINGS holds further lines of the configuration.

addresses() { printf "$1," "${@:2}" | sed 's/,$//'; }

configure() {
    local gateway=${stores[$(($(place "${machines[@]}" || echo 0) % ${#stores[@]}))]}
    cat >"$DIR/fleet.conf" <<CONF
job = fleet
param.window = ${WINDOW:-10s}
param.partitioning = java
lanes = $LANES
bins = $BINS
durability = ${DURABILITY:-replicated}
kafka = $(addresses %s:9092 "${brokers[@]}")
broker-quorum = $(addresses %s:9093 "${brokers[@]}")
store = s3://tidewater/fleet?endpoint=http://${stores[0]}:5334
store-route = s3://tidewater/fleet?endpoint=http://$gateway:5334
listen = 0.0.0.0
trusted-network = true
coordinators = $(addresses %s:7030 "${coordinators[@]}")
api = $(addresses http://%s:7001 "${coordinators[@]}")
expected-workers = $workers
threads = 1
broker.log.flush.interval.ms = 500
broker.log.flush.scheduler.interval.ms = 500
${SETTINGS:-}
CONF
}

# launch NAME COMMAND...
launch() {
    (cd "$DIR" && exec "${@:2}") >>"$RESULTS/$1.log" 2>&1 </dev/null &
    echo $! >"$DIR/$1.pid"
}

node() {
    JAVA_TOOL_OPTIONS="-Xlog:async -Xlog:safepoint:file=$RESULTS/$2.pauses:timemillis:filecount=0" \
        launch "$2" "$TIDEWATER" "$1" --config "$DIR/fleet.conf" --name "$2" --set "data=$DIR/$2" "${@:3}"
}

garage() { "$GARAGE" -c "$DIR/garage.toml" "$@"; }
members() { curl -s -H "Authorization: Bearer $TIDEWATER_TOKEN" "http://${stores[0]}:3903/v2/GetClusterStatus" | jq -r '.nodes[].id'; }

# One copy of each block, spread over all the store's machines. Each has a gateway, and the first brings them together.
start_store() {
    local first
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
    launch store env RUST_LOG=warn "$GARAGE" -c "$DIR/garage.toml" server
    if [ "$HOST" != "${stores[0]}" ]; then
        until members | sed "s/$/@${stores[0]}:3901/" | while read -r first; do garage node connect "$first" && echo joined; done | grep -q joined; do sleep 1; done
        return
    fi
    until [ "$(members | wc -l)" = ${#stores[@]} ]; do sleep 1; done
    # shellcheck disable=SC2046
    garage layout assign -z one -c 20G $(members) && garage layout apply --version 1
    until garage key import --yes -n test "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY"; do sleep 1; done
    until garage bucket create tidewater; do sleep 1; done
    until garage bucket allow --read --write tidewater --key test; do sleep 1; done
} >>"$RESULTS/store-setup.txt" 2>&1

# Garage holds the end of a small answer back until its start is acknowledged, which Linux delays by 40 ms.
acknowledge_stores_at_once() {
    local store address
    for store in "${stores[@]}"; do
        address=$(getent ahostsv4 "$store" | awk '{print $1; exit}')
        # shellcheck disable=SC2046
        [ "$store" = "$HOST" ] || ip route replace "$address" $(ip -o route get "$address" | grep -oE '(via|dev) \S+') quickack 1
    done
}

start() {
    local index began=$SECONDS
    configure
    acknowledge_stores_at_once
    if index=$(place "${brokers[@]}"); then
        node broker "broker-$index" --set "broker-id=$index" --set "java-options=-XX:+UseZGC -Xms1g -XX:SoftMaxHeapSize=1g -Xmx3g -XX:+AlwaysPreTouch"
    fi
    if index=$(place "${coordinators[@]}"); then node coordinator "coordinator-$index"; fi
    for index in $(own_workers); do node worker "$(worker "$index")"; done
    if place "${stores[@]}" >/dev/null; then start_store; fi
    directs || return 0
    sleep "${SETTLE:-10}"
    until tidewater create; do sleep 2; done
    until call GET status | grep -q '"running":true'; do sleep 1; done
    echo "Running after $((SECONDS - began)) s: $(call GET status | jq -c '{term, workers: (.workers | length), problems}')"
}

stop() {
    cat "$DIR"/*.pid 2>/dev/null | xargs -r kill -KILL 2>/dev/null
    sleep 1
    rm -rf "$DIR"
}
