#include "common/thread/thread_sanitizer.h"

#ifdef __SANITIZE_THREAD__
#include <unistd.h>

#include <cstdint>

// libtsan exports these, but GCC 12's header does not declare them.
extern "C" {
int __tsan_get_report_data(const void* report, const char** description, int* count,
                           int* stack_count, int* access_count, int* location_count,
                           int* mutex_count, int* thread_count, int* unique_thread_count,
                           void** sleep_trace, size_t trace_size);
int __tsan_get_report_loc(const void* report, size_t index, const char** type, void** address,
                          size_t* start, size_t* size, int* thread, int* descriptor,
                          int* is_suppressable, void** trace, size_t trace_size);
int __tsan_get_report_thread(const void* report, size_t index, int* thread, uint64_t* thread_id,
                             int* is_running, const char** name, int* parent, void** trace,
                             size_t trace_size);
}

// These calls allocate an object of the runtime. It is freed when any table reuses the descriptor's
// number, and that report has no location. The frames are named `__interceptor_NAME`.
// The runtime cannot see the synchronization of the gRPC library, which has no instrumentation
// and calls Abseil and OpenSSL.
// Nor can it see that of the loader, which frees the thread-local storage of that library.
extern "C" const char* __tsan_default_suppressions() {
  return "race_top:_pipe2$\nrace_top:_socketpair$\nrace_top:_eventfd$\nrace_top:_epoll_create1$\n"
         "called_from_lib:libgrpc.so\ncalled_from_lib:libgrpc++.so\ncalled_from_lib:libgpr.so\n"
         "race:libpoolfs-grpc.so\nrace:libgrpc\nrace:libgpr\nrace:libabsl_\nrace:libupb\n"
         "race:libcrypto.so\nrace:libssl.so\nrace:_dl_deallocate_tls";
}

namespace {

constexpr size_t kThreadIdLimit = size_t{1} << 22;  // Linux's PID_MAX_LIMIT.
bool has_own_descriptor_table[kThreadIdLimit];

}  // namespace

namespace __tsan {

class ReportDesc;

// Overrides the runtime's weak hook, and returns whether to drop the report. The runtime holds its
// locks, so this must call nothing that is instrumented or intercepted.
[[gnu::no_sanitize("thread")]] bool OnReport(const ReportDesc* report, bool is_suppressed) {
  int location_count = 0, thread_count = 0, unused_number = 0;
  size_t unused_size = 0;
  void* unused_address = nullptr;
  const char* text = nullptr;
  __tsan_get_report_data(report, &text, &unused_number, &unused_number, &unused_number,
                         &location_count, &unused_number, &thread_count, &unused_number,
                         &unused_address, 1);
  if (is_suppressed || location_count == 0) return is_suppressed;
  __tsan_get_report_loc(report, 0, &text, &unused_address, &unused_size, &unused_size,
                        &unused_number, &unused_number, &unused_number, &unused_address, 1);
  if (text[0] != 'f' || text[1] != 'd') return false;
  for (int index = 0; index < thread_count; ++index) {
    uint64_t thread_id = 0;
    __tsan_get_report_thread(report, index, &unused_number, &thread_id, &unused_number, &text,
                             &unused_number, &unused_address, 1);
    if (thread_id < kThreadIdLimit && has_own_descriptor_table[thread_id]) return true;
  }
  return false;
}

}  // namespace __tsan

[[gnu::no_sanitize("thread")]] void poolfs::ignore_descriptor_races() {
  has_own_descriptor_table[gettid()] = true;
}
#else
void poolfs::ignore_descriptor_races() {}
#endif
