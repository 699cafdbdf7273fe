// Damages a populated pool at random, and then uses every part of it. Each seed runs in a child
// process, so that a crash or an endless loop is reported with its seed.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <set>

#include "admin/admin.h"
#include "damage/sample_pool.h"
#include "format/superblock.h"
#include "mutation.h"
#include "pool_editor.h"
#include "support/result_assertions.h"
#include "support/test_host.h"

namespace poolfs::test {
namespace {

// A seed takes milliseconds. Processor time does not depend on the load of the machine.
constexpr rlim_t kMaxProcessorSeconds = 10;
constexpr int64_t kMaxResidentKiB = 1 << 20;

// The exit status of a child. A sanitizer exits with 1.
enum Outcome : uint8_t {
  kUndetected = 10,
  kDetected,
  kRefused,
  kWrongError,
  kMissedByCheck,
  kWronglyRefused,
  kLeakedRecord
};

// Runs operations on a pool that may be damaged, and classifies their errors.
class PoolExerciser {
 public:
  explicit PoolExerciser(TestHost host) : host_(std::move(host)) {}

  bool has_io_error() const { return has_io_error_; }
  bool has_wrong_error() const { return has_wrong_error_; }

  void exercise_pool(std::mt19937_64& random) {
    walk_directory("");
    accept(host_->get_space_usage({}));
    accept(host_->run_maintenance());
    for (int count = 0; count < 40 && !paths_.empty(); ++count) {
      change_path(random, paths_[random() % paths_.size()], paths_[random() % paths_.size()]);
    }
    for (const std::string& path : paths_) {
      if (!accept(host_.unlink(path))) accept(host_.remove_directory(path));
    }
    accept(host_->run_maintenance());
    accept(host_->reclaim_space());
  }

 private:
  // Damage can turn one valid state into another, so any errno of a system call is acceptable.
  template <typename T>
  bool accept(const Result<T>& result) {
    static const std::set<int> kCodes = {
        0,         EIO,    ENOENT, ESTALE, EEXIST, ENOTDIR, EISDIR, EPERM, EBUSY,        EROFS,
        ENOTEMPTY, EINVAL, ENOSPC, ELOOP,  ENXIO,  EAGAIN,  EMLINK, EFBIG, ENAMETOOLONG, EXDEV};
    const int code = get_errno(result);
    has_io_error_ |= code == EIO;
    has_wrong_error_ |= !kCodes.contains(code);
    if (!kCodes.contains(code) || code == EIO) {
      spdlog::debug("{}: {}", get_errno_name(code), result.error().message);
    }
    return result.has_value();
  }

  // Records children before their directory.
  void walk_directory(const std::string& directory) {
    const auto names = host_.list_names(directory);
    if (!accept(names)) return;
    for (const std::string& name : *names) {
      const std::string path = directory + "/" + name;
      const auto attributes = host_.get_attributes(path);
      if (accept(attributes) && visited_inodes_.insert(attributes->inode).second) {
        if (S_ISDIR(attributes->mode)) walk_directory(path);
        if (S_ISLNK(attributes->mode)) accept(host_.read_symlink(path));
        if (S_ISREG(attributes->mode)) read_extents(path);
      }
      paths_.push_back(path);
    }
  }

  void read_extents(const std::string& path) {
    auto file = host_.open(path, O_RDONLY);
    if (!accept(file)) return;
    accept(file->find_conflicting_lock({}, {.type = LockType::kExclusive}));
    Result<uint64_t> offset = file->seek({}, 0, SEEK_DATA);
    for (int count = 0; count < 50 && accept(offset); ++count) {
      accept(read_string(*file, *offset, 20 * kBlockSize));
      offset = file->seek({}, *offset, SEEK_HOLE).and_then([&](uint64_t hole) {
        return file->seek({}, hole, SEEK_DATA);
      });
    }
  }

  void change_path(std::mt19937_64& random, const std::string& path, const std::string& other) {
    const uint64_t offset = random() % (uint64_t{1} << random() % 41);
    accept(host_.set_attributes(path, {.mode = 0755, .modify_time = kTimeNow}));
    accept(host_.write_file(path + "_file", "new"));
    accept(host_.make_directory(path + "/directory"));
    accept(host_.link(path, other + "_link"));
    if (auto file = host_.open(path, O_RDWR); accept(file)) {
      accept(file->set_lock({}, {.type = LockType::kExclusive}, false));
      accept(write_string(*file, offset, std::string(random() % 10'000, 'w')));
      accept(
          file->allocate({}, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset / 2, 1 + offset));
      if (random() % 2 == 0) accept(file->set_attributes({}, {.size = offset}));
    }
    if (random() % 2 == 0) accept(host_.rename(path, other, static_cast<RenameMode>(random() % 3)));
    if (random() % 4 == 0) accept(host_.rename(path, other + "/moved"));
    if (random() % 16 == 0) accept(host_.pin_directory(path));
  }

  TestHost host_;
  std::vector<std::string> paths_;
  std::set<InodeNumber> visited_inodes_;
  bool has_io_error_ = false;
  bool has_wrong_error_ = false;
};

bool passes_check(const std::shared_ptr<Pool>& pool) {
  SeededEnvironment environment(0, Liveness::kUnknown);
  const Result<CheckReport> report = check_pool(pool, environment);
  if (!report) spdlog::debug("check failed: {}", describe_error(report.error()));
  if (report && !report->errors.empty()) spdlog::debug("check: {}", report->errors.front());
  return report && report->errors.empty();
}

size_t count_hosts(const std::shared_ptr<Pool>& pool) {
  const Result<PoolStatus> status = read_pool_status(pool);
  return status ? status->hosts.size() : 0;
}

Outcome use_pool(const std::shared_ptr<BufferPool>& pool, bool may_refuse_join,
                 std::mt19937_64& random) {
  pool->set_remote(random() % 4 == 0);
  // The check completes transactions, so it gets a copy.
  const bool is_consistent = passes_check(std::make_shared<BufferPool>(pool->get_content()));
  const size_t host_count = count_hosts(pool);
  SeededEnvironment environment(random(), random() % 2 == 0 ? Liveness::kGone : Liveness::kUnknown);
  auto host = FileSystem::join(pool, environment.make_host_options());
  if (!host) {
    spdlog::debug("join failed: {}", describe_error(host.error()));
    if (is_consistent) return kMissedByCheck;
    if (count_hosts(pool) > host_count) return kLeakedRecord;
    return may_refuse_join ? kRefused : kWronglyRefused;
  }
  PoolExerciser exerciser{TestHost(std::move(*host))};
  exerciser.exercise_pool(random);
  if (exerciser.has_wrong_error()) return kWrongError;
  // Damage that the check accepts must be harmless.
  const bool is_healthy = passes_check(pool) && !exerciser.has_io_error();
  if (is_consistent) return is_healthy ? kUndetected : kMissedByCheck;
  return kDetected;
}

class PoolFuzzTest : public testing::Test {
 protected:
  using Damage = std::function<void(std::mt19937_64&)>;

  // A run of a single seed logs its errors.
  void run_seeds(uint64_t default_count, const Damage& damage_pool) {
    const SeedRange seeds = get_seed_range(default_count);
    spdlog::set_level(seeds.end - seeds.begin == 1 ? spdlog::level::debug : spdlog::level::off);
    for (uint64_t seed = seeds.begin; seed < seeds.end; ++seed) {
      const pid_t child = fork();
      if (child == 0) run_seed(seed, damage_pool);
      int status = 0;
      rusage usage{};
      ASSERT_EQ(wait4(child, &status, 0, &usage), child);
      EXPECT_LT(usage.ru_maxrss, kMaxResidentKiB) << "seed " << seed;
      const int outcome = WIFEXITED(status) ? WEXITSTATUS(status) : -WTERMSIG(status);
      ++outcome_counts_[outcome];
      if (outcome >= kUndetected && outcome <= kRefused) continue;
      ADD_FAILURE() << "seed " << seed << ": "
                    << (outcome < 0                 ? strsignal(-outcome)
                        : outcome == kWrongError    ? "unexpected errno"
                        : outcome == kMissedByCheck ? "harmful damage passed the check"
                        : outcome == kWronglyRefused
                            ? "the join was refused despite an intact host record"
                        : outcome == kLeakedRecord ? "the refused join leaked a host record"
                                                   : "sanitizer report");
    }
    fmt::print("{} seeds: {} harmless, {} detected, {} refused\n", seeds.end - seeds.begin,
               outcome_counts_[kUndetected], outcome_counts_[kDetected], outcome_counts_[kRefused]);
  }

  [[noreturn]] void run_seed(uint64_t seed, const Damage& damage_pool) noexcept {
    const rlimit limit = {kMaxProcessorSeconds, kMaxProcessorSeconds + 1};
    setrlimit(RLIMIT_CPU, &limit);
    std::mt19937_64 random(seed);
    damage_pool(random);
    _exit(use_pool(pool_, may_refuse_join(), random));
  }

  bool is_intact(PoolOffset begin, PoolOffset end) const {
    const auto get_range = [&](const PoolContent& content) {
      return std::as_bytes(std::span(content))
          .subspan(to_integer(begin), to_integer(end) - to_integer(begin));
    };
    return std::ranges::equal(get_range(pool_->get_content()), get_range(sample_));
  }

  // A join needs only the superblock, the base image and the words of one free host record. Hosts 0
  // and 1 of the sample pool have joined.
  bool may_refuse_join() const {
    if (!is_intact({}, layout_.get_unit(Heap::kRecord, 0))) return true;
    for (uint32_t index = 2; index < layout_.get_geometry().max_hosts; ++index) {
      const HostIndex host{index};
      const HostIndex next_host{index + 1};
      if (is_intact(layout_.get_host_word(host), layout_.get_hazard_count_word(host)) &&
          is_intact(layout_.get_status_word(layout_.get_worker(host, 0)),
                    layout_.get_status_word(layout_.get_worker(next_host, 0)))) {
        return false;
      }
    }
    return true;
  }

  // Prefers the bytes that hold a structure: most of a pool is zero or file content.
  void fuzz_range(PoolOffset begin, PoolOffset end) {
    std::vector<uint64_t> offsets;
    for (uint64_t offset = to_integer(begin); offset + 8 <= to_integer(end); offset += 8) {
      const auto& bytes = editor_.get_object<std::array<uint8_t, 8>>(PoolOffset{offset});
      if (std::ranges::count(bytes, 0) < 8 && !std::ranges::all_of(bytes, isprint)) {
        offsets.push_back(offset);
      }
    }
    run_seeds(100, [&](std::mt19937_64& random) {
      for (uint64_t count = 1 << random() % 3; count > 0; --count) {
        const uint64_t offset =
            random() % 8 == 0 ? to_integer(begin) + random() % (to_integer(end) - to_integer(begin))
                              : offsets[random() % offsets.size()] + random() % 8;
        spdlog::debug("damaging offset {}", offset);
        mutate_bytes(random, pool_->get_bytes().first(to_integer(end)), offset);
      }
    });
  }

  const PoolContent sample_ = make_sample_pool();
  const std::shared_ptr<BufferPool> pool_ = std::make_shared<BufferPool>(sample_);
  const PoolEditor editor_{*pool_};
  const Layout& layout_ = editor_.get_layout();
  std::map<int, uint64_t> outcome_counts_;
};

TEST_F(PoolFuzzTest, UndamagedPoolStaysConsistent) {
  run_seeds(20, [](std::mt19937_64&) {});
  EXPECT_EQ(outcome_counts_[kDetected] + outcome_counts_[kRefused], 0);
}

TEST_F(PoolFuzzTest, SuperblockWithRepairedChecksum) {
  run_seeds(200, [&](std::mt19937_64& random) {
    auto& superblock = editor_.get_object<Superblock>({});
    mutate_bytes(random, get_writable_bytes(superblock.geometry), random() % sizeof(Geometry));
    superblock = encode_superblock(superblock.geometry);
  });
}

TEST_F(PoolFuzzTest, BaseImage) {
  fuzz_range(layout_.get_image().offset, layout_.get_image().offset + 2048);
}

TEST_F(PoolFuzzTest, Records) {
  fuzz_range(layout_.get_unit(Heap::kRecord, 0), layout_.get_unit(Heap::kData, 0));
}

TEST_F(PoolFuzzTest, LargeRecords) {
  fuzz_range(layout_.get_unit(Heap::kData, 0), layout_.get_metadata().offset);
}

TEST_F(PoolFuzzTest, HostAreasAndDescriptors) {
  fuzz_range(layout_.get_metadata().offset, layout_.get_directory_move_word());
}

TEST_F(PoolFuzzTest, HostAndWorkerWords) {
  fuzz_range(layout_.get_directory_move_word(), layout_.get_bitmap_word(Heap::kRecord, 0));
}

TEST_F(PoolFuzzTest, Bitmaps) {
  fuzz_range(layout_.get_bitmap_word(Heap::kRecord, 0), layout_.get_unit(Heap::kLine, 0));
}

TEST_F(PoolFuzzTest, WordLines) {
  fuzz_range(layout_.get_unit(Heap::kLine, 0), layout_.get_unit(Heap::kPage, 0));
}

TEST_F(PoolFuzzTest, ListingPages) {
  fuzz_range(layout_.get_unit(Heap::kPage, 0), layout_.get_bucket(0));
}

TEST_F(PoolFuzzTest, Table) {
  fuzz_range(layout_.get_bucket(0), layout_.get_bucket(layout_.get_geometry().bucket_count));
}

}  // namespace
}  // namespace poolfs::test
