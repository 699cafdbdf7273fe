#include "pool/integrity/dirty_flag.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/os/boot_id.h"
#include "pool/integrity/replica_record.h"
#include "pool/mapped/backing_store.h"
#include "pool/mapped/file_lock.h"

namespace poolfs {
namespace {

constexpr uint64_t kInUse = 1;
constexpr unsigned kFileHashBits = 32;
// In place of a boot hash, which is odd or 0.
constexpr uint64_t kLogMarker = 0x4c4f'4700;

uint32_t hash_text(const std::string& text) { return XXH32(text.data(), text.size(), 0); }

// A file on tmpfs cannot outlive a boot, and its boot hash is 0. Containers that have boot IDs of
// their own can therefore share it. Returns 0 only for a device.
Result<uint64_t> compute_identity(const FileDescriptor& file) {
  struct statx status {};
  struct statfs file_system {};
  if (statx(file.get(), "", AT_EMPTY_PATH, STATX_TYPE | STATX_INO | STATX_BTIME, &status) != 0 ||
      fstatfs(file.get(), &file_system) != 0) {
    return make_system_error("cannot read the status of the pool file");
  }
  if (S_ISCHR(status.stx_mode)) return 0;
  const bool has_birth_time = (status.stx_mask & STATX_BTIME) != 0;
  if (!has_birth_time) status.stx_btime = {};
  const uint64_t boot_hash =
      file_system.f_type == TMPFS_MAGIC && has_birth_time ? 0 : hash_text(TRY(read_boot_id())) | 1;
  const uint32_t file_hash =
      hash_text(fmt::format("{} {} {} {} {}", status.stx_dev_major, status.stx_dev_minor,
                            status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec));
  return boot_hash << kFileHashBits | std::max(file_hash, 1U);
}

// Returns null if `flag` is clear, or was set for this very file since the latest boot.
const char* find_identity_mismatch(const Word& flag, uint64_t identity) {
  if ((flag.value & kInUse) == 0) return nullptr;
  const uint64_t marked_boot = flag.tag >> kFileHashBits;
  const uint64_t current_boot = identity >> kFileHashBits;
  if (marked_boot != current_boot && marked_boot != 0 && current_boot != 0) {
    return "was in use when its machine lost power or restarted, or when it was copied from "
           "another machine";
  }
  return flag.tag == identity && identity != 0 ? nullptr : "is a copy of a pool that was in use";
}

tl::unexpected<Error> make_refusal(const MappedPool& pool, const char* cause) {
  return make_error(EUCLEAN,
                    "{0}: the pool {1}, so parts of it may be older than others; make a new "
                    "pool, or check and accept this one with `poolfs fsck --accept {0}`",
                    pool.get_location(), cause);
}

// Checks the identity and invariant 3. Both generations only rise, so the order of the three loads
// keeps a concurrent holder from causing a refusal.
Result<Word> load_valid_flag(const MappedPool& pool, uint64_t identity, const Word& reference) {
  const PoolMemory& memory = pool.get_memory();
  const PoolOffset trailer_offset{reference.value};
  Word earlier_trailer;
  Word later_trailer;
  const bool is_in_range = memory.try_load(trailer_offset, earlier_trailer);
  const Word flag = TRY(memory.load_word(kDirtyFlagOffset));
  memory.try_load(trailer_offset, later_trailer);
  if (names_log(flag)) {
    return make_error(
        EUCLEAN,
        "{0}: the pool was in use by a durable server, whose log is missing or unusable; "
        "that log may have confirmed changes, so put it back, or use the other replica. "
        "If both are lost, `poolfs fsck --accept {0}` gives up those changes",
        pool.get_location());
  }
  if (const char* cause = find_identity_mismatch(flag, identity)) return make_refusal(pool, cause);
  if (reference != Word{} && (!is_in_range || later_trailer.tag != reference.tag ||
                              earlier_trailer.value > get_generation(flag) ||
                              later_trailer.value + 1 < get_generation(flag))) {
    return make_refusal(pool, "is a copy of a pool that changed meanwhile, or an incomplete copy");
  }
  return flag;
}

Result<void> check_pool_origin(const MappedPool& pool, uint64_t identity, const Word& reference) {
  const PublishedGeneration published = TRY(find_published_generation(pool));
  const Word flag = TRY(load_valid_flag(pool, identity, reference));
  // A copy whose flag is clear has no store of the slot's process, so the slot can only be damaged.
  if (published.generation <= get_generation(flag) &&
      (!published.has_abandoned_slot || (flag.value & kInUse) == 0)) {
    return {};
  }
  return make_refusal(pool, "is a copy of a pool that was in use");
}

// The trailer of a grown file is not at its end, and can survive a truncation. A growth extends the
// file before the memory, so the size of the memory is loaded first.
bool is_grown_file_truncated(const MappedPool& pool) {
  const uint64_t size = pool.get_size();
  return size != pool.get_memory().get_initial_size() &&
         std::cmp_less(lseek(pool.get_file().get(), 0, SEEK_END), size);
}

// Does nothing if another holder was first.
Result<void> raise_trailer(const PoolMemory& memory, const Word& reference, const Word& flag) {
  if (reference == Word{}) return {};
  const uint64_t generation = get_generation(flag);
  TRY(memory.swap_word(PoolOffset{reference.value}, {generation - 1, reference.tag},
                       {generation, reference.tag}));
  return {};
}

// Keeps the flag if it no longer equals `flag`.
Result<void> sync_and_clear_flag(const MappedPool& pool, const Word& flag) {
  TRY(pool.sync_prefix(pool.get_size()));
  TRY(pool.get_memory().swap_word(kDirtyFlagOffset, flag, {.value = flag.value & ~kInUse}));
  return pool.sync_prefix(to_integer(kDirtyFlagOffset) + sizeof(Word));
}

}  // namespace

Word make_dirty_flag(uint64_t generation, uint64_t log_id) {
  return {.value = generation << 1 | (log_id != 0 ? kInUse : 0), .tag = log_id};
}

uint64_t make_log_id(uint64_t random_value) {
  return kLogMarker << kFileHashBits | static_cast<uint32_t>(random_value);
}

bool names_log(const Word& flag) {
  return (flag.value & kInUse) != 0 && flag.tag >> kFileHashBits == kLogMarker;
}

Result<std::shared_ptr<DirtyFlag>> DirtyFlag::acquire(const MappedPool& pool, bool is_exclusive) {
  FileDescriptor file = TRY(pool.reopen_file());
  if (!TRY(try_set_file_lock(file, is_exclusive ? F_WRLCK : F_RDLCK, LockByte::kDirtyFlag))) {
    return make_error(EBUSY, "{}: {}", pool.get_location(),
                      is_exclusive
                          ? "a mount has mapped the file; unmount it, and mount the pool by its URL"
                          : "`poolfs fsck --accept` holds the pool, or a replica's server does; "
                            "wait until it has ended");
  }
  TRY(allocate_holes(file.get(), pool.get_location()));
  const uint64_t identity = TRY(compute_identity(file));
  const Word reference = TRY(pool.get_memory().load_word(kTrailerReferenceOffset));
  TRY(check_pool_origin(pool, identity, reference));
  auto flag = std::make_shared<DirtyFlag>(pool, std::move(file), identity, reference);
  if (!flag->is_device()) {
    TRY(clear_abandoned_slots(pool, [&pool] {
      return (pool.get_memory().load_word(kDirtyFlagOffset).value_or(Word{}).value & kInUse) == 0;
    }));
    flag->slot_ = TRY(ProcessSlot::acquire(pool));
  }
  flag->is_exclusive_ = is_exclusive;
  TRY(flag->raise_generation());
  if (!is_exclusive) record_unreplicated_use(pool.get_memory());
  TRY(pool.sync_prefix(to_integer(kDirtyFlagOffset) + sizeof(Word)));
  return flag;
}

Result<void> DirtyFlag::raise_generation() {
  const PoolMemory& memory = pool_.get_memory();
  while (true) {
    const Word flag = TRY(load_valid_flag(pool_, identity_, trailer_reference_));
    if ((latest_value_ != 0 && !has_own_flag()) || (slot_ && !slot_->is_intact()) ||
        is_grown_file_truncated(pool_)) {
      return make_error(ESTALE);
    }
    // The holder that stored `flag` may have been paused or killed before it raised the trailer.
    TRY(raise_trailer(memory, trailer_reference_, flag));
    Word new_flag{.value = (get_generation(flag) + 1) << 1 | (is_device() ? 0 : kInUse),
                  .tag = identity_};
    if (!TRY(memory.swap_word(kDirtyFlagOffset, flag, new_flag))) {
      // Another holder's raise after the load of `flag` serves this holder too. A retry would never
      // succeed for a thread that takes longer than a renewal period from that load to the CAS.
      new_flag = TRY(load_valid_flag(pool_, identity_, trailer_reference_));
      if (new_flag.tag != identity_ || get_generation(new_flag) <= get_generation(flag)) continue;
    }
    latest_value_ = new_flag.value;
    if (slot_ && is_exclusive_) slot_->clear_other_slots();
    // If the kernel lacks the memory for the lock, the next period extends it.
    if (slot_) std::ignore = slot_->publish_generation(get_generation(new_flag));
    return raise_trailer(memory, trailer_reference_, new_flag);
  }
}

bool DirtyFlag::renew_flag(uint64_t period) {
  if (raise_generation()) {
    renewed_period_ = period;
  } else {
    if (slot_) slot_->unregister_futex();
    is_overwritten_ = true;
  }
  return !is_overwritten_;
}

Result<void> DirtyFlag::release() {
  if (latest_value_ == 0 || is_overwritten_ || !renew_flag(0) || is_device()) return {};
  slot_.reset();
  TRY(try_set_file_lock(file_, F_UNLCK, LockByte::kDirtyFlag));
  const Word flag = TRY(pool_.get_memory().load_word(kDirtyFlagOffset));
  if (TRY(is_locked_elsewhere(file_, LockByte::kDirtyFlag))) return {};
  return sync_and_clear_flag(pool_, flag);
}

DirtyFlag::~DirtyFlag() {
  if (const auto result = release(); !result) {
    spdlog::warn("{} stays marked as in use: {}", pool_.get_location(),
                 describe_error(result.error()));
  }
}

std::vector<PoolOperation> make_trailer_stores(uint64_t pool_size, PoolOffset offset, uint64_t id,
                                               uint64_t generation) {
  if (to_integer(offset) + sizeof(Word) > pool_size) return {};
  return {PoolOperation::make_store(offset, {generation, id}),
          PoolOperation::make_store(kTrailerReferenceOffset, {to_integer(offset), id})};
}

uint64_t load_dirty_generation(const MappedPool& pool) {
  return get_generation(pool.get_memory().load_word(kDirtyFlagOffset).value_or(Word{}));
}

Result<void> check_dirty_flag(const MappedPool& pool) {
  return check_pool_origin(pool, TRY(compute_identity(pool.get_file())),
                           TRY(pool.get_memory().load_word(kTrailerReferenceOffset)));
}

Result<void> reset_dirty_flag(const MappedPool& pool, PoolOffset trailer_offset,
                              uint64_t trailer_id) {
  const PoolMemory& memory = pool.get_memory();
  // No identity matches this flag, so an interrupted call leaves the pool refused.
  const Word flag{.value = TRY(memory.load_word(kDirtyFlagOffset)).value | kInUse};
  auto batch =
      make_trailer_stores(pool.get_size(), trailer_offset, trailer_id, get_generation(flag));
  batch.insert(batch.begin(), PoolOperation::make_store(kDirtyFlagOffset, flag));
  TRY(memory.execute(batch));
  clear_process_slots(pool);
  return sync_and_clear_flag(pool, flag);
}

}  // namespace poolfs
