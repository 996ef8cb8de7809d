#!/bin/bash
# Usage: run_part.sh PROGRAM_DIRECTORY INDEX COUNT
# Runs one part of the audit's cases with a fixed seed. Part 0 starts with `no_fault`, whose record tests the checker.
set -euo pipefail
cd "$(dirname "$0")"
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
/usr/bin/python3 -B run_audit.py --program-directory "$1" --output-directory "$directory/records" --seed $((1 + $2)) \
  --part "$2" "$3" --gateway-count 3
if (($2 == 0)); then /usr/bin/python3 -B mutate_record.py "$directory/records/00-no_fault.json"; fi
