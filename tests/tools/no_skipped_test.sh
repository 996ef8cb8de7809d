#!/bin/bash
# Fails if a test can skip itself or is disabled, because CTest reports such a run as a success.
set -euo pipefail
cd "$(dirname "$0")/.."

pattern='GTEST_SKIP|\bDISABLED(_|\b)|SKIP_(REGULAR_EXPRESSION|RETURN_CODE)|unittest\.(skip|Skip)|skipTest'
if grep --recursive --line-number --binary-files=without-match --exclude-dir=__pycache__ --exclude="$(basename "$0")" -E "$pattern" .; then
  echo "a test that lacks a file, a privilege or a kernel feature must fail and name it" >&2
  exit 1
fi
