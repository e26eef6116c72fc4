#!/bin/busybox sh
# shellcheck shell=dash
# A machine's first process. The console is its log, and the checker gets a shell on the second
# serial port. It mounts /system, for the node's key and settings, and /data.
/bin/busybox --install -s /bin
export PATH=/bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
while read -r module; do
    [ ! -e "/modules/$module.ko" ] || insmod "/modules/$module.ko"
done < /modules/order
ip link set lo up

# Port 7500 leads to the Unix socket whose path is the first line sent.
cat > /bin/relay <<'RELAY'
#!/bin/sh
read -r path
exec socat -b 262144 -t 0 FD:0,nodelay "UNIX-CONNECT:$path" 2> /dev/null
RELAY
chmod +x /bin/relay
socat TCP-LISTEN:7500,fork,backlog=128 EXEC:/bin/relay,nofork &

# Through a pipe, so that the node does not colour its log.
mkfifo /run/log
socat -u FD:0 FD:1 0<> /run/log &

exec 3<> /dev/ttyS1
stty -F /dev/ttyS1 raw -echo
echo "@@ 0" >&3
socat -u FD:3 - | sh >&3 2>&3
