#!/bin/bash
# Usage: hardening_test.sh PROGRAM...
# Fails unless each program shows the effects of cmake/hardening.cmake.
set -euo pipefail

status=0
for program in "$@"; do
  description=$(readelf --wide --program-headers --dynamic --dyn-syms "$program")
  while read -r pattern feature; do
    if ! grep --quiet --extended-regexp "$pattern" <<<"$description"; then
      echo "$program lacks $feature" >&2
      status=1
    fi
  done <<'END'
__stack_chk_fail a stack protector
__[a-z]+_chk@ _FORTIFY_SOURCE
BIND_NOW immediate binding
GNU_RELRO read-only relocations
Flags:.*PIE position-independent code
GNU_STACK.*RW[^E] a stack that is not executable
END
done
exit $status
