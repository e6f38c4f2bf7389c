# Sourced by the other scripts here. Builds the simulator, and sets $root, $jdk, $classpath and $java.
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
jdk=${JAVA_HOME:?set JAVA_HOME to a JDK 25}/bin
(cd "$root" && ./mvnw -q -B -Dquick -DskipTests -Dspotless.check.skip -pl sim -am package >&2)
classpath=$root/sim/target/classes:$(<"$root/sim/target/classpath")
java=("$jdk/java" -ea --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC -XX:-OmitStackTraceInFastThrow)
