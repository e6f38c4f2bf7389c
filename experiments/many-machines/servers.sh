# shellcheck shell=bash disable=SC2154
# Starts and stops this machine's servers, for host.sh. SETTINGS holds further lines of the configuration.

addresses() { printf "$1," "${@:2}" | sed 's/,$//'; }

configure() {
    local gateway=${stores[$(($(place "${machines[@]}" || echo 0) % ${#stores[@]}))]}
    cat >"$DIR/fleet.conf" <<CONF
job = fleet
param.window = ${WINDOW:-10s}
lanes = $LANES
bins = $BINS
durability = ${DURABILITY:-replicated}
kafka = $(addresses %s:9092 "${brokers[@]}")
broker-quorum = $(addresses %s:9093 "${brokers[@]}")
store = s3://tidewater/fleet?endpoint=http://${stores[0]}:5334
store-route = s3://tidewater/fleet?endpoint=http://$gateway:5334
listen = 0.0.0.0
coordinators = $(addresses %s:7030 "${coordinators[@]}")
api = $(addresses http://%s:7001 "${coordinators[@]}")
expected-workers = $workers
${SETTINGS:-}
CONF
    echo '{"identities": [{"name": "test", "credentials": [{"accessKey": "test", "secretKey": "testsecret"}],
        "actions": ["Admin", "Read", "Write", "List"]}]}' >"$DIR/s3.json"
}

# launch NAME COMMAND...
launch() {
    (cd "$DIR" && exec "${@:2}") >>"$RESULTS/$1.log" 2>&1 </dev/null &
    echo $! >"$DIR/$1.pid"
}

node() { launch "$2" "$TIDEWATER" "$1" --config "$DIR/fleet.conf" --name "$2" --set "data=$DIR/$2" "${@:3}"; }

# The first machine keeps the metadata. Each holds an equal part of the data, and has a gateway.
start_store() {
    local first=${stores[0]} weed=(env GOMEMLIMIT=2500MiB GOGC=400 "$WEED" -logtostderr -v=-1)
    mkdir -p "$DIR/master" "$DIR/volumes"
    if [ "$HOST" = "$first" ]; then
        launch master "${weed[@]}" master -mdir="$DIR/master" -ip="$HOST" -port=5333 -peers=none -telemetry=false
        launch filer "${weed[@]}" filer -ip="$HOST" -port=5888 -master="$first:5333" -defaultStoreDir="$DIR/master"
    fi
    launch volume "${weed[@]}" volume -dir="$DIR/volumes" -max=8 -ip="$HOST" -port=5080 -master="$first:5333"
    until curl -s "http://$first:5333/vol/grow?collection=tidewater&count=3&dataNode=$HOST:5080" | grep -q '"count":3'; do sleep 1; done
    until curl -s -o /dev/null "http://$first:5888"; do sleep 1; done
    launch gateway "${weed[@]}" s3 -filer="$first:5888" -ip.bind=0.0.0.0 -port=5334 -port.iceberg=0 \
        -config="$DIR/s3.json" -concurrentUploadLimitMB=256
    [ "$HOST" != "$first" ] ||
        until "$WEED" shell -master="$first:5333" <<<"s3.bucket.create -name tidewater" 2>&1 | grep -q created; do sleep 1; done
}

start() {
    local index began=$SECONDS
    configure
    if index=$(place "${brokers[@]}"); then node broker "broker-$index" --set "broker-id=$index"; fi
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
