# fallback-misses-errors.yaml, corrected: an error degrades the answer too.
version: 2
entry: {call: gw.play}
scopes:
  dependencies: {fault_kinds: [outage, service-error, service-delay], max_faults: 1}
services:
  gw: {critical: true, endpoints: {play: {steps: [{call: art.get, timeout_ms: 50, map: {error: degraded, timeout: degraded, unavailable: degraded}}]}}}
  art: {replicas: 2, endpoints: {get: {}}}
