#!/bin/sh
# The OpenTelemetry agent passes the trace context on. The gateway's own code knows nothing of it.
cd "$(dirname "$0")" || exit
export OTEL_TRACES_EXPORTER=none OTEL_METRICS_EXPORTER=none OTEL_LOGS_EXPORTER=none
exec java -Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -javaagent:target/opentelemetry-javaagent.jar \
  -cp 'target/classes:target/dependency/*' example.Gateway "$@"
