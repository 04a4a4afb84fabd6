#!/bin/bash
# Prints the path of an earlier release's package, which it first builds from git if need be.
#   tools/build_release.sh 0.6.1
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A commits=([0.6.1]=84cb4b77)
commit=${commits[${1:-none}]:?"give one of: ${!commits[*]}"}
folder=$PWD/build/releases/$1
package=$folder/windhover_$1_$(dpkg --print-architecture).deb

mkdir -p "$folder"
exec 9> "$folder/lock"
flock 9
if [ ! -e "$package" ]; then
  mkdir -p "$folder/source"
  git archive "$commit" | tar --extract --directory "$folder/source"
  make --directory "$folder/source" package >&2
  mv "$folder/source/build/$(basename "$package")" "$package"
  rm -r "$folder/source"
fi
echo "$package"
