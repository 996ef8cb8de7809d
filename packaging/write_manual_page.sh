#!/bin/bash
# Usage: write_manual_page.sh NAME.SECTION.gz VERSION SUMMARY [EMULATOR...] PROGRAM
# Writes a manual page from the --help text of PROGRAM and of each of its subcommands.
set -euo pipefail

output=$1 version=$2 summary=$3
program=("${@:4}")
page=$(basename "$output" .gz)
name=${page%.*}

escape_roff() { sed -e 's/\\/\\e/g' -e 's/-/\\-/g' -e 's/^/\\\&/'; }

# Usage: write_command [SUBCOMMAND...]
write_command() {
  local help subcommand
  help=$("${program[@]}" "$@" --help)
  (($# == 0)) || printf '.SS %s\n' "$name $*"
  printf '.nf\n%s\n.fi\n' "$(fold --spaces --width=110 <<<"$help" | escape_roff)"
  sed -n '/^Subcommands:/,/^$/ s/^  \([a-z][a-z-]*\).*/\1/p' <<<"$help" | while read -r subcommand; do
    write_command "$@" "$subcommand"
  done
}

{
  printf '.TH %s %s "" "stackbond %s"\n.SH NAME\n%s \\- %s\n.SH DESCRIPTION\n' "${name^^}" "${page##*.}" "$version" "$name" "$summary"
  write_command
  cat <<'END'
.SH EXIT STATUS
0 on success, 1 after a failure at run time, and 2 for invalid arguments or an invalid configuration.
.SH FILES
.TP
.I /etc/stackbond
Keys and configuration files, as written by
.BR "stackbondctl init" .
.TP
.I /usr/share/stackbond/examples
Example configuration files.
.TP
.I /usr/share/doc/stackbond-cli
The manual. Start with deployment.md; configuration.md lists every key.
.SH SEE ALSO
.BR stackbondctl (1),
.BR stackbond-agent (8),
.BR stackbond-gateway (8),
.BR stackbond-lab (1),
.BR stackbond-ledger (8),
.BR stackbond-server (8)
END
} | gzip -9 --no-name >"$output"
