# shellcheck shell=bash disable=SC2154
# The store, for host.sh. It is Garage if it has machines of its own, and otherwise a stand-in on those of the workers.

keeper=${stores[0]:-$timekeeper}
is_spread() { ((${#stores[@]} == 0)); }
serves_store() { if is_spread; then among "${machines[@]}" "${coordinators[@]}"; else among "${stores[@]}"; fi; }

gateway() {
    if ! is_spread; then
        echo "${stores[$(($(place "${machines[@]}" || echo 0) % ${#stores[@]}))]}"
    elif serves_store; then
        echo 127.0.0.1
    else
        echo "$keeper"
    fi
}

start_store() {
    acknowledge_stores_at_once
    serves_store || return 0
    is_spread || { start_garage && return; }
    launch store nice "$JAVA_HOME/bin/java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmn16m -Xmx256m -XX:MaxDirectMemorySize=2g \
        "$here/../dense/SpreadStore.java" "$DIR/store" 5334 "$LANES" "$HOST" "$keeper" "${machines[@]}"
}

# Machines learn how far the others are from empty files in the store.
flag() {
    curl -sf -m 10 -o /dev/null --aws-sigv4 aws:amz:us-east-1:s3 -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" \
        -K <(echo "user = $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY") "${@:2}" "http://$keeper:5334/tidewater/flags/$1"
}
raise() { flag "$1" -X PUT --data "" --retry 30 --retry-delay 1 --retry-all-errors; }

garage() { "$KIT/garage" -c "$DIR/garage.toml" "$@"; }
members() { curl -s -H "Authorization: Bearer $TIDEWATER_TOKEN" "http://${stores[0]}:3903/v2/GetClusterStatus" | jq -r '.nodes[].id'; }
all_joined() { [ "$(members | wc -l)" = ${#stores[@]} ]; }
join_first() {
    local member
    for member in $(members); do garage node connect "$member@${stores[0]}:3901" && return; done
    return 1
}

# One copy of each block, spread over all the store's machines. Each has a gateway, and the first brings them together.
start_garage() {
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
