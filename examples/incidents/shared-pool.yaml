# Optional quotes from a slow partner hold all 3 connections to the application, so the page cannot be rendered.
version: 2
entry: {call: web.home}
scopes:
  partner: {fault_kinds: [outage, service-error, service-delay], include: ['*:partner'], max_faults: 1}
services:
  web:
    endpoints:
      home:
        steps:
          - parallel:
              - &quote {name: quote-1, call: app.quote, timeout_ms: 6000, bulkhead: &pool {name: app-pool, max_concurrent_calls: 3}}
              - {<<: *quote, name: quote-2}
              - {<<: *quote, name: quote-3}
            deadline_ms: 100
            map: {timeout: degraded, error: degraded}
          - {call: app.page, bulkhead: *pool}
  app:
    endpoints:
      quote: {steps: [{call: partner.quote, timeout_ms: 5000}]}
      page: {}
  partner: {endpoints: {quote: {latency_ms: 10}}}
