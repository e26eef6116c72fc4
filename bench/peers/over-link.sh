#!/bin/bash
# Stands in for ssh: runs a tool's server half here, with its input and output sent over the emulated
# link of $CLUSTER. The server counts as being at $SERVER_AT, east by default.
set -euo pipefail
while [[ $1 == -* ]]; do shift; done
shift
port=$((20000 + RANDOM % 10000))
socat -t 5 "tcp-listen:$port,bind=127.0.0.1,nodelay" "exec:${*//[:,]/\\&}" < /dev/null > /dev/null &
front=$("$FLOCKSHIFT" dev link front "127.0.0.1:$port" --at "${SERVER_AT:-east}" --dir "$CLUSTER")
# socat sleeps for a second whenever a non-blocking write would block.
perl -MFcntl -e 'fcntl($_, F_SETFL, 0) for STDIN, STDOUT'
exec socat -t 5 -b 262144 - "tcp:$front,nodelay"
