#!/bin/sh
# The check for success. The response is on standard input. An order is charged at most once, and once if it says so.
set -- "$LDFI_SCRATCH_DIRECTORY/ledger/$LDFI_RUN_ID"/*
if [ $# -gt 1 ]; then
  echo "the order was charged $# times"
  exit 1
elif [ ! -e "$1" ] && grep -q -x charged; then
  echo "the response says 'charged', but the ledger has no charge"
  exit 1
fi
