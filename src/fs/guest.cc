#include "fs/guest.h"

#include <sys/mman.h>

#include "fs/last_use.h"
#include "fs/lookup.h"
#include "pool/file_lock.h"

namespace poolfs {
namespace {

Result<struct stat> get_file_status(const MappedPool& pool) {
  struct stat status {};
  if (fstat(pool.get_file().get(), &status) != 0) return make_system_error(pool.get_location());
  return status;
}

// A preemption of either process only makes this earlier, so a guest never pushes the time ahead.
ClockWord estimate_host_time(const HostSnapshot& host) {
  const int64_t now = get_system_environment().get_monotonic_time().count();
  return {host.pool_time + (now - host.monotonic_time),
          static_cast<uint8_t>(host.clock_generation)};
}

// A reader must not keep anyone from upgrading the pool. While a writer can store, the last host
// must not clear the use mark.
Result<void> set_guest_locks(const FileDescriptor& file, std::optional<off_t> lock_byte) {
  const bool is_set = lock_byte ? TRY(try_set_file_lock(file, F_WRLCK, LockByte{*lock_byte})) &&
                                      TRY(try_set_file_lock(file, F_RDLCK, LockByte::kUseMark))
                                : TRY(try_set_file_lock(file, F_UNLCK, LockByte::kMapping));
  if (!is_set) return make_error(EBUSY);
  return {};
}

}  // namespace

Result<MappedPool*> GuestService::get_pool() const {
  auto* pool = dynamic_cast<MappedPool*>(&volume_.get_pool());
  if (pool == nullptr) return make_error(ENOTSUP);
  return pool;
}

Result<HostSnapshot> GuestService::take_host_snapshot() const {
  const struct stat status = TRY(get_file_status(*TRY(get_pool())));
  return volume_.run_with_worker(WorkerKind::kReader, {}, [&](const WorkerLease& lease) {
    const ClockWord clock = volume_.get_clock().get_word();
    return Result<HostSnapshot>(
        {status.st_dev, status.st_ino, lease.host.get_attachment().incarnation, clock.time,
         volume_.get_environment().get_monotonic_time().count(),
         static_cast<uint32_t>(lease.host.get_index()), clock.generation, volume_.is_read_only()});
  });
}

Result<LoanTerms> GuestService::lend_worker(
    off_t lock_byte, const std::function<bool(int)>& share_liveness_lock) const {
  const MappedPool* pool = TRY(get_pool());
  const auto is_locked = [pool, lock_byte] {
    return is_locked_elsewhere(pool->get_file(), LockByte{lock_byte}, F_RDLCK);
  };
  if (!TRY(is_locked())) return make_error(EACCES);
  return volume_.get_loans().add_loan([is_locked] { return !is_locked().value_or(true); },
                                      share_liveness_lock);
}

Result<File> GuestService::open_inode(InodeNumber inode_number, int access_mode) const {
  auto file = std::make_unique<OpenFile>(volume_, access_mode);
  TRY(volume_.run({}, Access::kRead, [&](Context& context) -> Result<void> {
    const Inode inode = TRY(load_inode(context, inode_number));
    file->attributes = TRY(get_lookup_attributes(context, inode));
    return file->protect_inode(context, inode);
  }));
  return File(std::move(file));
}

void GuestService::queue_orphans(std::span<const std::byte> slot_indexes) const {
  for (SlotIndex slot{}; slot_indexes.size() >= sizeof(slot);
       slot_indexes = slot_indexes.subspan(sizeof(slot))) {
    std::memcpy(&slot, slot_indexes.data(), sizeof(slot));
    if (static_cast<uint64_t>(slot) < volume_.get_layout().get_table_word_count()) {
      volume_.get_orphans().push(slot);
    }
  }
}

Result<std::unique_ptr<Guest>> Guest::attach(const std::filesystem::path& pool_path,
                                             const HostSnapshot& host,
                                             std::optional<off_t> lock_byte) {
  const auto is_host_pool = [&host](const struct stat& status) {
    return status.st_dev == host.pool_device && status.st_ino == host.pool_inode;
  };
  // In another mount namespace, the path may lead to a file that must not even be opened.
  struct stat status {};
  if (stat(pool_path.c_str(), &status) != 0 || !is_host_pool(status)) return make_error(EXDEV);
  std::unique_ptr<Guest> guest(new Guest);
  guest->pool_ = TRY(MappedPool::open_path(pool_path, {.is_read_only = !lock_byte}));
  MappedPool& pool = *guest->pool_;
  if (!is_host_pool(TRY(get_file_status(pool)))) return make_error(EXDEV);
  if (madvise(pool.get_mapped_bytes().data(), pool.get_size(), MADV_DONTFORK) != 0) {
    return make_system_error("MADV_DONTFORK");
  }
  TRY(set_guest_locks(pool.get_file(), lock_byte));
  pool.close_file();
  guest->incarnation_ = host.incarnation;
  guest->use_mark_tag_ = TRY(pool.get_memory().load_word(kUseMarkOffset)).tag;
  auto volume = TRY(Volume::attach_guest(TRY(attach_pool(guest->pool_, get_system_environment())),
                                         {.is_read_only = host.is_read_only != 0},
                                         HostIndex{host.host_index}, host.incarnation));
  volume->get_clock().reset(estimate_host_time(host));
  guest->file_system_.reset(new FileSystem(std::move(volume)));
  return guest;
}

// The liveness lock must outlast the mapping through which this process can store.
void Guest::unmap_pool() {
  if (pool_) pool_->unmap_memory();
  if (liveness_page_ != nullptr) munmap(std::exchange(liveness_page_, nullptr), 1);
}

// A mapping keeps the lock of its file, and the program cannot close it like a descriptor.
Result<void> Guest::accept_loan(const LoanTerms& terms, const FileDescriptor& liveness_lock) {
  void* page = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE, liveness_lock.get(), 0);
  if (page == MAP_FAILED) return make_system_error("cannot map the host's state file");
  liveness_page_ = page;
  madvise(page, 1, MADV_DONTFORK);
  get_volume().get_hazards().restrict_to_slots(terms.hazard_indexes);
  TRY(get_volume().get_workers().adopt_writer(WorkerIndex{terms.worker_index}));
  has_loan_ = true;
  return {};
}

bool Guest::is_pool_intact() {
  const uint64_t previous_value = use_mark_value_;
  Word mark;
  pool_->get_memory().try_load(kUseMarkOffset, mark);
  if (mark.tag != use_mark_tag_ || mark.value < previous_value) return false;
  if (mark.value > previous_value) use_mark_value_ = mark.value;
  return true;
}

Result<void> Guest::follow_host(const HostSnapshot& host) {
  if (host.incarnation != incarnation_) return make_error(kFenced);
  PoolClock& clock = get_volume().get_clock();
  const ClockWord own_word = clock.get_word();
  const ClockWord host_word = estimate_host_time(host);
  if (own_word.generation != host_word.generation) {
    clock.reset(host_word);
  } else {
    clock.catch_up(host_word);
    clock.slow_down(std::max<int64_t>(own_word.time - host_word.time, 0));
  }
  return {};
}

std::vector<SlotIndex> Guest::run_maintenance() {
  PendingAccesses& accesses = get_volume().get_pending_accesses();
  if (has_loan_) {
    save_overdue_accesses(get_volume(), {});
  } else {
    for (const InodeNumber inode : accesses.select_inodes([](const auto&) { return true; })) {
      if (const auto access = accesses.find_entry(inode)) accesses.remove_entry(inode, *access);
    }
  }
  return get_volume().get_orphans().take_due({}, {});
}

File Guest::view_file(InodeNumber inode, int flags) {
  auto file = std::make_unique<OpenFile>(get_volume(), flags);
  file->attributes.inode = inode;
  return File(std::move(file));
}

Timestamp Guest::get_pending_access_time(InodeNumber inode) {
  const auto access = get_volume().get_pending_accesses().find_entry(inode);
  return access ? std::max(access->creation_time, access->read_time) : 0;
}

}  // namespace poolfs
