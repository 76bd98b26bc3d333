#!/bin/bash
# turn.sh SCENARIO:RULE...: runs the next of these at each call.
n=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((n+1)) >/tmp/turn; shift $n || exit 0
for each in ${1//,/ }; do python3 "$(dirname "$0")/moves.py" ${each//:/ } 2>&1 | head -c ${CUT:-1900}; echo; done
