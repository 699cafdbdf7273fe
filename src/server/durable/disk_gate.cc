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
                                      const std::function<AccessedRegions()>& list_regions) {
  TRY(disk_.log->get_failure());
  if (load_) return try_finish_load();
  if (can_write && !TRY(disk_.log->has_space(waker_))) return false;
  if (disk_.loader == nullptr) return true;
  AccessedRegions regions = list_regions();
  const auto is_resident = std::bind_front(&PageLoader::is_resident, disk_.loader);
  std::erase_if(regions.read_regions, is_resident);
  if (regions.read_regions.empty() && std::ranges::all_of(regions.written_regions, is_resident)) {
    disk_.loader->copy_pages(regions.written_regions);
    TRY(disk_.log->get_failure());
    return true;
  }
  start_load(std::move(regions));
  return false;
}

Result<bool> DiskGate::run_task(const std::function<void(const DiskContext&)>& task) {
  TRY(disk_.log->get_failure());
  if (load_) return try_finish_load();
  start_load({}, std::bind_front(task, disk_));
  return false;
}

bool DiskGate::try_finish_load() {
  if (const std::scoped_lock lock(load_->mutex); load_->waker != nullptr) return false;
  load_.reset();
  return true;
}

void DiskGate::start_load(AccessedRegions regions, std::function<void()> task) {
  load_ = std::make_shared<PendingLoad>();
  load_->waker = &waker_;
  disk_.loader->start_loading(std::move(regions), [load = load_, task = std::move(task)] {
    if (task) task();
    const std::scoped_lock lock(load->mutex);
    if (const Waker* waker = std::exchange(load->waker, nullptr)) (*waker)();
  });
}

}  // namespace poolfs
