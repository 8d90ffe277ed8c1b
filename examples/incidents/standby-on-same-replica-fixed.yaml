# standby-on-same-replica.yaml, corrected: each has its own replica.
version: 2
entry: {call: gw.play}
scopes:
  database: {include: ['crash:db.*'], max_faults: 1}
services:
  gw: {endpoints: {play: {steps: [{name: primary, call: db.get, replica: 0, timeout_ms: 50, fallback: {name: standby, call: db.get, replica: 1, timeout_ms: 50}}]}}}
  db: {replicas: 4, endpoints: {get: {}}}
