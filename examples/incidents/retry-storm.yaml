# Three layers make 4 attempts each, so a partition causes 64 attempts and an answer after 32 s.
version: 2
entry: {call: gw.play, attempts: 1, timeout_ms: 60000}
expect: {max_latency_ms: 5000, max_attempts: {db: 6}}
scopes:
  database: {fault_kinds: [partition], include: ['*>db'], max_faults: 1}
services:
  gw: {endpoints: {play: {steps: [{call: a.get, attempts: 4, timeout_ms: 10000, map: {error: degraded, timeout: degraded, unavailable: degraded}}]}}}
  a: {replicas: 2, endpoints: {get: {steps: [{call: b.get, attempts: 4, timeout_ms: 2200}]}}}
  b: {replicas: 2, endpoints: {get: {steps: [{call: db.get, attempts: 4, timeout_ms: 500}]}}}
  db: {replicas: 2, endpoints: {get: {}}}
