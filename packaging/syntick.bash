# shellcheck shell=bash
# Completes subcommands and flags from --help, and node names from the inventory.
_syntick() {
  local current=${COMP_WORDS[COMP_CWORD]} command=("${COMP_WORDS[0]}") inventory=/etc/syntick/inventory.toml
  local candidates index word
  candidates=$(_syntick_list_candidates "${command[@]}")
  for ((index = 1; index < COMP_CWORD; index++)); do
    word=${COMP_WORDS[index]}
    if [[ $word == --inventory ]]; then
      inventory=${COMP_WORDS[index + 1]}
    elif [[ $word != -* ]] && grep -qxF -- "$word" <<<"$candidates"; then
      command+=("$word")
      candidates=$(_syntick_list_candidates "${command[@]}")
    fi
  done
  if [[ ${COMP_WORDS[COMP_CWORD - 1]} == --exclude ]]; then
    candidates=$(sed -nE "s/^\s*name\s*=\s*[\"']([[:alnum:]._-]+)[\"'].*/\1/p" "$inventory" 2>/dev/null)
  elif [[ $current != -* ]]; then
    candidates=$(grep -v '^-' <<<"$candidates")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

_syntick_list_candidates() {
  "$@" --help 2>/dev/null | sed -nE '/^Subcommands:/,$s/^  ([a-z-]+) .*/\1/p; s/^  (-.,)?(--[a-z-]+).*/\2/p'
}

complete -o default -F _syntick syntick
