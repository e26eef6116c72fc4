#!/bin/busybox sh
# shellcheck shell=dash
# A machine's first process. The console is its log, and the checker gets a shell on the second
# serial port. /system holds the node's key and settings, and /data is its data folder.
/bin/busybox --install -s /bin
export PATH=/bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
while read -r module; do
    [ ! -e "/modules/$module.ko" ] || insmod "/modules/$module.ko"
done < /modules/order
# No periodic commit, and no flush after a rename: only the node's own syncs save its writes.
options=commit=600,noauto_da_alloc,noatime
mount -t ext4 -o $options /dev/vda /system || poweroff -f
mount -t ext4 -o $options /dev/vdb /data || poweroff -f
ip link set lo up

# Port 7500 leads to the Unix socket whose path is the first line sent.
cat > /bin/relay <<'RELAY'
#!/bin/sh
read -r path
exec socat -b 262144 -t 0 FD:0,nodelay "UNIX-CONNECT:$path" 2> /dev/null
RELAY
chmod +x /bin/relay
socat TCP-LISTEN:7500,fork,backlog=128 EXEC:/bin/relay,nofork &

exec 3<> /dev/ttyS1
stty -F /dev/ttyS1 raw -echo
echo "@@ 0" >&3
socat -u FD:3 - | sh >&3 2>&3
