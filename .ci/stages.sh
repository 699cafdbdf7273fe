# shellcheck shell=bash
# Sourced by .ci/run: what each stage does. .ci/run decides when, and at which priority.
# shellcheck disable=SC2034,SC2154 # .ci/run sets ctest_options, and reads the guests' settings.

core_count=$(nproc)
kernels=(6.1 6.12)
# For each kernel. A guest takes one core, and the tests beside the guests use about half the cores.
guest_count=$((core_count / 4))
guest_tests=('tools:*.Linkers/mmap*' preload direct fuse 'remote:*MountTest.*')
fault_scenarios='one-directory|one-name|full-pool-faults|client-faults'
thread_sanitizer_tests=(-L '^(bench|direct|fault|fuse|go_cache|grpc|http|preload|remote|replication)$'
  -R "Test\.|FaultScenario\.($fault_scenarios)/")
if ((core_count < 8)); then
  echo ".ci/run: with fewer than 8 cores, the guests run only Linux 6.1 and mapped pools, and"
  echo "ThreadSanitizer runs only the tests with concurrent load"
  kernels=(6.1)
  guest_count=$core_count
  guest_tests=('tools:*.Linkers/mmap*' {fuse,direct,preload}':-*/tcp*')
  thread_sanitizer_tests=(-R '^(SharedCacheTest|LockTest|FaultScenario\.one-name)')
fi
# DaemonMemoryTest would count the sanitizer's mappings as buffers. The other suites start no poolfs
# process, so they would only repeat the release tests.
thread_sanitizer_tests+=(-E
  '^DaemonMemoryTest|(BrokenCommit|BrokenDependentRead|MemberFault|Starvation|TimedOutCommit)Test')
sanitizer_labels='damage|direct|fuse|go_cache|grpc|http|image|library|preload|remote|replication'
simulator_labels='replication_simulation|simulation'

configure_release() {
  scripts/install-packages build test demo lint guest
  cmake --preset release --log-level=WARNING -DBUILD_TESTING=ON
}

build_with_address_sanitizer() {
  local labels="$sanitizer_labels|$simulator_labels"
  cmake --preset sanitizers --log-level=WARNING -DBUILD_TESTING=ON
  # shellcheck disable=SC2086 # One word for each target.
  cmake --build build/sanitizers --target ${labels//|/_test }_test
  # CTest writes the lists of tests at its first run, and two stages start it at the same time.
  ctest --test-dir build/sanitizers --show-only >/dev/null
}

fetch_guests() {
  local component
  for component in qemu "${kernels[@]}"; do tests/guest/fetch "$component"; done
}

# run_longest_first TEST_DIRECTORY COMMAND...: COMMAND runs CTest, which starts the longest tests
# first if it has their last durations. The cache keeps those for the next checkout.
run_longest_first() {
  local cost_file=$1/Testing/Temporary/CTestCostData.txt status=0 cached_file
  cached_file=$(scripts/get-cache-directory test-durations)/${1##*/}
  mkdir -p "${cost_file%/*}"
  touch "$cached_file"
  cp "$cached_file" "$cost_file"
  "${@:2}" "${ctest_options[@]}" || status=$?
  # The file ends with the failed tests, which CTest would start before the serial ones.
  sed '/^---$/,$d' "$cost_file" >"$cached_file"
  return "$status"
}

# copy_ctest_tests STAGE PRESET POOLFS_BINARY CTEST_OPTION...: prints the selected tests of a build in
# the syntax of CTestTestfile.cmake, named STAGE/TEST. Fails if there is none.
copy_ctest_tests() {
  ctest --test-dir "build/$2" --show-only=json-v1 "${@:4}" |
    jq --raw-output --exit-status --arg stage "$1" --arg binary "$PWD/build/$3" '
      def quote: "[==[\(if type == "array" then join(";") else . end)]==]";
      .tests[] | ("\($stage)/\(.name)" | quote) as $name |
      ["env", "POOLFS_BINARY=\($binary)", "FAILURE_DIRECTORY=\(env.FAILURE_DIRECTORY)/\($stage)"]
        as $prefix |
      "add_test(\($name) \($prefix + .command | map(quote) | join(" ")))",
      "set_tests_properties(\($name) PROPERTIES \(
        .properties | map("\(.name) \(.value | quote)") | join(" ")))"'
}

# print_script_test NAME PROCESSORS COST COMMAND...: like copy_ctest_tests, for one command.
print_script_test() {
  printf 'add_test(%s tests/support/run-isolated --name %s --timeout 1800 %s)\n' "$1" "$1" "${*:4}"
  printf 'set_tests_properties(%s PROPERTIES PROCESSORS %s COST %s' "${@:1:3}"
  printf ' TIMEOUT 1810 WORKING_DIRECTORY [==[%s]==])\n' "$PWD"
}

# print_stage_tests STAGE
print_stage_tests() {
  local name names
  case $1 in
    uring) copy_ctest_tests uring release release/poolfs -R '[/_]uring' ;;
    asan) copy_ctest_tests asan sanitizers sanitizers/poolfs -L "^($sanitizer_labels)\$" ;;
    asan-simulation)
      copy_ctest_tests asan sanitizers sanitizers/poolfs -L "^($simulator_labels)\$"
      ;;
    # The release build's tests drive the instrumented daemon and server.
    tsan) copy_ctest_tests tsan release thread-sanitizer/poolfs "${thread_sanitizer_tests[@]}" ;;
    conda)
      names=$(tests/tools/run-conda --list)
      for name in $names; do
        print_script_test "conda/$name" 2 500 tests/tools/run-conda --case "$name"
      done
      ;;
    # Serial like the other histories.
    upgrade)
      print_script_test upgrade/history 1 2000 tests/history/run-upgrade build/release/poolfs
      print_script_test upgrade/durable-history 1 2000 tests/durability/on-disk \
        tests/history/run-upgrade build/release/poolfs --storage=durable
      echo 'set_tests_properties(upgrade/history upgrade/durable-history PROPERTIES RUN_SERIAL ON)'
      for name in upgrade/{rollback_of_killed_durable_server_loses_changes,activation_misses_server_of_earlier_level,upgrade_pairs_primary_with_leftover_file}; do
        print_script_test "$name" 1 10 env "PREVIOUS_POOLFS=$(tests/history/build-previous)" \
          tests/regressions/run build/release/poolfs "$name"
      done
      ;;
    # Three guests with two CPUs each, on the host's clock.
    main-job)
      for name in "${kernels[@]}"; do
        print_script_test "main-job/$name" 6 1000 tests/guest/run-main-job "$name"
      done
      ;;
  esac
}

# run_stage_tests NAME STAGE...: one CTest process runs the tests of all these stages. So they reserve
# cores from one pool, a serial test excludes all others, and only one run has a tail of idle cores.
run_stage_tests() {
  local stage directory=build/ci/$1
  mkdir -p "$directory"
  for stage in "${@:2}"; do print_stage_tests "$stage"; done >"$directory/CTestTestfile.cmake"
  run_longest_first "$directory" \
    ctest --test-dir "$directory" --parallel "${JOBS:-$core_count}" --output-on-failure \
    --no-tests=error
}

# run_guest_scripts KERNEL: runs the regression scripts whose bugs the host's kernel may not show.
run_guest_scripts() {
  local name names status=0
  names=$(tests/regressions/run --list-for-kernel "$1")
  # This bug is fixed, and only Linux 6.12 would show it again.
  if [[ $1 == 6.12 ]]; then names+=' access/truncated_stores_reappear'; fi
  # The mount releases an image by another mechanism before Linux 6.18.
  if [[ $1 == 6.1 ]]; then names+=' operations/retiring_image_keeps_entries_in_use'; fi
  for name in $names; do
    SECONDS=0
    if tests/guest/run "$1" -- tests/regressions/run build/release/poolfs "$name"; then
      echo "passed $SECONDS s $name"
    else
      echo "FAILED $name"
      status=1
    fi
  done
  return "$status"
}
