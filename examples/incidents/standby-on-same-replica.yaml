# A call and its fallback can be routed to the same replica.
version: 2
entry: {call: gw.play}
scopes:
  database: {include: ['crash:db.*'], max_faults: 1}
services:
  gw: {endpoints: {play: {steps: [{name: primary, call: db.get, timeout_ms: 50, fallback: {name: standby, call: db.get, timeout_ms: 50}}]}}}
  db: {replicas: 4, endpoints: {get: {}}}
