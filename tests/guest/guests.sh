# shellcheck shell=bash
# Sourced by the scripts of this directory: boots QEMU guests with a Debian kernel, and runs commands
# in them as root. A guest sees the host's files, cannot change them, and has no network.
set -euo pipefail

guest_source_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
source_directory=$(readlink -f "$guest_source_directory/../..")
build_directory=$source_directory/build/${PRESET:-release}
POOLFS_BINARY=$(readlink -m "${POOLFS_BINARY:-$build_directory/poolfs}")
export POOLFS_BINARY
timeout_seconds=${TIMEOUT_SECONDS:-1200}
guest_memory=${GUEST_MEMORY:-3G}
kernel_arguments='console=ttyS0 loglevel=4 mitigations=off tsc=reliable oops=panic panic=-1'
# The emulator is faster without 5-level paging, and without copies by `rep movsb`.
cpu_model=max,-la57,-erms,-fsrm,-fsrs
extra_qemu_options=()

# The guests' clocks advance by 1 ns for each instruction, and in real time only while they are idle.
# So no timeout in a guest depends on the host's speed or load. One thread runs both CPUs in turn,
# and its atomic instructions are not atomic for another guest.
use_instruction_clock() {
  accelerator=tcg,thread=single
  clock_options=(-icount shift=0)
}

# The CPUs of a guest run in parallel, about 20 times slower than the
# host's under emulation. KVM is not detected, because a nested KVM can accept a guest and then fail
# to run its kernel.
use_host_clock() {
  local tsc_khz
  accelerator=${ACCELERATOR:-tcg,thread=multi}
  clock_options=()
  # A guest that is preempted while it calibrates or checks its timers gets a wrong clock rate. Its
  # TSC is the host's, whose frequency in MHz is half of the host's BogoMIPS.
  tsc_khz=$(awk '$1 == "bogomips" { printf "%d", $3 * 500; exit }' /proc/cpuinfo)
  kernel_arguments+=" tsc_early_khz=$tsc_khz no_timer_check"
  # The emulator can lose an EOI of CPU 1 during the boot, which then gets no further interrupt. The
  # suspected cause is CPU 0's remapping of PCI devices, so init starts CPU 1 after their drivers.
  kernel_arguments+=' maxcpus=1'
}

exit_with_error() {
  echo "$0: $*" >&2
  exit 1
}

run_qemu() {
  LD_LIBRARY_PATH=$qemu_directory/usr/lib/x86_64-linux-gnu:$qemu_directory/lib/x86_64-linux-gnu \
    exec setpriv --pdeathsig KILL "$qemu_directory/usr/bin/qemu-system-x86_64" \
    -L "$qemu_directory/usr/share/qemu" -L "$qemu_directory/usr/share/seabios" \
    -nodefaults -display none -no-reboot "$@"
}

build_initramfs() {
  local root=$work_directory/initramfs-root
  mkdir "$root"
  cp -r "$kernel_directory/modules" "$guest_source_directory/init" /bin/busybox "$root"
  (cd "$root" && find . | cpio --quiet --create --format newc) >"$work_directory/initramfs"
  rm -r "$root"
}

# Ends this shell's jobs. A guest ends with the shell that started it, also after SIGKILL.
remove_guests() {
  local pids
  trap '' HUP INT TERM
  mapfile -t pids < <(jobs -p)
  { kill -KILL "${pids[@]}" || true; wait; } 2>/dev/null
  [[ ! -v TEST_EVIDENCE_DIRECTORY ]] || cp "$work_directory"/*.log "$TEST_EVIDENCE_DIRECTORY" || true
  rm -rf "$work_directory"
}

# prepare_guests KERNEL
prepare_guests() {
  [[ -x $POOLFS_BINARY ]] || exit_with_error "$POOLFS_BINARY does not exist; run ./dev build"
  "$source_directory/scripts/install-packages" guest
  qemu_directory=$("$guest_source_directory/fetch" qemu)
  kernel_directory=$("$guest_source_directory/fetch" "$1")
  work_directory=$(mktemp --directory /dev/shm/poolfs-guests-XXXXXX)
  trap remove_guests EXIT
  mkdir "$work_directory/share"
  build_initramfs
}

# start_guest INDEX: returns at once. read_guest_result then waits for the boot.
start_guest() {
  local prefix=$work_directory/guest$1
  rm -f "$prefix"-{command,monitor}.{in,out}
  mkfifo "$prefix"-{command,monitor}.{in,out}
  # The output pipe has a writer from here until QEMU ends.
  {
    run_qemu -accel "$accelerator" "${clock_options[@]}" -cpu "$cpu_model" -smp 2 \
      -machine q35,nvdimm=on -m "$guest_memory,slots=1,maxmem=64G" \
      -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
      -virtfs "local,path=$work_directory/share,mount_tag=share,security_model=none" \
      -chardev "file,id=console,append=on,path=$prefix.log" -serial chardev:console \
      -chardev "pipe,id=command,path=$prefix-command" -monitor "pipe:$prefix-monitor" \
      -device virtio-serial -device virtserialport,chardev=command \
      -kernel "$kernel_directory/vmlinuz" -initrd "$work_directory/initramfs" \
      -append "$kernel_arguments guest_name=guest$1" \
      "${extra_qemu_options[@]}" </dev/null >>"$prefix.log" 2>&1 &
  } 3<>"$prefix-command.out"
  echo $! >"$prefix.pid"
}

get_guest_pid() { cat "$work_directory/guest$1.pid"; }

kill_guest() {
  local pid
  pid=$(get_guest_pid "$1")
  { kill -KILL "$pid" && wait "$pid"; } 2>/dev/null || true
}

pause_guest() { echo stop 1<>"$work_directory/guest$1-monitor.in"; }
resume_guest() { echo cont 1<>"$work_directory/guest$1-monitor.in"; }

readonly guest_failure_status=124

# read_guest_result INDEX: prints the output of the guest's current command, and returns its exit
# status, or guest_failure_status if the guest ended or printed nothing for timeout_seconds.
read_guest_result() (
  local pipe=$work_directory/guest$1-command.out line read_status=0 failure=ended
  # A polling `read -t` can lose bytes as it times out, so the end of QEMU is an end of file instead.
  # Descriptor 3 keeps the open for reading from blocking if QEMU has already ended.
  # shellcheck disable=SC2094
  exec 3<>"$pipe" <"$pipe"
  exec 3>&-
  while IFS= read -r -t "$timeout_seconds" line || ! read_status=$?; do
    if [[ $line =~ ^(.*)guest-exit-status\ ([0-9]+)$ ]]; then
      printf %s "${BASH_REMATCH[1]}"
      return "${BASH_REMATCH[2]}"
    fi
    printf '%s\n' "$line"
  done
  ((read_status < 128)) || failure="printed nothing for $timeout_seconds s"
  printf '%s\nguest %s %s. Its console:\n' "$line" "$1" "$failure" >&2
  tail -n 60 "$work_directory/guest$1.log" >&2
  return "$guest_failure_status"
)

# run_in_guest INDEX SCRIPT: runs SCRIPT with `bash -euo pipefail` in the current directory, with
# the host's POOLFS_* and GTEST_* variables. The function `poolfs` runs POOLFS_BINARY.
run_in_guest() {
  {
    declare -p PATH "${!POOLFS_@}" "${!GTEST_@}"
    printf 'export HOME=/root TERM=dumb\ncd %q\n' "$PWD"
    # shellcheck disable=SC2016 # The guest expands the variables.
    printf '%s\n' 'poolfs() { "$POOLFS_BINARY" "$@"; }' "$2"
  } >"$work_directory/share/command$1"
  echo "/run/share/command$1" 1<>"$work_directory/guest$1-command.in"
  read_guest_result "$1"
}
