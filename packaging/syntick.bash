# shellcheck shell=bash
# Completes subcommands and flags from --help, node names from the inventory, and interface names.
_syntick() {
  local current=${COMP_WORDS[COMP_CWORD]} previous=${COMP_WORDS[COMP_CWORD - 1]}
  local command=("${COMP_WORDS[0]}") inventory=/etc/syntick/inventory.toml help candidates index word
  help=$("${command[@]}" --help 2>/dev/null)
  for ((index = 1; index < COMP_CWORD; index++)); do
    word=${COMP_WORDS[index]}
    if [[ $word == --inventory ]]; then
      inventory=${COMP_WORDS[index + 1]}
    elif _syntick_list_subcommands <<<"$help" | grep -qxF -- "$word"; then
      command+=("$word")
      help=$("${command[@]}" --help 2>/dev/null)
    fi
  done
  if [[ $previous == --exclude || ($previous == capture && $current != -*) ]]; then
    candidates=$(sed -nE "s/^\s*name\s*=\s*[\"']([[:alnum:].:_-]+)[\"'].*/\1/p" "$inventory" 2>/dev/null)
  elif [[ $previous == --interface ]]; then
    candidates=$(cd /sys/class/net && compgen -d | grep -x '[[:alnum:]._-]*')
  elif [[ $help == *"  $previous "[A-Z]* ]]; then
    candidates= # the flag takes a value, so bash offers file names
  elif [[ $current == -* ]]; then
    candidates=$(sed -nE 's/^  (-.,)?(--[a-z-]+).*/\2/p' <<<"$help")
  else
    candidates=$(_syntick_list_subcommands <<<"$help")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}

_syntick_list_subcommands() {
  sed -nE '/^Subcommands:/,$s/^  ([a-z-]+) .*/\1/p'
}

complete -o default -F _syntick syntick
