version: 1
entry: {call: gateway.route, timeout_ms: 900}
services:
  gateway:
    replicas: 2
    endpoints:
      route:
        steps:
          - {call: shop.checkout, attempts: 2, timeout_ms: 200}
          - {call: shop.browse, timeout_ms: 200}
          - {call: shop.search, timeout_ms: 200}
  shop:
    replicas: 2
    endpoints:
      checkout: {}
      browse: {steps: [{call: ratings.get, timeout_ms: 50}]}
      search: {steps: [{call: ratings.get, timeout_ms: 50}]}
  ratings: {endpoints: {get: {}}}
