# Generated meshes for EvidenceVersionTest. Do not edit them.
version: 2
flows:
  flow:
    owner: flow owner
    entry: {call: gateway.get, attempts: 2, timeout_ms: 60}
    requests:
    - {x: a}
services:
  s0:
    owner: team-1
    hosts: [n4, n2]
    endpoints:
      e0:
        latency_ms: 2
        steps:
        - {increment: q, name: n0}
        - call: s3.e1
          name: n1
          attempts: 2
          timeout_ms: 56
          failover: false
          replica: 1
          map: {error: degraded, timeout: degraded, unavailable: ok}
  s3:
    owner: team-1
    replicas: 2
    zones: [c, c]
    endpoints:
      e1:
        steps:
        - {increment: q, name: n2}
  gateway:
    owner: team-0
    endpoints:
      get:
        latency_ms: 4
        steps:
        - call: s0.e0
          name: n3
          attempts: 2
          timeout_ms: 40
          replica: 0
          deadline_ms: 17
          map: {error: degraded, timeout: degraded, unavailable: degraded}
        - {increment: p, name: n4}
        - {call: s0.e0, name: n5, timeout_ms: 42, replica: 0}
        rules:
        - if:
            n3: [degraded]
            n4: [degraded]
            n5: [degraded, invalid]
          result: error
---
version: 2
service_delay_ms: 40
flows:
  flow:
    owner: flow owner
    entry: {call: front.get, attempts: 3, timeout_ms: 102}
    expect:
      counters:
        c0: {max: 2}
        c1: {}
      max_latency_ms: 27
services:
  store2:
    owner: team-0
    replicas: 4
    zones: [a]
    endpoints:
      get: {}
  store1:
    owner: team-0
    replicas: 2
    critical: true
    zones: [a, a, b]
    hosts: [n4, n3]
    endpoints:
      get: {latency_ms: 4}
  svc2:
    owner: team-0
    zones: [b]
    hosts: [n4, n1]
    endpoints:
      get:
        steps:
        - call: store2.get
          attempts: 2
          timeout_ms: 5
          retry_on: [timeout, unavailable]
          retry_budget: {counter: c0, limit: 3}
          when: {counter: c1, at_least: 10}
  svc1:
    owner: team-0
    replicas: 2
    endpoints:
      get:
        steps:
        - call: store1.get
          attempts: 2
          timeout_ms: 6
          backoff_ms: 5
          backoff_multiplier: 2.1
          max_backoff_ms: 29
          retry_budget: {counter: c1, limit: 10}
  front:
    owner: team-1
    replicas: 2
    critical: true
    endpoints:
      get:
        latency_ms: 2
        steps:
        - {increment: c0}
        - call: store2.get
          attempts: 2
          timeout_ms: 3
          backoff_ms: 5
          backoff_multiplier: 2.7
          max_backoff_ms: 58
          retry_on: [timeout, unavailable]
          circuit_breaker: {counter: c0, threshold: 9}
          fallback: {call: svc2.get, timeout_ms: 12}
        - parallel:
          - call: store2.get
            name: store2-2
            attempts: 2
            timeout_ms: 3
            circuit_breaker: {counter: c1, threshold: 10}
            when: {counter: c0, at_least: 3}
            deadline_ms: 5
          - call: svc2.get
            name: svc2-2
            attempts: 2
            timeout_ms: 12
            backoff_ms: 2
            backoff_multiplier: 2.4
            max_backoff_ms: 4
            failover: false
            retry_budget: {counter: c1, limit: 10}
            circuit_breaker: {counter: c1, threshold: 10}
            fallback: {call: svc1.get, timeout_ms: 20}
          min_success: 1
        - increment: c1
          when: {counter: c1, at_least: 10}
        - call: store1.get
          attempts: 2
          timeout_ms: 11
          backoff_ms: 5
          backoff_multiplier: 3.2
          max_backoff_ms: 9
          retry_on: [timeout, unavailable]
          retry_budget: {counter: c1, limit: 10}
          map: {error: degraded, timeout: degraded, unavailable: degraded}
---
version: 2
zones: [c, b]
flows:
  flow:
    owner: flow owner
    entry: {call: s1.e3, name: entry, timeout_ms: 15}
    expect:
      results: [ok, degraded, error, timeout]
      max_latency_ms: 136
    requests:
    - {device: c, region: b, session: id2}
    - {device: c, region: b, session: id1}
services:
  s0:
    owner: team-1
    replicas: 3
    critical: true
    endpoints:
      e0: {latency_ms: 3}
      uncalled:
        steps:
        - {increment: c0}
  s1:
    owner: team-0
    replicas: 2
    critical: true
    endpoints:
      e1: {}
      e2:
        steps:
        - call: s1.e1
          name: t3
          attempts: 2
          timeout_ms: 3
          bulkhead: {name: pool-0, max_concurrent_calls: 3}
          when:
            attribute: device
            in: [a, b]
          map: {error: ok, timeout: ok, unavailable: ok}
        - call: s1.e1
          name: t4
          attempts: 3
          timeout_ms: 4
          hedge_delay_ms: 0
          bulkhead: {name: pool-0, max_concurrent_calls: 2}
          when: {counter: c0, below: 2}
          deadline_ms: 0
          map: {timeout: ok}
      e3:
        steps:
        - name: t0
          parallel:
          - call: s0.e0
            name: t1
            attempts: 2
            timeout_ms: 5
            backoff_ms: 3
            backoff_multiplier: 3.3
            max_backoff_ms: 23
            failover: false
            bulkhead: {name: pool-1, max_concurrent_calls: 1}
            map: {invalid: timeout}
          - call: s1.e2
            name: t2
            attempts: 2
            timeout_ms: 6
            hedge_delay_ms: 8
            bulkhead: {name: pool-0, max_concurrent_calls: 1}
            map: {error: ok, timeout: ok, unavailable: ok}
          min_success: 1
          race: true
---
version: 2
service_delay_ms: 1
zones: [c, c, c]
flows:
  flow:
    owner: flow owner
    entry: {call: front.get, timeout_ms: 200}
    expect:
      max_latency_ms: 190
      max_attempts: {s11: 2}
    requests:
    - {f0: v0, f1: v0, f2: v0}
    - {f0: v1, f1: v0, f2: v0}
    - {f0: v0, f1: v1, f2: v0}
    - {f0: v1, f1: v1, f2: v0}
    - {f0: v0, f1: v0, f2: v1}
    - {f0: v1, f1: v0, f2: v1}
    - {f0: v0, f1: v1, f2: v1}
    - {f0: v1, f1: v1, f2: v1}
services:
  front:
    owner: team-0
    replicas: 3
    critical: true
    zones: [a]
    hosts: [n2]
    endpoints:
      get:
        latency_ms: 5
        steps:
        - name: j0
          parallel:
          - call: s21.get
            name: c1
            attempts: 3
            timeout_ms: 10
            circuit_breaker: {counter: s21, threshold: 2}
            deadline_ms: 30
            map: {error: degraded, timeout: degraded, unavailable: degraded}
          - {call: s21.get, name: c2, timeout_ms: 20}
        - call: s10.get
          name: c3
          attempts: 3
          timeout_ms: 20
          when:
            attribute: f0
            in: [v1]
        - increment: delays
          name: d0
          when:
            attribute: f2
            in: [v1]
  s00:
    owner: team-1
    replicas: 3
    critical: true
    zones: [c]
    hosts: [n3, n4]
    endpoints:
      get:
        latency_ms: 5
        steps:
        - increment: delays
          name: d0
          when:
            attribute: f2
            in: [v1]
  s01:
    owner: team-0
    replicas: 2
    zones: [b]
    endpoints:
      get:
        steps:
        - increment: delays
          name: d0
          when:
            attribute: f2
            in: [v1]
        - name: j4
          parallel:
          - {call: s10.get, name: c5, attempts: 3, timeout_ms: 40, hedge_delay_ms: 20}
          - {call: s10.get, name: c6, attempts: 3, timeout_ms: 40, backoff_ms: 10, backoff_multiplier: 3.3, max_backoff_ms: 10}
          min_success: 1
  s10:
    owner: team-1
    critical: true
    endpoints:
      get:
        latency_ms: 2
        steps:
        - call: s20.get
          name: c7
          attempts: 3
          timeout_ms: 20
          circuit_breaker: {counter: s20, threshold: 2}
          when:
            attribute: f1
            in: [v1]
  s11:
    owner: team-0
    critical: true
    zones: [a, c]
    endpoints:
      get:
        steps:
        - call: s21.get
          name: c8
          attempts: 3
          timeout_ms: 20
          circuit_breaker: {counter: s21, threshold: 2}
          when:
            attribute: f1
            in: [v1]
        - call: s21.get
          name: c9
          timeout_ms: 20
          when:
            attribute: f0
            in: [v1]
          fallback: {call: s20.get, name: c10, timeout_ms: 10}
  s20:
    owner: team-0
    replicas: 2
    hosts: [n3, n1]
    endpoints:
      get: {latency_ms: 2}
  s21:
    owner: team-0
    replicas: 3
    hosts: [n3]
    endpoints:
      get: {latency_ms: 2}
---
version: 2
flows:
  flow:
    owner: flow owner
    entry:
      call: s4.e5
      name: entry
      timeout_ms: 21
      when: {counter: c0, below: 1}
      map: {error: degraded, timeout: degraded, unavailable: degraded}
    expect:
      counters:
        c0: {}
      max_latency_ms: 95
    requests:
    - {device: a, session: id1}
services:
  s2:
    owner: team-1
    replicas: 2
    hosts: [n4, n2]
    endpoints:
      e1: {}
      e3:
        latency_ms: 0
        steps:
        - call: s4.e2
          name: t2
          attempts: 2
          timeout_ms: 14
          backoff_ms: 3
          backoff_multiplier: 2.3
          max_backoff_ms: 30
          retry_on: [degraded, error, timeout, unavailable]
          bulkhead: {name: pool-1, max_concurrent_calls: 4}
      e4:
        steps:
        - call: s2.e3
          name: t1
          timeout_ms: 18
          bulkhead: {name: pool-0, max_concurrent_calls: 3}
      uncalled:
        steps:
        - {increment: c0}
  s4:
    owner: team-1
    replicas: 3
    zones: [c, b]
    endpoints:
      e0: {latency_ms: 3}
      e2:
        latency_ms: 3
        steps:
        - call: s4.e0
          name: t3
          attempts: 2
          timeout_ms: 5
          replica: 0
          bulkhead: {name: pool-1, max_concurrent_calls: 4}
          fallback:
            call: s2.e1
            name: t4
            timeout_ms: 5
            when:
              attribute: region
              in: [a]
            map: {error: ok, timeout: ok, unavailable: ok}
          map: {error: degraded, timeout: degraded, unavailable: degraded}
      e5:
        steps:
        - call: s2.e4
          name: t0
          attempts: 2
          timeout_ms: 17
          retry_on: [ok]
          failover: false
          bulkhead: {name: pool-0, max_concurrent_calls: 4}
          map: {unavailable: unavailable}
---
version: 2
service_delay_ms: 1
zones: [a, b, b]
flows:
  flow:
    owner: flow owner
    entry:
      call: front.get
      attempts: 2
      timeout_ms: 143
      retry_on: [timeout, unavailable]
services:
  store1:
    owner: team-1
    replicas: 3
    endpoints:
      get: {latency_ms: 5}
  svc2:
    owner: team-1
    zones: [c]
    endpoints:
      get:
        latency_ms: 3
        steps:
        - call: store1.get
          attempts: 2
          timeout_ms: 8
          retry_on: [timeout, unavailable]
          failover: false
          retry_budget: {counter: c0, limit: 2}
          circuit_breaker: {counter: c0, threshold: 5}
        - call: store1.get
          name: store1-2
          attempts: 4
          timeout_ms: 8
          retry_budget: {counter: c0, limit: 2}
          circuit_breaker: {counter: c0, threshold: 2}
          fallback:
            call: store1.get
            name: store1-3
            attempts: 3
            timeout_ms: 7
            retry_budget: {counter: c1, limit: 1}
            circuit_breaker: {counter: c1, threshold: 1}
          map: {error: degraded, timeout: degraded, unavailable: degraded}
  svc1:
    owner: team-0
    replicas: 2
    endpoints:
      get:
        latency_ms: 4
        steps:
        - call: svc2.get
          attempts: 2
          timeout_ms: 20
          retry_on: [timeout, unavailable]
          retry_budget: {counter: c1, limit: 3}
          circuit_breaker: {counter: c0, threshold: 2}
  front:
    owner: team-1
    replicas: 2
    hosts: [n1, n3, n1]
    endpoints:
      get:
        latency_ms: 2
        steps:
        - call: store1.get
          attempts: 2
          timeout_ms: 7
          backoff_ms: 5
          backoff_multiplier: 1.8
          max_backoff_ms: 33
          retry_budget: {counter: c1, limit: 1}
          circuit_breaker: {counter: c0, threshold: 2}
        - call: svc1.get
          attempts: 2
          timeout_ms: 25
          backoff_ms: 2
          backoff_multiplier: 3.2
          max_backoff_ms: 15
          retry_on: [timeout, unavailable]
          retry_budget: {counter: c1, limit: 3}
          circuit_breaker: {counter: c0, threshold: 2}
          map: {error: degraded, timeout: degraded, unavailable: degraded}
---
version: 2
flows:
  flow:
    owner: flow owner
    entry: {call: front.get, attempts: 3, timeout_ms: 100}
    expect: {max_latency_ms: 166}
    requests:
    - {f0: v0, f1: v0, f2: v0}
    - {f0: v1, f1: v0, f2: v0}
    - {f0: v0, f1: v1, f2: v0}
    - {f0: v1, f1: v1, f2: v0}
    - {f0: v0, f1: v0, f2: v1}
    - {f0: v1, f1: v0, f2: v1}
    - {f0: v0, f1: v1, f2: v1}
    - {f0: v1, f1: v1, f2: v1}
services:
  front:
    owner: team-1
    endpoints:
      get:
        latency_ms: 5
        steps:
        - call: s00.get
          name: c0
          timeout_ms: 40
          when:
            attribute: f2
            in: [v1]
          deadline_ms: 0
          map: {error: degraded, timeout: degraded, unavailable: degraded}
        - call: s21.get
          name: c1
          attempts: 2
          timeout_ms: 40
          retry_budget: {counter: budget, limit: 3}
        - increment: delays
          name: d0
          when:
            attribute: f2
            in: [v1]
  s00:
    owner: team-0
    replicas: 2
    zones: [c, a]
    endpoints:
      get:
        latency_ms: 2
        steps:
        - increment: delays
          name: d0
          when:
            attribute: f0
            in: [v1]
        - {call: s21.get, name: c2, attempts: 3, timeout_ms: 40}
  s01:
    owner: team-1
    replicas: 3
    zones: [c, b, a]
    endpoints:
      get:
        steps:
        - call: s20.get
          name: c3
          attempts: 2
          timeout_ms: 40
          circuit_breaker: {counter: s20, threshold: 2}
          when:
            attribute: f1
            in: [v1]
          map: {error: degraded, timeout: degraded, unavailable: degraded}
        - increment: delays
          name: d0
          when:
            attribute: f2
            in: [v1]
  s10:
    owner: team-1
    replicas: 2
    zones: [c, a]
    hosts: [n2, n1]
    endpoints:
      get: {}
  s11:
    owner: team-1
    replicas: 2
    zones: [b, b, c]
    endpoints:
      get: {}
  s20:
    owner: team-1
    replicas: 3
    hosts: [n4, n1]
    endpoints:
      get: {latency_ms: 2}
  s21:
    owner: team-1
    zones: [a, a, c]
    endpoints:
      get: {latency_ms: 5}
---
version: 2
service_delay_ms: 1
flows:
  flow:
    owner: flow owner
    entry:
      call: s2.e1
      name: entry
      attempts: 2
      timeout_ms: 12
      hedge_delay_ms: 2
      map: {error: ok, timeout: ok, unavailable: ok}
    expect:
      results: [ok]
      max_attempts: {s0: 1}
    requests:
    - {device: c, region: c, session: id2}
    - {device: b, region: b, session: id1}
telemetry:
  exports:
  - services: [s1, s4]
    step:
      call: s4.e2
      name: t1
      attempts: 2
      timeout_ms: 3
      deadline_ms: 3
      fallback:
        call: s0.e3
        name: t2
        attempts: 2
        timeout_ms: 4
        backoff_ms: 3
        map: {error: timeout}
  - services: [s0, s1, s2]
    step:
      call: s4.e2
      name: t3
      attempts: 2
      timeout_ms: 3
      failover: false
      fallback:
        call: s1.e0
        name: t4
        attempts: 3
        timeout_ms: 4
        backoff_ms: 1
        retry_on: [degraded, invalid, error, timeout]
        when:
          attribute: region
          in: [b]
        deadline_ms: 0
        map: {timeout: ok}
  - services: [s1, s2, s4]
    step:
      call: s1.e0
      name: t5
      attempts: 3
      timeout_ms: 6
      backoff_ms: 1
      retry_on: [timeout, unavailable]
      when:
        attribute: device
        in: [a, c]
      map: {error: degraded, timeout: degraded, unavailable: degraded}
services:
  s0:
    owner: team-1
    replicas: 2
    hosts: [n4, n1, n2]
    endpoints:
      e3: {}
  s1:
    owner: team-1
    replicas: 2
    zones: [a, b]
    hosts: [n4]
    endpoints:
      e0: {latency_ms: 3}
  s2:
    owner: team-0
    replicas: 2
    critical: true
    hosts: [n3, n4, n4]
    endpoints:
      e1:
        latency_ms: 3
        steps:
        - {call: s1.e0, name: t0, attempts: 2, timeout_ms: 6, failover: false, hedge_delay_ms: 2}
  s4:
    owner: team-1
    replicas: 2
    hosts: [n3, n4, n4]
    endpoints:
      e2: {}
---
version: 2
service_delay_ms: 5
zones: [a, a, c]
flows:
  flow:
    owner: flow owner
    entry: {call: s0.e5, name: entry, attempts: 2, timeout_ms: 16}
    expect:
      max_attempts: {s0: 4}
    requests:
    - {region: b, session: id4}
    - {device: c, region: a, session: id3}
    - {device: c, region: a, session: id2}
    - {device: b, region: b, session: id1}
services:
  s0:
    owner: team-1
    replicas: 2
    zones: [b, a, a]
    hosts: [n1]
    endpoints:
      e1: {latency_ms: 2}
      e2:
        latency_ms: 3
        steps:
        - call: s0.e1
          name: t7
          timeout_ms: 5
          bulkhead: {name: pool-1, max_concurrent_calls: 3}
          when: {counter: c0, below: 2}
          map: {error: unavailable}
      e4:
        latency_ms: 0
        steps:
        - parallel:
          - call: s1.e3
            name: t2
            attempts: 3
            timeout_ms: 12
            failover: false
            replica: 1
            hedge_delay_ms: 12
            when: {counter: c0, below: 1}
          - increment: c0
            name: t9
            when: {counter: c0, at_least: 1}
          min_success: 1
          race: true
      e5:
        steps:
        - call: s0.e4
          name: t0
          attempts: 3
          timeout_ms: 33
          replica: 0
          bulkhead: {name: pool-0, max_concurrent_calls: 4}
  s1:
    owner: team-0
    replicas: 2
    zones: [b, c, c]
    hosts: [n3]
    endpoints:
      e0: {}
      e3:
        latency_ms: 3
        steps:
        - call: s1.e0
          name: t3
          timeout_ms: 3
          bulkhead: {name: pool-1, max_concurrent_calls: 2}
        - call: s1.e0
          name: t4
          timeout_ms: 3
          replica: 0
          circuit_breaker: {counter: c0, threshold: 3}
          fallback:
            parallel:
            - call: s0.e2
              name: t6
              timeout_ms: 39
              when: {counter: c0, below: 2}
            - increment: c0
              when: {counter: c0, at_least: 1}
              map: {error: degraded, timeout: degraded, unavailable: degraded}
            min_success: 1
            race: true
            map: {error: ok, timeout: degraded, unavailable: degraded}
          fallback_on: [invalid]
---
version: 2
zones: [c]
flows:
  flow:
    owner: flow owner
    entry: {call: gateway.get}
    expect: {max_latency_ms: 58}
    requests:
    - {x: a}
    - {x: b}
services:
  s1:
    owner: team-0
    replicas: 2
    critical: true
    zones: [a, a]
    endpoints:
      e2: {latency_ms: 0}
  s3:
    owner: team-0
    endpoints:
      e0:
        latency_ms: 9
        steps:
        - call: s1.e2
          name: n0
          attempts: 3
          timeout_ms: 52
          retry_on: [unavailable]
          replica: 1
          deadline_ms: 2
          map: {error: degraded, timeout: degraded, unavailable: ok}
        - call: s1.e2
          name: n1
          attempts: 2
          timeout_ms: 59
          failover: false
          replica: 1
          fallback:
            call: s1.e2
            name: n1f
            timeout_ms: 49
            backoff_ms: 5
            backoff_multiplier: 2.3
            max_backoff_ms: 20
            failover: false
            replica: 1
            deadline_ms: 0
            fallback:
              call: s3.e1
              name: n1ff
              attempts: 3
              timeout_ms: 22
              replica: 0
              map: {error: ok, timeout: ok, unavailable: ok}
            fallback_on: [unavailable]
            map: {error: ok, timeout: degraded, unavailable: ok}
          fallback_on: [timeout]
          map: {error: degraded, timeout: degraded, unavailable: degraded}
      e1: {latency_ms: 0}
  gateway:
    owner: team-1
    zones: [c, c, a]
    endpoints:
      get:
        steps:
        - call: s3.e1
          name: n2
          attempts: 2
          timeout_ms: 79
          replica: 0
          hedge_delay_ms: 7
          deadline_ms: 12
          map: {error: degraded, timeout: ok, unavailable: ok}
        - call: s3.e1
          name: n3
          timeout_ms: 25
          backoff_ms: 5
          max_backoff_ms: 39
          retry_on: [timeout]
          replica: 0
          deadline_ms: 7
          map: {error: ok, timeout: ok, unavailable: ok}
        - call: s1.e2
          name: n4
          timeout_ms: 51
          retry_on: [unavailable]
          replica: 1
          when:
            attribute: x
            in: [a]
          map: {error: error, timeout: ok, unavailable: ok}
        - call: s1.e2
          name: n5
          timeout_ms: 63
          backoff_ms: 1
          backoff_multiplier: 2.1
          max_backoff_ms: 5
          retry_on: [timeout]
          failover: false
          replica: 0
        rules:
        - if:
            n3: [ok]
            n4: [degraded]
            n5: [degraded]
          result: error
---
version: 2
network_latency_ms: 2
flows:
  flow:
    owner: flow owner
    entry:
      call: s4.e4
      name: entry
      attempts: 2
      timeout_ms: 25
      bulkhead: {name: pool-0, max_concurrent_calls: 4}
    expect:
      max_attempts: {s0: 5}
    requests:
    - {device: a, region: c, session: id1}
services:
  s0:
    owner: team-1
    zones: [c, c]
    endpoints:
      e0: {latency_ms: 0}
  s3:
    owner: team-1
    replicas: 2
    zones: [b, a, b]
    hosts: [n4, n1, n3]
    endpoints:
      e1:
        latency_ms: 2
        steps:
        - {call: s0.e0, name: t3, attempts: 3, timeout_ms: 4, hedge_delay_ms: 2}
        rules:
        - if:
            t3: [degraded, error, unavailable]
          result: error
      e3:
        steps:
        - {call: s3.e1, name: t2, attempts: 2, timeout_ms: 12, hedge_delay_ms: 0}
        - call: s4.e2
          name: t4
          timeout_ms: 5
          map: {error: ok}
        rules:
        - if:
            t2: [degraded]
            t4: [invalid, timeout]
          result: error
  s4:
    owner: team-1
    replicas: 2
    hosts: [n4]
    endpoints:
      e2: {}
      e4:
        steps:
        - name: t0
          parallel:
          - call: s3.e3
            name: t1
            timeout_ms: 20
            bulkhead: {name: pool-0, max_concurrent_calls: 2}
            map: {ok: ok, error: ok, timeout: ok, unavailable: ok}
          race: true
---
version: 2
network_latency_ms: 2
service_delay_ms: 40
flows:
  flow:
    owner: flow owner
    entry:
      call: s0.e3
      name: entry
      attempts: 2
      timeout_ms: 62
      replica: 2
      map: {error: degraded, timeout: degraded, unavailable: degraded}
    expect:
      counters:
        c0: {max: 1}
        c2: {}
      max_latency_ms: 23
    requests:
    - {device: c, region: b, session: id3}
    - {session: id2}
    - {device: a, region: c, session: id1}
services:
  s0:
    owner: team-0
    replicas: 3
    zones: [b, b]
    hosts: [n3, n1, n4]
    endpoints:
      e1:
        steps:
        - {call: s1.e0, name: t1, attempts: 2, timeout_ms: 7, replica: 0}
      e3:
        latency_ms: 0
        steps:
        - call: s0.e1
          name: t0
          attempts: 3
          timeout_ms: 19
          retry_on: [degraded, invalid]
          bulkhead: {name: pool-0, max_concurrent_calls: 3}
          fallback:
            call: s1.e2
            name: t2
            timeout_ms: 8
            bulkhead: {name: pool-1, max_concurrent_calls: 2}
      uncalled:
        steps:
        - {increment: c0}
        - {increment: c2}
  s1:
    owner: team-0
    zones: [a, a]
    endpoints:
      e0: {latency_ms: 3}
      e2: {latency_ms: 0}
---
version: 2
service_delay_ms: 40
zones: [c]
flows:
  flow:
    owner: flow owner
    entry: {call: s2.e2, name: entry, timeout_ms: 29, backoff_ms: 1, backoff_multiplier: 1.1, max_backoff_ms: 48}
    expect:
      counters:
        c1: {max: 1}
        c2: {max: 0}
      max_latency_ms: 161
      max_attempts: {s2: 3}
    requests:
    - {device: a, region: a, session: id2}
    - {region: c, session: id1}
telemetry:
  exports:
  - services: [s1]
    step:
      name: t2
      parallel:
      - call: s2.e3
        name: t3
        attempts: 2
        timeout_ms: 2
        backoff_ms: 1
        failover: false
        replica: 0
        deadline_ms: 0
        map: {timeout: ok}
      - call: s1.e4
        name: t4
        attempts: 3
        timeout_ms: 7
        retry_on: [invalid]
        deadline_ms: 6
        map: {error: timeout}
      min_success: 1
      map: {error: degraded, timeout: degraded, unavailable: degraded}
  - services: [s0, s2]
    step:
      call: s1.e5
      name: t5
      attempts: 2
      timeout_ms: 5
      deadline_ms: 0
      map: {timeout: ok}
services:
  s0:
    owner: team-1
    replicas: 2
    zones: [c, b]
    hosts: [n2]
    endpoints:
      e0: {}
      e1:
        latency_ms: 2
        steps:
        - call: s0.e0
          name: t1
          timeout_ms: 4
          replica: 1
          map: {error: ok, timeout: ok, unavailable: ok}
      uncalled:
        steps:
        - {increment: c1}
        - {increment: c2}
  s1:
    owner: team-1
    replicas: 3
    endpoints:
      e4: {latency_ms: 3}
      e5: {latency_ms: 3}
  s2:
    owner: team-0
    zones: [c, b, c]
    hosts: [n3]
    endpoints:
      e2:
        latency_ms: 0
        steps:
        - call: s0.e1
          name: t0
          timeout_ms: 7
          map: {error: degraded, timeout: degraded, unavailable: degraded}
      e3: {latency_ms: 0}
---
version: 2
service_delay_ms: 40
zones: [a, b]
flows:
  flow:
    owner: flow owner
    entry:
      call: s1.e0
      attempts: 2
      bulkhead: {name: pool-0, max_concurrent_calls: 4}
    expect:
      counters:
        p: {max: 4}
    requests:
    - {x: a}
    - {x: b}
services:
  s0:
    owner: team-1
    replicas: 2
    endpoints:
      e3:
        steps:
        - name: n0
          parallel:
          - {increment: p, name: n2}
          - call: s0.e4
            name: n3
            timeout_ms: 56
            backoff_ms: 1
            backoff_multiplier: 2.4
            max_backoff_ms: 25
            replica: 0
            bulkhead: {name: pool-1, max_concurrent_calls: 4}
            when:
              attribute: x
              in: [a]
            map: {error: degraded, timeout: ok, unavailable: degraded}
          race: true
          deadline_ms: 6
          map: {error: degraded, timeout: degraded, unavailable: ok}
        - call: s0.e4
          name: n1
          attempts: 2
          timeout_ms: 15
          retry_on: [timeout]
          replica: 0
          hedge_delay_ms: 4
          bulkhead: {name: pool-1, max_concurrent_calls: 4}
          map: {error: error, timeout: degraded, unavailable: ok}
        rules:
        - if:
            n0: [degraded]
            n1: [degraded, invalid]
          result: invalid
      e4:
        latency_ms: 0
        steps:
        - {increment: p, name: n4}
  s1:
    owner: team-1
    zones: [c, b, b]
    hosts: [n4]
    endpoints:
      e0:
        latency_ms: 2
        steps:
        - call: s1.e1
          name: n5
          timeout_ms: 6
          retry_on: [unavailable]
          replica: 0
          bulkhead: {name: pool-1, max_concurrent_calls: 3}
          circuit_breaker: {counter: p, threshold: 1}
          map: {error: ok, timeout: degraded, unavailable: ok}
      e1:
        latency_ms: 9
        steps:
        - call: s0.e3
          name: n6
          timeout_ms: 21
          retry_on: [unavailable]
          replica: 1
          bulkhead: {name: pool-1, max_concurrent_calls: 3}
          map: {error: degraded, timeout: ok, unavailable: ok}
      e2:
        latency_ms: 0
        steps:
        - call: s0.e4
          name: n7
          timeout_ms: 69
          backoff_ms: 5
          backoff_multiplier: 3.7
          max_backoff_ms: 58
          retry_on: [unavailable]
          failover: false
          replica: 0
          bulkhead: {name: pool-1, max_concurrent_calls: 1}
          fallback:
            call: s0.e3
            name: n7f
            attempts: 2
            timeout_ms: 59
            backoff_ms: 5
            backoff_multiplier: 1.9
            max_backoff_ms: 55
            replica: 1
            bulkhead: {name: pool-1, max_concurrent_calls: 1}
            fallback: {increment: q, name: n7ff}
            map: {error: error, timeout: ok, unavailable: ok}
          map: {error: ok, timeout: ok, unavailable: ok}
        - call: s0.e4
          name: n8
          attempts: 2
          timeout_ms: 31
          replica: 1
          hedge_delay_ms: 4
          bulkhead: {name: pool-1, max_concurrent_calls: 1}
          map: {error: degraded, timeout: ok, unavailable: ok}
