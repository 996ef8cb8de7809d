# Completion for every stackbond program. It reads --help, so it matches the installed version.

_stackbond_list_subcommands() { "$@" --help 2>/dev/null | sed -n '/^Subcommands:/,/^$/ s/^  \([a-z][a-z-]*\).*/\1/p'; }

_stackbond_complete() {
  local command=("$1") current=$2 word candidates
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if _stackbond_list_subcommands "${command[@]}" | grep --quiet --fixed-strings --line-regexp -- "$word"; then
      command+=("$word")
    fi
  done
  if [[ $current == -* ]]; then
    candidates=$({ "$1" --help && "${command[@]}" --help; } 2>/dev/null | sed -n 's/^  \(-.,\)\?\(--[a-z0-9-]*\).*/\2/p')
  else
    candidates=$(_stackbond_list_subcommands "${command[@]}")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current" | sort --unique)
}

complete -o default -F _stackbond_complete stackbondctl stackbond-{agent,gateway,lab,ledger,server}
