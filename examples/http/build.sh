#!/bin/sh
# Builds the gateway and fetches its libraries, unless that is up to date.
set -eu
cd "$(dirname "$0")/gateway"
if [ ! -e target/built ] || [ -n "$(find pom.xml src -newer target/built)" ]; then
  mvn -q -B compile
  touch target/built
fi
