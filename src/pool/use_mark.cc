#include "pool/use_mark.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/xattr.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/boot_id.h"
#include "common/interruptible_sleep.h"
#include "pool/file_lock.h"

namespace poolfs {
namespace {

constexpr uint64_t kInUse = 1;
constexpr unsigned kFileHashBits = 32;
constexpr std::chrono::milliseconds kRenewalInterval{250};
// Before Linux 6.6, tmpfs has only the second namespace, which needs root.
constexpr std::array kAttributeNames = {"user.poolfs.use_mark", "trusted.poolfs.use_mark"};

uint32_t hash_text(const std::string& text) { return XXH32(text.data(), text.size(), 0); }

// A file on tmpfs cannot outlive a boot, and its boot hash is 0. Containers that have boot IDs of
// their own can therefore share it.
Result<uint64_t> compute_identity(const FileDescriptor& file) {
  struct statx status {};
  struct statfs file_system {};
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0 ||
      fstatfs(file.get(), &file_system) != 0) {
    return make_system_error("cannot read the status of the pool file");
  }
  const bool has_birth_time = (status.stx_mask & STATX_BTIME) != 0;
  if (!has_birth_time) status.stx_btime = {};
  const uint64_t boot_hash =
      file_system.f_type == TMPFS_MAGIC && has_birth_time ? 0 : hash_text(TRY(read_boot_id())) | 1;
  return boot_hash << kFileHashBits |
         hash_text(fmt::format("{} {} {} {} {}", status.stx_dev_major, status.stx_dev_minor,
                               status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec));
}

// Returns 0 if the file has no such attribute.
uint64_t read_attribute(const FileDescriptor& file) {
  for (const char* name : kAttributeNames) {
    uint64_t value = 0;
    if (fgetxattr(file.get(), name, &value, sizeof(value)) == sizeof(value)) return value;
  }
  return 0;
}

// Does nothing on a file system without extended attributes.
void write_attribute(const FileDescriptor& file, uint64_t value) {
  for (const char* name : kAttributeNames) {
    if (fsetxattr(file.get(), name, &value, sizeof(value), 0) == 0) return;
  }
}

// Returns null if `mark` is clear, or was set for this very file since the latest boot.
const char* find_damage_cause(const Word& mark, uint64_t identity, uint64_t attribute_value) {
  if ((mark.value & kInUse) == 0) return nullptr;
  const uint64_t marked_boot = mark.tag >> kFileHashBits;
  const uint64_t current_boot = identity >> kFileHashBits;
  if (marked_boot != current_boot && marked_boot != 0 && current_boot != 0) {
    return "was in use when its machine lost power or restarted, or when it was copied from "
           "another machine";
  }
  if (mark.tag != identity) return "is a copy of a pool that was in use";
  if (mark.value < attribute_value) return "was overwritten with a copy of a pool that was in use";
  return nullptr;
}

Result<Word> load_valid_mark(const MappedPool& pool, uint64_t identity) {
  while (true) {
    const Word mark = TRY(pool.get_memory().load_word(kUseMarkOffset));
    const char* cause = find_damage_cause(mark, identity, read_attribute(pool.get_file()));
    if (cause == nullptr) return mark;
    // Another holder may have raised the mark and the attribute between the two reads.
    if (TRY(pool.get_memory().load_word(kUseMarkOffset)) != mark) continue;
    return make_error(EUCLEAN,
                      "{0}: the file {1}, so parts of it may be older than others; make a new "
                      "pool, or check and accept this one with `poolfs fsck --accept {0}`",
                      pool.get_location(), cause);
  }
}

uint64_t get_next_value(const Word& mark) { return (mark.value | kInUse) + 1; }

// Keeps the mark if it no longer equals `mark`.
Result<void> sync_and_clear_mark(const MappedPool& pool, const Word& mark) {
  TRY(pool.sync_prefix(pool.get_size()));
  TRY(pool.get_memory().swap_word(kUseMarkOffset, mark, {.value = get_next_value(mark)}));
  return pool.sync_prefix(to_integer(kUseMarkOffset) + sizeof(Word));
}

}  // namespace

Result<std::shared_ptr<UseMark>> UseMark::acquire(const MappedPool& pool) {
  FileDescriptor file = TRY(pool.reopen_file());
  if (!TRY(try_set_file_lock(file, F_RDLCK, LockByte::kUseMark))) {
    return make_error(EBUSY, "{}: `poolfs fsck --accept` holds the pool; wait until it has ended",
                      pool.get_location());
  }
  const uint64_t identity = TRY(compute_identity(file));
  auto mark = std::make_shared<UseMark>(pool, std::move(file), identity);
  TRY(mark->raise_generation());
  TRY(pool.sync_prefix(to_integer(kUseMarkOffset) + sizeof(Word)));
  return mark;
}

Result<void> UseMark::raise_generation() {
  while (true) {
    const Word mark = TRY(load_valid_mark(pool_, identity_));
    if (latest_value_ != 0 && !is_intact()) return make_error(ESTALE);
    // A file that is not in use may be a legitimate older copy (invariant 3).
    if ((mark.value & kInUse) == 0) write_attribute(file_, mark.value);
    const Word new_mark{.value = get_next_value(mark) | kInUse, .tag = identity_};
    if (!TRY(pool_.get_memory().swap_word(kUseMarkOffset, mark, new_mark))) continue;
    latest_value_ = new_mark.value;
    write_attribute(file_, new_mark.value);
    return {};
  }
}

void UseMark::start_renewal() {
  if (renewal_thread_.joinable()) return;
  renewal_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "use-mark");
    while (!is_overwritten_ && sleep_unless_stopped(kRenewalInterval, stop_token)) {
      if (!raise_generation()) is_overwritten_ = true;
    }
  });
}

Result<void> UseMark::release() {
  if (latest_value_ == 0 || !is_intact()) return {};
  TRY(raise_generation());
  TRY(try_set_file_lock(file_, F_UNLCK, LockByte::kUseMark));
  const Word mark = TRY(pool_.get_memory().load_word(kUseMarkOffset));
  if (TRY(is_locked_elsewhere(file_, LockByte::kUseMark))) return {};
  return sync_and_clear_mark(pool_, mark);
}

UseMark::~UseMark() {
  renewal_thread_ = {};
  if (const auto result = release(); !result) {
    spdlog::warn("{} stays marked as in use: {}", pool_.get_location(),
                 describe_error(result.error()));
  }
}

Result<void> check_use_mark(const MappedPool& pool) {
  TRY(load_valid_mark(pool, TRY(compute_identity(pool.get_file()))));
  return {};
}

Result<void> clear_use_mark(const MappedPool& pool) {
  return sync_and_clear_mark(pool, TRY(pool.get_memory().load_word(kUseMarkOffset)));
}

}  // namespace poolfs
