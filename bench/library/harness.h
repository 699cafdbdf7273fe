#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "benchmarks.h"
#include "pool/mapped/mapped_pool.h"
#include "poolfs/file_system.h"
#include "poolfs/make_pool.h"
#include "tools/bench/report/latency_histogram.h"

namespace poolfs::bench {

inline constexpr uint64_t kMebibyte = uint64_t{1} << 20;
inline constexpr uint64_t kGibibyte = uint64_t{1} << 30;

// An unprivileged caller would add only a few comparisons to each operation.
const Caller& get_caller();

void print_figure(std::string_view prefix, std::string_view name, double value);
double get_seconds_since(Clock::time_point start_time);

// The pool's file is already unlinked, so its memory is freed when the process ends.
Result<std::shared_ptr<MappedPool>> create_scratch_pool(const Settings& settings,
                                                        const MakePoolOptions& options);

// Returns `size` bytes on huge pages that are already allocated and mapped.
Result<std::shared_ptr<std::byte>> allocate_huge_pages(uint64_t size);

// Creates `temporary_name`, writes `content`, closes the file and renames it to `name`.
Result<void> publish_file(FileSystem& host, InodeNumber directory, std::string_view temporary_name,
                          std::string_view name, std::span<const std::byte> content);
// Reads the file into `buffer`, which must be larger, and verifies its content.
Result<File> fetch_file(FileSystem& host, InodeNumber directory, std::string_view name,
                        std::span<std::byte> buffer);
// Fails unless the lookup gives ENOENT.
Result<void> look_up_absent_name(FileSystem& host, InodeNumber directory, std::string_view name);

struct ObjectOperation {
  std::string_view name;
  std::function<Result<void>(uint64_t object_number)> run;
};
// Publish, hit, miss and evict of 4 KiB objects. An object must pass through them in this order.
std::vector<ObjectOperation> list_object_operations(FileSystem& host, InodeNumber directory);

// Calls `operation` with 0 to count - 1, and returns the mean time of a call.
Result<double> measure_mean_nanoseconds(uint64_t count,
                                        const std::function<Result<void>(uint64_t)>& operation);

// Runs `task` with 0 to count - 1, each on a thread, and returns the first error.
Result<void> run_threads(uint32_t count, const std::function<Result<void>(uint32_t)>& task);
// The same with forked processes. The caller must have no other thread.
Result<void> run_processes(uint32_t count, const std::function<Result<void>(uint32_t)>& task);

}  // namespace poolfs::bench
