// Listings of one large directory: the first, a repeated one, and those beside fast writers.
#include <sys/stat.h>

#include <thread>

#include "common/thread/interruptible_sleep.h"
#include "harness.h"
#include "observed_pool.h"
#include "server/memory_server.h"

namespace poolfs::bench {
namespace {

constexpr std::chrono::milliseconds kSlowRoundTripTime{4};

std::string get_name(uint64_t id, uint64_t generation) {
  return fmt::format("{:032}.{}", id, generation % 2);
}

// Files that the writers rename in turn. Each writer has its own share of them.
struct RenamedFiles {
  InodeNumber directory{};
  std::vector<uint8_t> generations;

  Result<void> rename_file(FileSystem& host, uint64_t id) {
    const uint8_t generation = generations[id]++;
    return host.rename(get_caller(), directory, get_name(id, generation), directory,
                       get_name(id, generation + 1));
  }
};

Result<RenamedFiles> create_files(FileSystem& host, std::string_view name, uint64_t file_count) {
  const InodeNumber directory =
      TRY(host.make_directory(get_caller(), kRootInode, name, 0755)).inode;
  for (uint64_t id = 0; id < file_count; ++id) {
    TRY(host.make_node(get_caller(), directory, get_name(id, 0), S_IFREG | 0644));
  }
  return RenamedFiles{directory, std::vector<uint8_t>(file_count)};
}

// A listing that takes more than `settings.seconds` is interrupted, and has `is_complete` 0.
Result<void> time_listing(const Settings& settings, const std::string& prefix, FileSystem& host,
                          const RenamedFiles& files) {
  std::stop_source timeout;
  const std::jthread timer([&](const std::stop_token& stop_token) {
    const std::chrono::milliseconds duration(static_cast<int64_t>(settings.seconds * 1e3));
    if (sleep_unless_stopped(duration, stop_token)) timeout.request_stop();
  });
  const uint64_t initial_batch_count = host.get_counter(Counter::kBatches);
  const Clock::time_point start_time = Clock::now();
  const auto snapshot =
      host.take_directory_snapshot({.stop_token = timeout.get_token()}, files.directory);
  print_figure(prefix, "ms", get_seconds_since(start_time) * 1e3);
  print_figure(prefix, "is_complete", snapshot ? 1 : 0);
  const auto print_count = [&](const char* name, uint64_t count) {
    print_figure(prefix, name, static_cast<double>(count));
  };
  print_count("batches", host.get_counter(Counter::kBatches) - initial_batch_count);
  print_count("restarts", host.get_counter(Counter::kListingRestarts));
  if (!snapshot && snapshot.error().code != EINTR) return tl::make_unexpected(snapshot.error());
  if (!snapshot || snapshot->get_entry_count() == files.generations.size()) return {};
  return make_error(EBADMSG, "{}: the listing does not have one name of each file", prefix);
}

// Runs `measure` while each of `writer_count` mapped hosts calls `change` in a loop, with its index
// and a step number.
Result<void> run_beside_writers(
    const std::shared_ptr<Pool>& memory, uint32_t writer_count,
    const std::function<Result<void>(FileSystem&, uint32_t, uint64_t)>& change,
    const std::function<Result<void>()>& measure) {
  std::atomic<uint32_t> started_count = 0;
  std::atomic<bool> is_measured = false;
  return run_threads(writer_count + 1, [&](uint32_t index) -> Result<void> {
    if (index == writer_count) {
      while (started_count < writer_count) std::this_thread::yield();
      Result<void> result = measure();
      is_measured = true;
      return result;
    }
    auto joined_host = FileSystem::join(memory);
    ++started_count;
    const auto host = TRY(std::move(joined_host));
    for (uint64_t step = 0; !is_measured; ++step) TRY(change(*host, index, step));
    return host->reclaim_space();
  });
}

}  // namespace

Result<void> measure_listings(const Settings& settings) {
  const uint64_t file_count = settings.is_quick ? 10'000 : 100'000;
  const auto memory = TRY(create_scratch_pool(
      settings, {.size = 2 * kGibibyte, .max_entries = 1'000'000, .max_hosts = 64}));
  const auto creator = TRY(FileSystem::join(memory));
  RenamedFiles files = TRY(create_files(*creator, "listed", file_count));
  RenamedFiles other_files = TRY(create_files(*creator, "other", 1));
  const auto server = TRY(MemoryServer::start(memory, {.listen_address = "127.0.0.1:0"}));
  const std::shared_ptr<Pool> remote_pool = TRY(open_pool(server->get_url()));
  const auto delay_batch = [](auto) { std::this_thread::sleep_for(kSlowRoundTripTime); };
  const std::vector<std::pair<std::string, std::shared_ptr<Pool>>> pools = {
      {"listing.mapped", memory},
      {"listing.tcp", remote_pool},
      {"listing.tcp_4ms", std::make_shared<ObservedPool>(remote_pool, delay_batch)}};

  for (const auto& named_pool : pools) {
    const std::string& prefix = named_pool.first;
    auto host = TRY(FileSystem::join(named_pool.second));
    TRY(time_listing(settings, prefix + ".first", *host, files));
    TRY(time_listing(settings, prefix + ".unchanged", *host, files));
    for (uint64_t id = 0; id < 100; ++id) TRY(files.rename_file(*creator, id));
    TRY(time_listing(settings, prefix + ".after_100_renames", *host, files));

    const auto measure_beside = [&](const std::string& name, uint32_t writer_count,
                                    const auto& change) -> Result<void> {
      host = TRY(FileSystem::join(named_pool.second));
      return run_beside_writers(memory, writer_count, change, [&] {
        return time_listing(settings, prefix + name, *host, files);
      });
    };
    // One rename in 1,000 is in the listed directory.
    TRY(measure_beside(".other_directory", 1, [&](FileSystem& writer, uint32_t, uint64_t step) {
      return (step % 1000 == 0 ? files : other_files).rename_file(writer, 0);
    }));
    for (const uint32_t count : settings.get_host_counts({1, 8})) {
      TRY(measure_beside(fmt::format(".{}_writers", count), count,
                         [&](FileSystem& writer, uint32_t index, uint64_t step) {
                           return files.rename_file(writer,
                                                    step % (file_count / count) * count + index);
                         }));
    }
  }
  return {};
}

}  // namespace poolfs::bench
