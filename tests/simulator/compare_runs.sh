#!/bin/sh
# Usage: compare_runs.sh STACKBOND_LAB
# Runs each seed in two processes, whose addresses and hash table orders differ, and compares their logs and the digests
# of their traffic.
set -eu

for seed in 101 102 103 104 105 106; do
  first_output=$("$1" simulate-random --seed "$seed" -vv || true)
  second_output=$("$1" simulate-random --seed "$seed" -vv || true)
  echo "$first_output" | grep '^traffic digest: '
  if [ "$first_output" != "$second_output" ]; then
    echo "two runs of seed $seed differ" >&2
    exit 1
  fi
done
