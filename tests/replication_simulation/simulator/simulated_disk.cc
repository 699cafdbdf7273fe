#include "replication_simulation/simulator/simulated_disk.h"

#include "common/bits.h"

namespace poolfs::replication_simulation {
namespace {

constexpr uint64_t kSectorSize = 512;

}  // namespace

class SimulatedDisk::OpenFile final : public DiskFile {
 public:
  OpenFile(SimulatedDisk& disk, FileIndex index) : disk_(disk), file_(disk.files_[index]) {}

  Result<uint64_t> load_size() override { return file_.cached_bytes.size(); }

  Result<void> read_bytes(uint64_t offset, std::span<std::byte> output) override {
    if (offset + output.size() > file_.cached_bytes.size()) return make_error(ENODATA);
    copy_bytes(std::span(file_.cached_bytes).subspan(offset, output.size()), output);
    return {};
  }

  Result<void> write_bytes(uint64_t offset, std::span<const std::byte> bytes) override {
    if (bytes.empty()) return {};
    const std::span<std::byte> cache = file_.cached_bytes;
    if (offset + bytes.size() > cache.size()) return make_error(EFBIG, "a write extends a file");
    TRY(disk_.count_operation());
    copy_bytes(bytes, cache.subspan(offset));
    for (uint64_t start = offset - offset % kSectorSize; start < offset + bytes.size();
         start += kSectorSize) {
      const auto sector = cache.subspan(start, std::min(kSectorSize, cache.size() - start));
      file_.volatile_sectors.emplace_back(start, std::vector(sector.begin(), sector.end()));
    }
    return {};
  }

  Result<void> sync_file() override {
    disk_.handle_sync_();
    if (disk_.remaining_sync_count_-- == 0) disk_.stop_after(0);
    TRY(disk_.count_operation());
    for (const auto& [offset, bytes] : std::exchange(file_.volatile_sectors, {}))
      copy_bytes(bytes, std::span(file_.stored_bytes).subspan(offset));
    return {};
  }

 private:
  SimulatedDisk& disk_;
  File& file_;
};

SimulatedDisk::SimulatedDisk(Network& network, uint64_t log_capacity, uint64_t sums_size)
    : network_(network) {
  files_[kLog].stored_bytes.resize(kLogHeaderCount * kLogBlockSize + log_capacity);
  files_[kSums].stored_bytes.resize(sums_size);
  for (File& file : files_) file.cached_bytes = file.stored_bytes;
}

Result<DurableFiles> SimulatedDisk::open_files() {
  return DurableFiles::attach_files(std::make_unique<OpenFile>(*this, kImage),
                                    std::make_unique<OpenFile>(*this, kLog),
                                    std::make_unique<OpenFile>(*this, kSums));
}

void SimulatedDisk::replace_image(std::span<const std::byte> bytes) {
  files_[kImage] = {{bytes.begin(), bytes.end()}, {bytes.begin(), bytes.end()}, {}};
}

Result<void> SimulatedDisk::count_operation() {
  if (remaining_operation_count_ == 0) return make_error(ECANCELED, "the machine has stopped");
  --remaining_operation_count_;
  return {};
}

void SimulatedDisk::restart_disk(bool has_lost_power) {
  remaining_operation_count_ = remaining_sync_count_ = UINT64_MAX;
  if (!has_lost_power) return;
  Random& random = network_.get_random();
  for (File& file : files_) {
    // All sectors, half of them, a few, or none.
    const auto drop_period = random.choose_value<uint64_t>({1, 2, 2, 16, 0});
    for (const auto& [offset, bytes] : std::exchange(file.volatile_sectors, {})) {
      if (random.is_one_in(drop_period)) {
        network_.count_event("a power loss drops a sector");
      } else {
        copy_bytes(bytes, std::span(file.stored_bytes).subspan(offset));
      }
    }
    file.cached_bytes = file.stored_bytes;
  }
}

}  // namespace poolfs::replication_simulation
