#!/bin/bash
# Runs the package's units under real systemd, with all their confinement, which systemctl.py does not imitate.
# It boots systemd and changes the whole machine, so it runs only in a virtual one:
#   make package && tools/on_debian_kernel.sh "$PWD/tests/system/under_systemd.sh $PWD/build/windhover_*.deb"
# One controller, one balancer and one gate each get a network namespace. The machine's own is router and phone.
#
# Given the last release's package (tools/build_release.sh 0.6.1) as a second argument, it founds the fleet with that,
# upgrades it, takes it back and upgrades it again.
set -eEu
trap 'echo "failed: $BASH_COMMAND"; journalctl --no-pager -n 60' ERR
IPV4=192.0.2.10
IPV6=2001:db8::10
declare -A SUBNET=([controller]=10.0.0 [balancer]=10.0.1 [gate]=10.1.0)

if ! grep -qs '^host' /sys/bus/virtio/devices/*/mount_tag || ! grep -qs 'upperdir=/memory/upper' /proc/mounts; then
  echo "run this through tools/on_debian_kernel.sh"
  exit 2
fi

boot() {
  mount -t tmpfs -o mode=755 run /run
  chmod 666 /dev/net/tun  # As udev makes it.
  dpkg --install "${2:-$1}"
  rm -r /etc/systemd/system/*.wants
  ln -s /dev/null /etc/systemd/system/systemd-tmpfiles-setup.service  # It would empty /tmp, where this file may be.
  mkdir -p /etc/systemd/system/trial.target.wants
  printf '[Unit]\nRequires=basic.target\nAfter=basic.target\n' > /etc/systemd/system/trial.target
  cat > /etc/systemd/system/trial.service <<END
[Unit]
SuccessAction=exit-force
FailureAction=exit-force
[Service]
Type=oneshot
ExecStart=$0 trial $*
StandardOutput=append:/var/log/trial
END
  printf '[Manager]\nShowStatus=no\n' > /etc/systemd/system.conf
  ln -s ../trial.service /etc/systemd/system/trial.target.wants/
  touch /var/log/trial
  tail --follow /var/log/trial &
  container=other unshare --pid --fork --mount-proc --propagation shared /lib/systemd/systemd --unit=trial.target || true
  sleep 2
  grep -q '^all passed' /var/log/trial || exit 1
}

eventually() {
  local deadline=$((SECONDS + 150))
  while ((SECONDS < deadline)); do "$@" > /dev/null 2>&1 && return; sleep 1; done
  echo "still waiting for: $*"
  "$@"
}

add_host() {
  local role=$1 subnet=${SUBNET[$1]} prefix=2001:db8:${SUBNET[$1]//./:}:
  ip netns add "$role"
  ip link add "$role" up type veth peer eth0 netns "$role"
  ip address add "$subnet.254/24" dev "$role"
  ip address add "$prefix:254/64" dev "$role" nodad
  ethtool -K "$role" tx off gro on > /dev/null
  ip netns exec "$role" sh -ec "ip link set lo up; ip link set eth0 up; ethtool -K eth0 tx off > /dev/null
    ip address add $subnet.1/24 dev eth0; ip route add default via $subnet.254
    ip address add $prefix:1/64 dev eth0 nodad; ip route add default via $prefix:254"
  echo "HOVER_ADDRESS=$subnet.1" > "/etc/windhover/$role.env"
  add_to_unit "windhover-$role" "NetworkNamespacePath=/run/netns/$role" "EnvironmentFile=/etc/windhover/$role.env"
}

add_to_unit() {
  mkdir -p "/etc/systemd/system/$1.service.d"
  printf '%s\n' '[Service]' "${@:2}" > "/etc/systemd/system/$1.service.d/trial.conf"
}

start_fleet() {
  hover init --dir /etc/windhover --ipv4 $IPV4 --ipv6 $IPV6 --ports 1883 --controllers 10.0.0.1 --balancers 10.0.1.1
  touch /etc/windhover/node.env
  for role in "${!SUBNET[@]}"; do add_host "$role"; done
  sysctl -qw net.ipv{4,6}.conf.all.forwarding=1
  ip netns exec balancer sysctl -qw net.ipv{4,6}.conf.all.forwarding=1
  ip route add $IPV4 via 10.0.1.1
  ip route add $IPV6 via 2001:db8:10:0:1::1
  printf 'listener 1883\nallow_anonymous true\n' > /etc/mosquitto/conf.d/service.conf
  add_to_unit mosquitto NetworkNamespacePath=/run/netns/gate 'ExecStop=/bin/sleep 2'
  systemctl daemon-reload
  echo BOOTSTRAP=--bootstrap > /run/windhover-bootstrap
  systemctl start mosquitto windhover-{controller,balancer,gate}
  test ! -e /run/windhover-bootstrap
  eventually hover backend add 10.1.0.1
  eventually sh -c 'ip -n balancer link show eth0 | grep xdp'
  eventually serves
}

serves() { for address in $IPV4 $IPV6; do timeout 20 mosquitto_pub -h "$address" -q 1 -t greeting -m hello || return; done; }

# Two phones speak MQTT: one by IPv4 on descriptor 4, and one by IPv6 on descriptor 6.
exchange() {
  for phone in 4 6; do
    printf %b "$1" >&$phone
    [ "$(timeout 60 head -c $((${#2} / 2)) <&$phone | od -An -tx1 | tr -d ' ')" = "$2" ]
  done
}
dial() {
  exec 4<> /dev/tcp/$IPV4/1883 6<> /dev/tcp/$IPV6/1883
  exchange '\x10\x0c\x00\x04MQTT\x04\x02\x00\x00\x00\x00' 20020000
}
ping_server() { exchange '\xc0\x00' d000; }
hear_the_end() { for phone in 4 6; do timeout 60 cat <&$phone || [ $? != 124 ]; done; }
restarted() { [ "$(systemctl show --value -p NRestarts "$1")" = 1 ] && systemctl is-active "$1"; }
has_logged() { journalctl -u "$1" | grep -i "$2"; }
refuses_to_replace() { ! /var/lib/dpkg/info/windhover.preinst upgrade "$1"; }
lacks_sys_admin() {
  local held
  held=$(awk '/^CapPrm/ { print $2 }' "/proc/$(systemctl show --value -p MainPID "$1")"/task/*/status | sort -u)
  [ -n "$held" ] && for set in $held; do (((0x$set >> 21 & 1) == 0)) || return; done
}

restart_each() {
  for unit in "$@"; do
    systemctl restart "windhover-$unit"
    eventually serves
    ping_server
  done
}

move_to() {
  dpkg --install "$1"
  restart_each "${@:2}"
  echo "the connections outlived the move to $(hover --version)"
}

# The ioctl is EXT4_IOC_SHUTDOWN, after which the file system gives only I/O errors.
fail_disk() {
  truncate -s 16M /run/disk
  mkfs.ext4 -q /run/disk
  mount -o loop /run/disk "$1"
  python3 -c 'import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587d, b"\2\0\0\0")' "$1"
}

exercise() {
  dial
  for unit in windhover-{controller,balancer,gate}; do
    systemctl reload "$unit"
    eventually has_logged "$unit" 'reloaded the keys'
    systemctl kill --kill-whom=main --signal=KILL "$unit"
    eventually restarted "$unit"
    eventually serves
    ping_server
    restart_each "${unit#*-}"
    echo "$unit: the connections outlived a reload, a kill and a restart"
  done
  fail_disk /var/tmp
  restart_each balancer gate
  umount --lazy /var/tmp
  echo "a balancer and a gate started on a failed disk"
  for role in balancer gate; do eventually lacks_sys_admin "windhover-$role"; done
  [ "$(ip netns exec gate sysctl -n net.ipv4.conf.all.arp_announce)" = 2 ]
  ip netns exec gate hover doctor --address 10.1.0.1 | grep '^ok *filters'
  refuses_to_replace 0.6.0

  eventually hover backend drain 10.1.0.1 --deadline-s 1 --force
  hear_the_end
  echo "a drain's deadline closed the connections"

  eventually hover backend undrain 10.1.0.1
  eventually serves
  dial
  # As at a shutdown, one transaction stops them all. `systemctl stop` would make one for each, and ignore their order.
  systemd-run --property="Conflicts=mosquitto.service windhover-gate.service network.target" true
  hear_the_end
  echo "at a shutdown the phones were told"
}

trial() {
  local package=$1 old_package=${2:-}
  start_fleet
  dial
  if [ -n "$old_package" ]; then
    move_to "$package" controller balancer gate
    move_to "$old_package" gate balancer controller
    move_to "$package" controller balancer gate
  fi
  exercise
  echo all passed
}

if [ "$1" = trial ]; then trial "${@:2}"; else boot "$@"; fi
