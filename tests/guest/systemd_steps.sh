# shellcheck shell=bash
# The steps of run-systemd, which run in the guest.
device=/dev/dax0.0
mount_points=(/mnt/{unit-dax,unit-tcp,unit-replicas,fstab-dax,fstab-file,fstab-tcp})
PATH=/usr/sbin:/usr/bin
unset -f poolfs

exit_with_journal() {
  journalctl --no-pager --lines 100
  systemctl --no-pager list-jobs
  echo "failed: $*"
  exit 1
}

assert_success() { "$@" || exit_with_journal "$@"; }

wait_until() {
  local deadline=$((SECONDS + 240))
  until "$@" &>/dev/null; do
    ((SECONDS < deadline)) || exit_with_journal "$@"
    sleep 1
  done
}

write_configuration() {
  cat >/etc/fstab <<END
$device /mnt/fstab-dax poolfs allow_other,nofail 0 0
file:///dev/shm/pool /mnt/fstab-file poolfs nofail,noexec,nosymfollow,lazytime,comment=test,http_listen=127.0.0.1:7470 0 0
tcp://127.0.0.1:7468 /mnt/fstab-tcp poolfs _netdev,token_file=/etc/poolfs/token,x-systemd.after=listener.service 0 0
END
  printf '%s\n' "POOL=$device" MOUNTPOINT=/mnt/unit-dax PRUNE_DIRECTORY=/mnt/unit-dax/cache \
    'PRUNE_OPTIONS=--min-free 10%' >/etc/poolfs/dax.conf
  printf '%s\n' POOL_FILE=/dev/shm/served LISTEN=127.0.0.1:7468 POOL=tcp://127.0.0.1:7468 \
    MOUNTPOINT=/mnt/unit-tcp {SERVE,MOUNT}'_OPTIONS=--token-file /etc/poolfs/token' \
    HTTP_LISTEN=127.0.0.1:7480 'GATEWAY_OPTIONS=--token-file /etc/poolfs/gateway-token --allow-other' \
    >/etc/poolfs/tcp.conf
  # Three instances stand for three machines.
  local index machines=127.0.0.1:7500,127.0.0.1:7510,127.0.0.1:7520
  for index in 0 1 2; do
    printf '%s\n' "POOL_FILE=/dev/shm/replica$index" "MACHINES=$machines" "POOL=tcp://${machines//,/+}" \
      "SERVE_OPTIONS=--this-machine 127.0.0.1:75${index}0 --size 96M --failover-timeout 10s --token-file /etc/poolfs/token" \
      MOUNTPOINT=/mnt/unit-replicas 'MOUNT_OPTIONS=--reconnect-timeout never --token-file /etc/poolfs/token' \
      >"/etc/poolfs/machine$index.conf"
  done
  echo POOL=/dev/dax1.0 >/etc/poolfs/reserved.conf
  install -m 600 /proc/sys/kernel/random/uuid /etc/poolfs/token
  install -m 600 -o nobody /etc/poolfs/{,gateway-}token

  cd /etc/systemd/system || return
  # A line of /etc/fstab is tried once, and expects a running server.
  printf '%s\n' '[Service]' Type=oneshot \
    "ExecStart=bash -c 'until ss -Hltn sport 7468 | grep -q .; do sleep 1; done'" \
    '[Install]' WantedBy=multi-user.target >listener.service
  mkdir poolfs-gateway@tcp.service.d
  printf '%s\n' '[Service]' User=nobody DevicePolicy=closed >poolfs-gateway@tcp.service.d/user.conf
  # The first attempt of each boot fails.
  mkdir poolfs-mount@dax.service.d
  printf '%s\n' '[Service]' "ExecStartPre=sh -c '! mkdir /run/first-attempt'" \
    >poolfs-mount@dax.service.d/failure.conf
  printf '%s\n' '[Manager]' Default{TimeoutStart,TimeoutStop,DeviceTimeout}Sec=240 >../system.conf
}

# install_files KERNEL_DIRECTORY
install_files() {
  rm -rf /.dockerenv /etc/systemd/system /etc/poolfs /etc/init.d
  mkdir -p /etc/systemd/system /etc/poolfs /lib/modules "${mount_points[@]}"
  mount --bind "$1/all-modules" /lib/modules
  cp -r /run/share/usr/{bin,sbin} /usr
  cp -r /run/share/usr/lib/{systemd,udev,modprobe.d} /usr/lib
  echo 0123456789abcdef0123456789abcdef >/etc/machine-id
  write_configuration
  poolfs mkfs /dev/shm/pool --size 64M >/dev/null
  poolfs mkfs /dev/shm/served --size 64M >/dev/null
  systemctl --quiet --root / enable poolfs-{mount@dax,prune@dax,server@tcp,mount@tcp,gateway@tcp} listener \
    poolfs-{replica@machine{0,1,2},mount@machine0} remote-fs.target
  # These would traverse the host's files, which is slow.
  systemctl --quiet --root / mask {getty,timers}.target ldconfig \
    systemd-{tmpfiles-setup,journal-flush,journal-catalog-update,sysusers,logind}
}

create_pool() {
  wait_until test -b /dev/pmem0
  ndctl create-namespace --force --reconfig namespace0.0 --mode devdax --map mem >/dev/null
  poolfs mkfs "$device" >/dev/null
  poolfs mount "$device" /mnt/unit-dax
  poolfs cache create /mnt/unit-dax/cache
  umount /mnt/unit-dax
  wait_until has_host_count 0
}

fence_lost_hosts() {
  local index
  assert_success has_host_count 2
  for index in $(poolfs status "$device" --json | jq '.hosts[].index'); do
    poolfs fence "$device" "$index" --powered-off
  done
}

start_systemd() { ln -s /lib/systemd/systemd /run/next-init; }
schedule_reboot() { systemd-run --quiet --on-active=1 --timer-property=AccuracySec=1 systemctl reboot; }
get_main_pid() { systemctl show --value --property MainPID "$1"; }
has_host_count() { poolfs status "$device" --json | jq --exit-status ".hosts | length == $1"; }
is_pool_mounted() { findmnt --types fuse.poolfs "$1" && stat --file-system "$1"; }
has_new_main_pid() { [[ $(get_main_pid "$1") != @(0|"$2") ]]; }
request_gateway() { curl --silent --fail "http://127.0.0.1:7480/$1" "${@:2}"; }

# check_boot BOOT_COUNT
check_boot() {
  local mount_point
  for mount_point in "${mount_points[@]}"; do wait_until is_pool_mounted "$mount_point"; done
  wait_until systemctl is-active poolfs-prune@dax
  wait_until request_gateway readyz
  echo "$1" >>/mnt/unit-dax/boots
  assert_success test "$(</mnt/fstab-dax/boots)" = "$(seq "$1")"
  echo "$1" >/mnt/unit-tcp/boot
  assert_success test "$(</mnt/fstab-tcp/boot)" = "$1"
  # An orderly reboot leaves no record of the previous boot.
  wait_until has_host_count 2
}

check_protections() {
  local unit pid
  for unit in poolfs-{mount@dax,server@tcp,replica@machine0}.service 'mnt-fstab\x2ddax.mount'; do
    read -r pid <"/sys/fs/cgroup$(systemctl show --value --property ControlGroup "$unit")/cgroup.procs"
    assert_success test "$(<"/proc/$pid/oom_score_adj")" = -1000
  done
  assert_success test -e /sys/fs/cgroup/system.slice/*/poolfs-mount@dax.service/cpu.weight
  wait_until test -e /sys/bus/dax/drivers/kmem/dax2.0
  assert_success test -e /sys/bus/dax/drivers/device_dax/dax1.0
}

run_mkfs_as_nobody() { setpriv --reuid nobody poolfs mkfs /dev/shm/own --size 64M "$@" 2>&1; }

# The files stand for logind's state.
check_logout_protection() {
  install -D /dev/null /run/systemd/users/65534
  assert_success grep enable-linger <<<"$(run_mkfs_as_nobody --force)"
  assert_success test ! -e /dev/shm/own
  assert_success run_mkfs_as_nobody --temporary
  install -D /dev/null /var/lib/systemd/linger/nobody
  assert_success run_mkfs_as_nobody --force
}

has_mount_flags() { [[ $(findmnt --noheadings --output VFS-OPTIONS "$1") == "$2" ]]; }
get_upload_status() { curl --silent --output /dev/null --write-out '%{http_code}' --upload-file /etc/fstab http://127.0.0.1:7470/cache/entry; }

# mount(8) finds the first mount in /etc/fstab, and the second only in the mount table.
check_remount() {
  assert_success has_mount_flags /mnt/fstab-file rw,nosuid,nodev,noexec,relatime,nosymfollow
  poolfs cache create /mnt/fstab-file/cache
  assert_success mount -o remount,ro /mnt/fstab-file
  assert_success test "$(get_upload_status)" = 403
  assert_success systemctl reload 'mnt-fstab\x2dfile.mount'
  assert_success test "$(get_upload_status)" -lt 300
  assert_success mount -o remount,ro,noexec /mnt/unit-tcp
  assert_success mount -o remount,rw /mnt/unit-tcp
  assert_success has_mount_flags /mnt/unit-tcp rw,nosuid,nodev,noexec,relatime
}

has_two_copies() {
  poolfs status "$(sed -n s/^POOL=//p /etc/poolfs/machine0.conf)" --token-file /etc/poolfs/token --json |
    jq --exit-status '.members | length == 3 and all(.is_redundant)'
}

# The unit restarts a killed server, which gets its lost files back from the others.
check_replica_restart() {
  local server_pid
  echo content >/mnt/unit-replicas/file
  wait_until has_two_copies
  server_pid=$(get_main_pid poolfs-replica@machine0)
  rm /dev/shm/replica0*
  kill -KILL "$server_pid"
  wait_until has_new_main_pid poolfs-replica@machine0 "$server_pid"
  assert_success test "$(</mnt/unit-replicas/file)" = content
  wait_until has_two_copies
  assert_success test -s /dev/shm/replica0
}

check_daemon_restart() {
  local pruner_pid
  pruner_pid=$(get_main_pid poolfs-prune@dax)
  systemctl kill --signal KILL poolfs-mount@dax
  wait_until has_new_main_pid poolfs-prune@dax "$pruner_pid"
  wait_until test -s /mnt/unit-dax/boots
  wait_until has_host_count 2
}

# The bind mount stands for a container. The unit outlives the daemon that it has started with.
check_reload() {
  local old_pid new_pid
  old_pid=$(get_main_pid poolfs-mount@tcp)
  mkdir /mnt/unit-tcp/job /mnt/container
  mount --bind /mnt/unit-tcp/job /mnt/container
  assert_success systemctl reload poolfs-mount@tcp
  assert_success has_new_main_pid poolfs-mount@tcp "$old_pid"
  new_pid=$(get_main_pid poolfs-mount@tcp)
  echo content >/mnt/container/file
  umount /mnt/container
  # The mount namespace of udevd has a copy of the old mount, which a reload does not replace.
  assert_success systemctl restart systemd-udevd
  wait_until test ! -e "/proc/$old_pid"
  assert_success test "$(get_main_pid poolfs-mount@tcp)" = "$new_pid"
  assert_success test "$(</mnt/unit-tcp/job/file)" = content
  kill -KILL "$new_pid"
  wait_until has_new_main_pid poolfs-mount@tcp "$new_pid"
  wait_until is_pool_mounted /mnt/unit-tcp
}

# The gateway runs as nobody, without /dev/fuse.
check_gateway() {
  local token gateway_pid
  poolfs cache create /mnt/unit-tcp/cache
  token=$(poolfs token create tcp://127.0.0.1:7468 --token-file /etc/poolfs/token ci --tree cache --access write)
  assert_success request_gateway cache/entry --oauth2-bearer "$token" --upload-file /etc/fstab
  gateway_pid=$(get_main_pid poolfs-gateway@tcp)
  kill -KILL "$gateway_pid"
  wait_until has_new_main_pid poolfs-gateway@tcp "$gateway_pid"
  wait_until request_gateway readyz
  assert_success test "$(request_gateway cache/entry --oauth2-bearer "$token")" = "$(</etc/fstab)"
  assert_success test "$(request_gateway cache/entry --write-out '%{http_code}')" = 401
  assert_success systemctl stop poolfs-gateway@tcp
  assert_success test "$(systemctl show --value --property Result poolfs-gateway@tcp)" = success
  assert_success systemctl start poolfs-gateway@tcp
}

check_unmounted_pool() {
  wait_until test -e /sys/bus/dax/drivers/device_dax/dax0.0
  assert_success has_host_count 0
  poolfs fsck "$device"
}
