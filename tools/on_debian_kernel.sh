#!/bin/sh
# Runs a command on Debian's own kernel, under emulation, with no network and this machine's files read-only.
# `tools/install-packages kernels` installs what it needs. For example:
#   tools/on_debian_kernel.sh "$PWD/build/bin/unit-tests --gtest_filter='Xdp*:Udp*'"
# A second argument names another kernel: a .deb, or a metapackage such as linux-image-6.12-amd64.
# CORES says how many cores it has. A whole lab needs 5 or more. By default it has two, which take turns in one thread:
# side by side, one can crash the kernel as it boots, by running code that the other is patching.
set -eu
job=${1:?usage: on_debian_kernel.sh COMMAND [KERNEL]}
kernel=${2:-linux-image-amd64}
[ ! -f "$kernel" ] || kernel=$(realpath "$kernel")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

if [ -f "$kernel" ]; then
  cp "$kernel" .
else
  apt-get download -qq "$(apt-cache depends "$kernel" | sed -n 's/.*Depends: //p')"
fi
dpkg-deb -x ./*.deb kernel
[ -d kernel/lib ] || ln -s usr/lib kernel/lib
find kernel -name '*.ko.xz' -exec unxz {} +
busybox depmod -b "$work/kernel" "$(ls kernel/lib/modules)"

mkdir -p initrd/bin initrd/host initrd/memory initrd/root
cp /bin/busybox initrd/
modules="virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci netfs fscache 9pnet 9pnet_virtio 9p overlay"
for module in $modules; do find kernel -name "$module.ko" -exec cp {} initrd/ ';'; done
printf '%s\n' "$job" > job
cat > initrd/init <<END
#!/busybox sh
/busybox --install -s /bin
for module in $modules; do [ ! -f /\$module.ko ] || insmod /\$module.ko; done
mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 host /host
mount -t tmpfs memory /memory
mkdir /memory/upper /memory/work
mount -t overlay -o lowerdir=/host,upperdir=/memory/upper,workdir=/memory/work root /root
mount -t proc proc /root/proc
mount -t sysfs sys /root/sys
mount -t devtmpfs dev /root/dev
mkdir -p /root/usr/lib/modules
mount --bind /host$work/kernel/lib/modules /root/usr/lib/modules
ln -sf /bin/busybox /root/usr/sbin/modprobe
export PATH=/usr/sbin:/usr/bin
exec /busybox switch_root /root /bin/sh -c \\
  'busybox ip link set lo up; modprobe tun; uname -r; sh $work/job; echo "exit code \$?"; busybox poweroff -f'
END
chmod +x initrd/init
(cd initrd && find . | cpio --quiet -o -H newc) > initrd.cpio

threads=${CORES:+multi}
qemu-system-x86_64 -accel "tcg,thread=${threads:-single}" -cpu max -smp "${CORES:-2}" -m 4096 -nic none -nographic -no-reboot \
  -kernel kernel/boot/vmlinuz-* -initrd initrd.cpio -append "console=ttyS0 quiet panic=-1" \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap < /dev/null | tee log
grep -q "^exit code 0" log
