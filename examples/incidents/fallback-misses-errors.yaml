# The artwork is optional when it is down or slow, but not when it answers with errors.
version: 2
entry: {call: gw.play}
scopes:
  dependencies: {fault_kinds: [outage, service-error, service-delay], max_faults: 1}
services:
  gw: {critical: true, endpoints: {play: {steps: [{call: art.get, timeout_ms: 50, map: {timeout: degraded, unavailable: degraded}}]}}}
  art: {replicas: 2, endpoints: {get: {}}}
