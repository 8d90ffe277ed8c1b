# Two of three quorum members share a zone, so its loss stops all writes.
version: 2
entry: {call: api.write, attempts: 3, timeout_ms: 500}
zones: [z1, z2, z3]
scopes:
  instances: {max_faults: 1}
services:
  api:
    replicas: 3
    endpoints:
      write:
        steps:
          - {parallel: [{call: a.append, timeout_ms: 50}, {call: b.append, timeout_ms: 50}, {call: c.append, timeout_ms: 50}], min_success: 2, race: true}
  a: {zones: [z1], endpoints: {append: {}}}
  b: {zones: [z1], endpoints: {append: {}}}
  c: {zones: [z2], endpoints: {append: {}}}
