#include "harness.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <future>

#include "tools/bench/patterns/object_content.h"

namespace poolfs::bench {

const Caller& get_caller() {
  static const Caller kCaller;
  return kCaller;
}

void print_figure(std::string_view prefix, std::string_view name, double value) {
  fmt::print("{}.{} {:.{}f}\n", prefix, name, value, value < 1000 ? 3 : 0);
  std::ignore = std::fflush(stdout);
}

double get_seconds_since(Clock::time_point start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

Result<std::shared_ptr<MappedPool>> create_scratch_pool(const Settings& settings,
                                                        const MakePoolOptions& options) {
  const std::filesystem::path path = settings.scratch_directory / "pool";
  TRY(make_pool(path, options));
  auto pool = MappedPool::open_path(path, {.is_write_back_forced = settings.has_write_back});
  std::filesystem::remove(path);
  return pool;
}

Result<std::shared_ptr<std::byte>> allocate_huge_pages(uint64_t size) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_system_error("mmap");
  std::shared_ptr<std::byte> owner(static_cast<std::byte*>(memory),
                                   [size](std::byte* address) { munmap(address, size); });
  if (madvise(memory, size, MADV_HUGEPAGE) != 0) return make_system_error("madvise");
  std::memset(memory, 0, size);
  return owner;
}

Result<void> publish_file(FileSystem& host, InodeNumber directory, std::string_view temporary_name,
                          std::string_view name, std::span<const std::byte> content) {
  {
    File file = TRY(
        host.open_at(get_caller(), directory, temporary_name, O_WRONLY | O_CREAT | O_EXCL, 0644));
    TRY(file.write(get_caller(), 0, content));
  }
  return host.rename(get_caller(), directory, temporary_name, directory, name);
}

Result<File> fetch_file(FileSystem& host, InodeNumber directory, std::string_view name,
                        std::span<std::byte> buffer) {
  File file = TRY(host.open_at(get_caller(), directory, name, O_RDONLY));
  TRY(verify_object(buffer.first(TRY(file.read(get_caller(), 0, buffer))), name));
  return file;
}

Result<void> look_up_absent_name(FileSystem& host, InodeNumber directory, std::string_view name) {
  const Result<Attributes> attributes = host.lookup(get_caller(), directory, name);
  if (attributes) return make_error(EBADMSG, "{}: never created, but found", name);
  if (attributes.error().code != ENOENT) return tl::make_unexpected(attributes.error());
  return {};
}

std::vector<ObjectOperation> list_object_operations(FileSystem& host, InodeNumber directory) {
  const auto get_name = [](uint64_t number) { return fmt::format("{:x}.new", number); };
  const auto publish_object = [=, &host](uint64_t number) {
    const std::string name = get_name(number);
    std::array<std::byte, kBlockSize> content;
    fill_object(content, name, {}, 0);
    return publish_file(host, directory, name + ".tmp", name, content);
  };
  const auto fetch_object = [=, &host](uint64_t number) -> Result<void> {
    std::array<std::byte, kBlockSize + 1> buffer;
    File file = TRY(fetch_file(host, directory, get_name(number), buffer));
    TRY(file.set_attributes(get_caller(), {.access_time = kTimeNow, .modify_time = kTimeNow}));
    return {};
  };
  const auto miss_object = [=, &host](uint64_t number) {
    return look_up_absent_name(host, directory, fmt::format("{:x}.none", number));
  };
  const auto evict_object = [=, &host](uint64_t number) {
    return host.unlink(get_caller(), directory, get_name(number));
  };
  return {{"publish", publish_object},
          {"hit", fetch_object},
          {"miss", miss_object},
          {"evict", evict_object}};
}

Result<double> measure_mean_nanoseconds(uint64_t count,
                                        const std::function<Result<void>(uint64_t)>& operation) {
  const Clock::time_point start_time = Clock::now();
  for (uint64_t index = 0; index < count; ++index) TRY(operation(index));
  return get_seconds_since(start_time) * 1e9 / static_cast<double>(count);
}

Result<void> run_threads(uint32_t count, const std::function<Result<void>(uint32_t)>& task) {
  std::vector<std::future<Result<void>>> results(count);
  for (uint32_t index = 0; index < count; ++index) {
    results[index] = std::async(std::launch::async, task, index);
  }
  for (auto& result : results) TRY(result.get());
  return {};
}

Result<void> run_processes(uint32_t count, const std::function<Result<void>(uint32_t)>& task) {
  for (uint32_t index = 0; index < count; ++index) {
    const pid_t pid = fork();
    if (pid < 0) return make_system_error("fork");
    if (pid > 0) continue;
    // After a failure the caller exits, which ends the processes that still wait for their peers.
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const Result<void> result = task(index);
    if (!result) fmt::print(stderr, "process {}: {}\n", index, describe_error(result.error()));
    _exit(result ? 0 : 1);
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) return make_error(ECHILD, "a process ended with wait status {:#x}", status);
  }
  return {};
}

}  // namespace poolfs::bench
