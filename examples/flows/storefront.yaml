# Two flows that survive an instance, a dependency, or a zone and one more crash. See docs/flows.md.
version: 2
zones: [a, b, c]
flows:
  browse: {owner: discovery, entry: {call: gateway.browse, attempts: 3, timeout_ms: 2000}}
  checkout: {owner: payments, entry: {call: gateway.checkout, attempts: 3, timeout_ms: 2000}, critical: [gateway, orders]}
scopes:
  instances: {max_faults: 2, fault_kinds: [crash, drop-request, drop-response]}
  dependencies: {fault_kinds: [outage, service-error, service-delay], max_faults: 1}
  zone-loss: {given: 'zone-outage:*', max_faults: 1, fault_kinds: [crash]}
services:
  gateway:
    owner: edge
    replicas: 3
    critical: true
    endpoints:
      browse:
        steps:
          - {call: catalog.list, attempts: 3, timeout_ms: 100, map: {error: degraded, timeout: degraded, unavailable: degraded}}
      checkout:
        steps:
          - {call: catalog.list, attempts: 3, timeout_ms: 100, map: {error: degraded, timeout: degraded, unavailable: degraded}}
          - {call: orders.create, attempts: 3, timeout_ms: 100}
  catalog: {owner: discovery, replicas: 3, endpoints: {list: {}}}
  orders: {owner: payments, replicas: 3, endpoints: {create: {}}}
