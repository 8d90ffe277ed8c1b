# The system of services.yaml with its four defects corrected.
version: 1
prepare: ./build.sh
concurrency: 16               # each run charges its own order, so runs need no reset and can overlap
services:
  gateway: {start: gateway/start.sh --fixed}
  license: {start: python3 static_service.py, replicas: 3}
  billing-balancer: {start: ./start-nginx.sh, proxy: false}
  billing: {start: python3 billing.py --fixed, replicas: 2}
  ratings: {start: python3 static_service.py}
  artwork: {start: node artwork.js --fixed}
  images: {start: python3 static_service.py}
  cdn: {start: python3 static_service.py}
request:
  service: gateway
  method: POST
  path: /play?order=${run_id}
expect:
  status: 200
  command: ./check-charges.sh
