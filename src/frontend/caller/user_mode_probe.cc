#include "frontend/caller/user_mode_probe.h"

#include <linux/perf_event.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "common/os/file_descriptor.h"

namespace poolfs {

Result<UserModeProbe> UserModeProbe::start(uint32_t thread_id) {
  constexpr uint64_t kSamplePeriodNanoseconds = 1'000'000;
  constexpr size_t kRingPageCount = 2;  // The header, and the smallest buffer.
  perf_event_attr attributes{};
  attributes.type = PERF_TYPE_SOFTWARE;
  attributes.size = sizeof(attributes);
  attributes.config = PERF_COUNT_SW_TASK_CLOCK;
  attributes.sample_period = kSamplePeriodNanoseconds;
  attributes.exclude_kernel = 1;
  const FileDescriptor event(static_cast<int>(
      syscall(SYS_perf_event_open, &attributes, thread_id, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  if (!event.is_valid()) return make_system_error("perf_event_open");
  return UserModeProbe(
      TRY(MappedMemory::create(kRingPageCount * getpagesize(), PROT_READ | PROT_WRITE, MAP_SHARED,
                               event.get(), "cannot map the buffer of a perf event")));
}

bool UserModeProbe::has_seen_user_mode() const {
  return std::atomic_ref(ring_.get_address<perf_event_mmap_page>()->data_head) != 0;
}

}  // namespace poolfs
