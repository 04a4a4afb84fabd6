#!/bin/bash
# Runs the package's units under real systemd, with all their confinement, which systemctl.py does not imitate.
# It boots systemd and changes the whole machine, so it runs only in a virtual one:
#   make package && tools/on_debian_kernel.sh "$PWD/tests/system/under_systemd.sh $PWD/build/windhover_*.deb"
# One controller, one XDP balancer and one gate with its TC filters each get a network namespace. The machine's own is router and phone.
set -eEu
trap 'echo "failed: $BASH_COMMAND"; journalctl --no-pager -n 60' ERR
SERVICE=192.0.2.10
declare -A SUBNET=([controller]=10.0.0 [balancer]=10.0.1 [gate]=10.1.0)

if ! grep -qs '^host' /sys/bus/virtio/devices/*/mount_tag || ! grep -qs 'upperdir=/memory/upper' /proc/mounts; then
  echo "run this through tools/on_debian_kernel.sh"
  exit 2
fi

boot() {
  mount -t tmpfs -o mode=755 run /run
  chmod 666 /dev/net/tun  # As udev makes it.
  dpkg --install "$1"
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
ExecStart=$0 trial
StandardOutput=append:/var/log/trial
END
  ln -s ../trial.service /etc/systemd/system/trial.target.wants/
  container=other unshare --pid --fork --mount-proc --propagation shared /lib/systemd/systemd --unit=trial.target --show-status=no || true
  cat /var/log/trial
  grep -q '^all passed' /var/log/trial || exit 1
}

eventually() {
  for _ in $(seq 120); do "$@" > /dev/null 2>&1 && return; sleep 1; done
  "$@"
}

add_host() {
  local role=$1 subnet=${SUBNET[$1]}
  ip netns add "$role"
  ip link add "$role" up type veth peer eth0 netns "$role"
  ip address add "$subnet.254/24" dev "$role"
  ethtool -K "$role" tx off gro on > /dev/null
  ip netns exec "$role" sh -ec "ip link set lo up; ip link set eth0 up; ethtool -K eth0 tx off > /dev/null
    ip address add $subnet.1/24 dev eth0; ip route add default via $subnet.254; sysctl -qw net.ipv4.ip_forward=1"
  echo "HOVER_ADDRESS=$subnet.1" > "/etc/windhover/$role.env"
  add_to_unit "windhover-$role" "NetworkNamespacePath=/run/netns/$role" "EnvironmentFile=/etc/windhover/$role.env"
}

add_to_unit() {
  mkdir -p "/etc/systemd/system/$1.service.d"
  printf '%s\n' '[Service]' "${@:2}" > "/etc/systemd/system/$1.service.d/trial.conf"
}

start_fleet() {
  hover init --dir /etc/windhover --ipv4 $SERVICE --ports 1883 --controllers 10.0.0.1 --balancers 10.0.1.1
  printf '%s_OPTIONS=--interface eth0\n' BALANCER GATE > /etc/windhover/node.env
  sysctl -qw net.ipv4.ip_forward=1
  for role in "${!SUBNET[@]}"; do add_host "$role"; done
  ip route add $SERVICE via 10.0.1.1
  printf 'listener 1883\nallow_anonymous true\n' > /etc/mosquitto/conf.d/service.conf
  add_to_unit mosquitto NetworkNamespacePath=/run/netns/gate 'ExecStop=/bin/sleep 2'
  systemctl daemon-reload
  echo BOOTSTRAP=--bootstrap > /run/windhover-bootstrap
  systemctl start mosquitto windhover-{controller,balancer,gate}
  test ! -e /run/windhover-bootstrap
  eventually hover backend add 10.1.0.1
  eventually sh -c 'ip -n balancer link show eth0 | grep xdp'
  eventually mosquitto_pub -h $SERVICE -t greeting -m hello
}

# The phone speaks MQTT on descriptor 3.
exchange() { printf %b "$1" >&3 && [ "$(timeout 60 head -c $((${#2} / 2)) <&3 | od -An -tx1 | tr -d ' ')" = "$2" ]; }
dial() { exec 3<> /dev/tcp/$SERVICE/1883 && exchange '\x10\x0c\x00\x04MQTT\x04\x02\x00\x00\x00\x00' 20020000; }
ping_server() { exchange '\xc0\x00' d000; }
hears_the_end() { local status=0; timeout 60 cat <&3 || status=$?; [ $status != 124 ]; }
restarted() { [ "$(systemctl show --value -p NRestarts "$1")" = 1 ] && systemctl is-active "$1"; }

trial() {
  start_fleet
  dial
  for unit in windhover-{controller,balancer,gate}; do
    systemctl reload "$unit"
    eventually sh -c "journalctl -u $unit | grep -i 'reloaded the keys'"
    systemctl kill --kill-whom=main --signal=KILL "$unit"
    eventually restarted "$unit"
    ping_server
    systemctl restart "$unit"
    ping_server
    echo "$unit: the connection outlived a reload, a kill and a restart"
  done

  eventually hover backend drain 10.1.0.1
  eventually hover backend undrain 10.1.0.1
  sed -i 's/^drain_deadline_s.*/drain_deadline_s = 1/' /etc/windhover/fleet.toml
  systemctl restart windhover-gate
  eventually hover backend drain 10.1.0.1
  hears_the_end
  echo "a drain's deadline closed the connection"

  eventually hover backend undrain 10.1.0.1
  eventually mosquitto_pub -h $SERVICE -t greeting -m hello
  dial
  # As at a shutdown, one transaction stops them all. `systemctl stop` would make one for each, and ignore their order.
  systemd-run --property="Conflicts=mosquitto.service windhover-gate.service network.target" true
  hears_the_end
  echo "at a shutdown the gate outlasted its server, so the phone was told"
  echo all passed
}

if [ "$1" = trial ]; then trial; else boot "$1"; fi
