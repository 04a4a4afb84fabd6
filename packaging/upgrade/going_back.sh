#!/bin/sh
# Run it on a backend just after its gate has been started as 0.6.1 again. That release wants the services' addresses to
# be the host's own, and knows nothing of the rules and routes that have stood in for that. The package arranges this.
set -e
ip rule show table 6080 | grep -q 'oif lo' || ip -6 rule show table 6080 | grep -q 'oif lo' || exit 0

# Without the older gate's filter on the loopback, the host's open calls to other backends would be reset.
tries=600
until tc filter show dev lo egress | grep -q 'pref 6082'; do
  tries=$((tries - 1))
  [ $tries != 0 ] || { echo "error: no gate of 0.6.1 has started" >&2; exit 1; }
  sleep 0.1
done
for address in $(ip -4 -brief address show dev hover0 | grep -oE '[0-9.]+/32'); do
  ip route append local "$address" dev hover0 table local proto kernel src "${address%/32}" 2> /dev/null || true
done
sleep 1 # It gives the host the IPv6 addresses itself.
for family in -4 -6; do
  while ip $family rule del table 6080 suppress_prefixlength 2 2> /dev/null; do :; done
  ip $family route flush table 6080 type local 2> /dev/null || true
done
