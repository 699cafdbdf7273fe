#!/usr/bin/env bash
# other_machine.sh POOLFS POOL DIRECTORY: run in new mount and network namespaces. A second network
# namespace stands for another machine. Prints the owners of the objects that three clients store.
set -euo pipefail
poolfs=$1 pool=$2
cd "$3"
chmod 755 .
mkdir mount
echo 0123456789abcdef >token
echo builders:x:60000:daemon,bin >group
mount --bind group /etc/group

ip link set lo up
touch namespace
unshare --net=namespace true
ip link add server type veth peer client netns ./namespace
ip address add 192.0.2.1/24 dev server
ip link set server up
nsenter --net=namespace ip address add 192.0.2.2/24 dev client
nsenter --net=namespace ip link set client up

"$poolfs" mount "$pool" mount --http-listen 0.0.0.0:7470 2>&1 || true
start_daemon() {
  "$poolfs" mount "$pool" mount --http-listen 0.0.0.0:7470 --http-token-file token --allow-other \
    --foreground "$@" &
  trap 'kill $!; wait' EXIT
  until mountpoint -q mount; do kill -0 $! && sleep 0.01 || exit; done
}
start_daemon --http-user bin
"$poolfs" cache create mount/team
chgrp builders mount/team
chmod 2770 mount/team

put=(curl -fsS --noproxy '*' --max-time 60 --user "any:$(<token)" --upload-file group)
nsenter --net=namespace "${put[@]}" http://192.0.2.1:7470/team/remote
setpriv --reuid daemon "${put[@]}" http://192.0.2.1:7470/team/local
if setpriv --reuid sys "${put[@]}" http://192.0.2.1:7470/team/no_member; then exit 1; fi

kill $!
wait
start_daemon
chmod 777 mount/team
nsenter --net=namespace "${put[@]}" http://192.0.2.1:7470/team/default
stat --format %U mount/team/{remote,local,default}
