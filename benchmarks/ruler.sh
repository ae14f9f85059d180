#!/usr/bin/env bash
# Gives a checkout of 0.2.0 this version's accounting and scripts: `benchmarks/ruler.sh CHECKOUT`.
# Its senders and readers stay as they are, so that it can measure every version alike.
set -euo pipefail
here=$(dirname "$0")
cp "$here"/../src/kestrel/bench/{usage,report,cluster}.py "$1/src/kestrel/bench/"
cp -r "$here/." "$1/benchmarks/"
sed -i 's/add("streams_broken")/add("streams_moved" if moving.left else "streams_broken")/' "$1/src/kestrel/bench/readers.py"
