#include "server/durable/disk_gate.h"

namespace poolfs {

DiskGate::~DiskGate() {
  disk_.log->remove_waker(waker_);
  if (!load_) return;
  const std::scoped_lock lock(load_->mutex);
  load_->waker = nullptr;
}

// Pages that are evicted again before their use cost a page fault, and no second suspension.
Result<bool> DiskGate::prepare_access(bool can_write,
                                      const std::function<std::vector<Region>()>& list_regions) {
  TRY(disk_.log->get_failure());
  if (load_) {
    if (const std::scoped_lock lock(load_->mutex); load_->waker != nullptr) return false;
    load_.reset();
    return true;
  }
  if (can_write && !TRY(disk_.log->has_space(waker_))) return false;
  if (disk_.loader == nullptr) return true;
  std::vector<Region> regions = list_regions();
  std::erase_if(regions, std::bind_front(&PageLoader::is_resident, disk_.loader));
  if (regions.empty()) return true;
  load_ = std::make_shared<PendingLoad>();
  load_->waker = &waker_;
  disk_.loader->start_loading(std::move(regions), [load = load_] {
    const std::scoped_lock lock(load->mutex);
    if (const Waker* waker = std::exchange(load->waker, nullptr)) (*waker)();
  });
  return false;
}

}  // namespace poolfs
