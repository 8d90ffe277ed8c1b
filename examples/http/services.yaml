# A playback request across real processes, with four defects. services-fixed.yaml is the corrected version.
#
#   gateway (Java) ─┬─ license ×3 (Python)
#                   ├─ nginx ── billing ×2 (Python)
#                   ├─ ratings (Python)
#                   └─ artwork (Node.js) ── images, or else cdn (Python)
version: 1
prepare: ./build.sh
concurrency: 16               # each run charges its own order, so runs need no reset and can overlap
services:
  gateway: {start: gateway/start.sh}
  license: {start: python3 static_service.py, replicas: 3}
  billing-balancer: {start: ./start-nginx.sh, proxy: false}
  billing: {start: python3 billing.py, replicas: 2}
  ratings: {start: python3 static_service.py}
  artwork: {start: node artwork.js}
  images: {start: python3 static_service.py}
  cdn: {start: python3 static_service.py}
request:
  service: gateway
  method: POST
  path: /play?order=${run_id}
expect:
  status: 200
  command: ./check-charges.sh
