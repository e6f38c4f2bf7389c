here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
. "$here/../../testing/fault-scripts/bridges/lib.sh"
HERE=$WORK/sources; mkdir "$HERE"; cp "$here"/{Geo,Outside,ThreadCpu}.java "$HERE"
URL=http://127.0.0.1:$((P + 950))
# outside RATE SECONDS [WORKER_PID...]
outside() {
    timeout "${PATIENCE:-120}" "$JAVA_HOME/bin/java" -XX:+UseParallelGC -Xmx1g -Dorg.slf4j.simpleLogger.defaultLogLevel=error \
        -cp "$WORK/classes:$REL/lib/*" Outside "$K" $((P + 950)) "$1" "$2" "$WORK" "${@:3}"
}
