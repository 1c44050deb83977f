#!/bin/sh
# Runs `epochkv` with a wall clock that is wrong by the offset in a file beside this script: `node-N.offset` for
# `epochkv node --config node-N/FILE`, and otherwise `client.offset`.
# The test puts the executable and the library there too.
directory=$(dirname "$0")
name=client
if [ "$1" = node ]; then
  name=$(basename "$(dirname "$3")")
fi
if [ -e "$directory/redirects-vdso" ]; then
  export CLOCK_REDIRECTS_VDSO=1
fi
CLOCK_OFFSET_FILE="$directory/$name.offset" LD_PRELOAD="$directory/clock_faults.so" exec "$directory/epochkv" "$@"
