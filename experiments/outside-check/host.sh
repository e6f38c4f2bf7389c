#!/usr/bin/env bash
# host.sh setup|start|stop|record [OPTION...]   does one machine's part of a check on separate machines.
# Run `setup` once on all of them, `start` on a server after a power cut, and `record` with run.py's options on the
# client. The environment names this machine (HOST), the machines of each role (BROKERS, STORE, COORDINATORS and
# WORKERS), the programs (RELEASE, GARAGE), a folder on the disk under test (DIR) and one for logs (RESULTS).
set -eu
export TIDEWATER_TOKEN=0123456789abcdef0123456789abcdef
export AWS_ACCESS_KEY_ID=GK${TIDEWATER_TOKEN:0:24} AWS_SECRET_ACCESS_KEY=$TIDEWATER_TOKEN$TIDEWATER_TOKEN
mkdir -p "$DIR" "$RESULTS"

addresses() { printf "$1," $2 | sed 's/,$//'; }
among() { [[ " $1 " == *" $HOST "* ]]; }
garage() { "$GARAGE" -c "$DIR/garage.toml" "$@"; }
tidewater() { "$RELEASE/bin/tidewater" "$@" --config "$DIR/fleet.conf"; }
launch() { "$@" >>"$RESULTS/server.log" 2>&1 </dev/null & echo $! >"$RESULTS/pid"; }
node() { launch "$RELEASE/bin/tidewater" "$@" --name "$1-$HOST" --config "$DIR/fleet.conf" --set "data=$DIR/node"; }

start() {
    local id=0 broker
    for broker in $BROKERS; do
        if [ "$broker" = "$HOST" ]; then node broker --set "broker-id=$id"; fi
        id=$((id + 1))
    done
    if among "$COORDINATORS"; then node coordinator; fi
    if among "$WORKERS"; then node worker; fi
    if among "$STORE"; then launch env RUST_LOG=warn "$GARAGE" -c "$DIR/garage.toml" server; fi
}

stop() { kill -KILL "$(cat "$RESULTS/pid")"; }

setup() {
    printf '%s\n' "job = fleet" "param.window = 10s" "listen = 0.0.0.0" "expected-workers = $(wc -w <<<"$WORKERS")" \
        "kafka = $(addresses %s:9092 "$BROKERS")" "broker-quorum = $(addresses %s:9093 "$BROKERS")" \
        "coordinators = $(addresses %s:7030 "$COORDINATORS")" "api = $(addresses http://%s:7001 "$COORDINATORS")" \
        "store = s3://tidewater/fleet?endpoint=http://$STORE:5334" >"$DIR/fleet.conf"
    if among "$STORE"; then setup_store >"$RESULTS/setup.log" 2>&1; else start; fi
    sync
}

# The folder is synchronous, so that the store acknowledges only what is on disk.
setup_store() {
    mkdir "$DIR/store"
    chattr +S "$DIR/store"
    printf '%s\n' "metadata_dir = '$DIR/store/meta'" "data_dir = '$DIR/store/blocks'" "db_engine = 'sqlite'" \
        "metadata_fsync = true" "data_fsync = true" "replication_factor = 1" "compression_level = 'none'" \
        "rpc_bind_addr = '127.0.0.1:3901'" "rpc_secret = '$AWS_SECRET_ACCESS_KEY'" \
        "[s3_api]" "s3_region = 'us-east-1'" "api_bind_addr = '0.0.0.0:5334'" >"$DIR/garage.toml"
    start
    until garage layout assign -z one -c 7G "$(garage node id -q | cut -c1-16)"; do sleep 1; done
    garage layout apply --version 1
    garage key import --yes -n test "$AWS_ACCESS_KEY_ID" "$AWS_SECRET_ACCESS_KEY"
    garage bucket create tidewater
    garage bucket allow --read --write tidewater --key test
}

record() {
    tidewater create
    until tidewater status --json | grep -q '"running":true'; do sleep 1; done
    "$(dirname "$0")/run.py" "$RELEASE" "$DIR/record" --config "$DIR/fleet.conf" "$@"
}

"$@"
