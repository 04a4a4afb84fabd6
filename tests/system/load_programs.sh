#!/bin/bash
# Usage: load_programs.sh BIN
# Starts a balancer and a gate, each in a network namespace of its own, to see that the kernel takes their programs.
# Then it runs the tests of what only an older kernel gets wrong, and of the programs that are loaded later.
set -eu
hover=$1/hover
folder=$(mktemp -d)
trap 'rm -r "$folder"' EXIT

# Runs the role until it logs the `wanted` words or a failure.
try() {
  local role=$1 address=$2 wanted=$3 log=$folder/$2.log node
  touch "$log"
  unshare --net sh -ec "ip link add name eth0 up type veth peer name far; ip link set far up; ip link set lo up
    ip address add $address/8 dev eth0; ip route add default via 10.0.0.254; echo 1 > /proc/sys/net/ipv4/ip_forward
    exec $hover $role --config $folder/fleet.toml --address $address --state-dir $folder/$address" >> "$log" 2>&1 &
  node=$!
  timeout 300 sh -c "until grep -qE 'XDP|$wanted|are not loaded|^hover: ' $log; do sleep 1; done" || true
  cat /proc/$node/fdinfo/* 2> /dev/null | sed -n 's/^verified_insns:\s*\(.*\)/verified in \1 steps, of 1000000/p' >> "$log"
  kill $node 2> /dev/null || true
  wait $node || true
  tail -n 40 "$log"
  grep -q "$wanted" "$log"
}

"$hover" init --dir "$folder" --ipv4 192.0.2.10 --ports 1883 --controllers 10.0.0.1 --balancers 10.0.1.1 > /dev/null
try balancer 10.0.1.1 'forwarding in XDP on eth0'
if dpkg --compare-versions "$(uname -r)" lt 6.7; then
  try gate 10.1.0.1 'needs Linux 6.7'
else
  try gate 10.1.0.1 'is up'
  if grep 'replies go through' "$folder/10.1.0.1.log"; then exit 1; fi
  HOVER_NAMESPACES=$folder try gate 10.1.0.2 'for endpoints are loaded'
  "$1/unit-tests" --gtest_filter='GateKernel.APatientServers*:*TcpsOwnWord*:*ShrunkBuffer*'
fi
