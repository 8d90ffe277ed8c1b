# cache-stampede.yaml, corrected: only one reader at a time loads the key.
version: 2
entry: {call: users.go, timeout_ms: 5000}
expect:
  results: [ok, degraded, error, timeout, unavailable]
  max_attempts: {db: 2}
scopes:
  instances: {max_faults: 1}
services:
  users:
    endpoints:
      go:
        steps:
          - parallel: [{name: u1, call: app.read}, {name: u2, call: app.read}, {name: u3, call: app.read}, {name: u4, call: app.read}]
  app:
    endpoints:
      read:
        steps:
          - {call: cache.get, timeout_ms: 20, fallback: {call: db.load, timeout_ms: 200, bulkhead: {name: loader, max_concurrent_calls: 1}}}
  cache: {endpoints: {get: {}}}
  db: {endpoints: {load: {latency_ms: 10}}}
