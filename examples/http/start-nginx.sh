#!/bin/sh
# nginx in front of the two billing replicas, with its own retry.
# `backup` and `max_fails=0` make its choice of replica independent of earlier requests, so that runs repeat.
set -eu
directory=$LDFI_SCRATCH_DIRECTORY/nginx
mkdir -p "$directory"
cat > "$directory/nginx.conf" <<CONFIGURATION
daemon off;
master_process off;
pid nginx.pid;
events {}
http {
  access_log off;
  client_body_temp_path body;
  proxy_temp_path proxy;
  fastcgi_temp_path fastcgi;
  uwsgi_temp_path uwsgi;
  scgi_temp_path scgi;
  upstream billing {
    server $BILLING_0_ADDRESS max_fails=0;
    server $BILLING_1_ADDRESS max_fails=0 backup;
  }
  server {
    listen 127.0.0.1:$PORT;
    location / {
      proxy_pass http://billing;
      proxy_read_timeout 1s;
      proxy_next_upstream error timeout non_idempotent;
    }
  }
}
CONFIGURATION
PATH=$PATH:/usr/sbin
exec nginx -p "$directory" -c nginx.conf -e stderr
