#!/bin/sh
# Usage: [MODEL=NAME] check.sh [MACRO]
# Without MACRO, verifies that no state of NAME.pml (default: ownership) violates an assertion. With MACRO, which
# removes a mechanism, verifies that one does.
set -eu

model_directory=$(dirname "$(readlink -f "$0")")
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"
cp "$model_directory/${MODEL:-ownership}.pml" model.pml

spin ${1:+"-D$1"} -a model.pml
cc -O1 -w -DSAFETY -DNOFAIR -DNOBOUNDCHECK -o pan pan.c
# -b makes an exceeded depth limit an error.
./pan -b -n -m1000000 -w24 >result.txt || true
grep -E 'assertion violated|errors:|states, stored|elapsed time' result.txt

if [ $# -eq 0 ]; then
  grep -q 'errors: 0$' result.txt && ! grep -q 'Search not completed' result.txt
else
  grep -q '^pan:1: assertion violated' result.txt
fi
