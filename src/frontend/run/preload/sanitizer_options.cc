// AddressSanitizer refuses to start after a preloaded library, unless it gets this option. A
// program may replace either this function or the ASAN_OPTIONS that `poolfs run` sets.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] const char* __asan_default_options() {
  return "verify_asan_link_order=0";
}
