# shellcheck shell=bash
# Checks of an installed poolfs. The caller sets work_directory to an empty directory.
set -euo pipefail
: "${work_directory:?}"

exit_with_error() {
  echo "$0: $*" >&2
  exit 1
}

# Runs the main job on two mounts, which load the installed gRPC module.
check_main_job() (
  local poolfs=$1/bin/poolfs cluster=$work_directory/cluster
  "$poolfs" cluster up "$cluster" --hosts 2 --size 128M --force \
    --mount-option=--grpc-listen=127.0.0.1:0
  # shellcheck disable=SC2064 # The variables are local.
  trap "${poolfs@Q} cluster down ${cluster@Q}" EXIT
  "$poolfs" bench "$cluster"/host[01] --duration 1s --sizes small --working-set 16M
  [[ $("$poolfs" run -- cat /proc/self/maps) == *"$1"/*/libpoolfs-preload.so* ]] ||
    exit_with_error "poolfs run does not load the installed library"
  "$poolfs" cluster down "$cluster"
  "$poolfs" fsck "$cluster/pool"
)

# Builds the installed example with find_package, and runs it on the pool of check_main_job.
check_example() {
  local build_directory=$work_directory/example
  rm -rf "$build_directory"
  cmake -G Ninja -S "$1/share/doc/poolfs/examples/publish" -B "$build_directory" \
    -DCMAKE_PREFIX_PATH="$1" --log-level=WARNING
  cmake --build "$build_directory"
  [[ $("$build_directory/publish" "$work_directory/cluster/pool" greeting hello) == hello ]] ||
    exit_with_error "the example printed the wrong text"
}

# Mounts the pool of check_example as a line of /etc/fstab would.
check_mount_helper() (
  local mount_point=$work_directory/mount
  mkdir -p "$mount_point"
  flock "$work_directory/lock" \
    "$1/sbin/mount.poolfs" "$work_directory/cluster/pool" "$mount_point" -n -o exec,lazytime,comment=a \
    -o ro,nofail,reconnect_timeout=never,_netdev,fuse_transport=dev,x-systemd.automount,http_listen=127.0.0.1:0,http_read_only
  # shellcheck disable=SC2064 # The variable is local.
  trap "fusermount3 -uz ${mount_point@Q}" EXIT
  [[ $(<"$mount_point/greeting") == hello ]] || exit_with_error "the mount lacks the example's file"
  if touch "$mount_point/new" 2>/dev/null; then exit_with_error "the option ro had no effect"; fi
  flock --nonblock "$work_directory/lock" true || exit_with_error "the daemon holds its caller's lock"
  if ((EUID == 0)); then check_remount "$1/sbin/mount.fuse.poolfs" "$mount_point"; fi
)

# check_remount HELPER MOUNT_POINT: the daemon has been started with --read-only.
check_remount() {
  local helper=("$1" "$work_directory/cluster/pool" "$2" -o)
  "${helper[@]}" remount,rw,noexec,user_id=0
  install /bin/true "$2/program"
  if "$2/program" 2>/dev/null; then exit_with_error "remount,noexec had no effect"; fi
  "${helper[@]}" remount,ro
  "$2/program"
  if rm "$2/program" 2>/dev/null; then exit_with_error "remount,ro had no effect"; fi
  [[ $(findmnt --noheadings --output VFS-OPTIONS "$2") == ro,nosuid,nodev,relatime ]] ||
    exit_with_error "the remount has dropped a flag"
  [[ $("${helper[@]}" remount,allow_other 2>&1 || echo $?) == *"cannot set allow_other"*32 ]] ||
    exit_with_error "the remount did not refuse allow_other"
}

check_mount_options() {
  local helper=("$1/sbin/mount.poolfs" file:///dev/shm/pool /mnt -f) command option
  command=$("${helper[@]}" -s -o 'exec,lazytime,comment="a,ro",http_read=1' -o allow_other)
  [[ $command == *" 'mount' '/dev/shm/pool' '/mnt' '--allow-other'" ]] ||
    exit_with_error "mount.poolfs would run $command"
  for option in user users; do
    [[ $("${helper[@]}" -s -o "$option" 2>&1 || echo $?) == *"$option is not supported"*32 ]] ||
      exit_with_error "mount.poolfs did not refuse $option"
  done
}

check_manual() {
  local page
  page=$(MANWIDTH=200 man --warnings -l "$1"/share/man/man1/poolfs.1* 2>"$work_directory/warnings")
  [[ $page == *'poolfs cluster up DIR [OPTION...]'* ]] || exit_with_error "the man page lacks a command"
  [[ ! -s $work_directory/warnings ]] || exit_with_error "$(<"$work_directory/warnings")"
  bash -n "$1/share/bash-completion/completions/poolfs"
}

# check_installation PREFIX
check_installation() {
  check_main_job "$1"
  check_example "$1"
  check_mount_helper "$1"
  check_mount_options "$1"
  check_manual "$1"
}
