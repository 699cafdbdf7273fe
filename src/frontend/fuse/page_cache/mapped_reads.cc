#include "frontend/fuse/page_cache/mapped_reads.h"

#include <csignal>

#include "common/bits.h"
#include "common/os/mapped_memory.h"
#include "frontend/caller/caller_inspection.h"
#include "frontend/caller/read_call.h"

namespace poolfs::fuse {
namespace {

constexpr int kMaxStoreAttemptCount = 10'000;
constexpr size_t kPageSize = 4096;

using Mappings = std::vector<ProcessMapping>;
using MappingScan = std::optional<Inspection<Mappings>>;

struct MappedCall {
  ReadCall call;
  uint64_t size = 0;
  std::vector<BufferPart> parts;  // Those inside shared mappings of this mount.
};

bool has_found_no_mapping(const MappingScan& scan) {
  return scan && scan->task.is_finished() && scan->result->empty();
}

std::vector<BufferPart> clip_parts(const std::vector<BufferPart>& parts, uint64_t first_offset,
                                   uint64_t end_offset) {
  std::vector<BufferPart> clipped;
  for (const BufferPart& part : parts) {
    const uint64_t first = std::max(part.file_offset, first_offset);
    const uint64_t end = std::min(part.end_offset, end_offset);
    if (first < end) clipped.push_back({part.address + first - part.file_offset, first, end});
  }
  return clipped;
}

// Returns no parts if `read` is outside `call`, or that has returned.
Result<MappedCall> find_mapped_parts(const ReadOrigin& origin, const MappedReads::Read& read,
                                     const ReadCall& call, const MappingScan& scan) {
  if (read.offset < call.file_offset) return {};
  const std::vector<BufferPart> buffers = read_buffer_parts(origin.thread_id, call);
  if (buffers.empty() || read.offset + read.requested_size > buffers.back().end_offset) return {};
  Result<Mappings> mappings =
      scan ? scan->wait_for_result(kAddressSpaceTimeout) : make_error(EAGAIN);
  if (!mappings ||
      !std::ranges::all_of(*mappings, std::bind_front(is_mapping_unchanged, origin.thread_id))) {
    mappings = read_shared_mappings(origin.thread_id, origin.device_number);
  }
  std::vector<BufferPart> parts;
  for (const BufferPart& buffer : buffers) {
    const uint64_t end_address = buffer.address + buffer.end_offset - buffer.file_offset;
    for (const ProcessMapping& mapping : *mappings) {
      const uint64_t first = std::max(buffer.address, mapping.start);
      const uint64_t end = std::min(end_address, mapping.end);
      const uint64_t offset = buffer.file_offset + first - buffer.address;
      if (first < end) parts.push_back({first, offset, offset + end - first});
    }
  }
  if (!parts.empty() && !TRY(is_call_in_progress(origin.thread_id, call))) return {};
  return MappedCall{call, buffers.back().end_offset - call.file_offset, std::move(parts)};
}

// The data of one READ, and the parts of the call's buffer that it covers.
struct BufferUpdate {
  std::span<const std::byte> get_bytes(const BufferPart& part,
                                       std::span<const std::byte> copy) const {
    return copy.subspan(part.file_offset - offset, part.end_offset - part.file_offset);
  }

  bool has_data(const BufferPart& part) const {
    std::vector<std::byte> loaded(part.end_offset - part.file_offset);
    return read_thread_memory(origin.thread_id, part.address, loaded) &&
           std::memcmp(loaded.data(), get_bytes(part, data).data(), loaded.size()) == 0;
  }

  // This write also pins a page before it copies, so it is repeated until a read shows it. The
  // bytes are then in a page that was marked dirty after the copy, or in the pool.
  bool store_part(BufferPart part) const {
    for (int attempt_count = 0; part.file_offset < part.end_offset;) {
      const uint64_t size =
          std::min(part.end_offset - part.file_offset, kPageSize - part.address % kPageSize);
      const BufferPart page{part.address, part.file_offset, part.file_offset + size};
      if (++attempt_count > kMaxStoreAttemptCount ||
          !write_thread_memory(origin.thread_id, page.address,
                               get_bytes(page, source->get_bytes()))) {
        return false;
      }
      if (!has_data(page)) continue;
      part = {part.address + size, page.end_offset, part.end_offset};
      attempt_count = 0;
    }
    return true;
  }

  // Returns 0 or an errno.
  int apply_update() const {
    if (is_too_short ||
        !std::ranges::all_of(stored_parts, std::bind_front(&BufferUpdate::has_data, this))) {
      return is_call_in_progress(origin.thread_id, call).value_or(true) ? EAGAIN : 0;
    }
    return std::ranges::all_of(new_parts, std::bind_front(&BufferUpdate::store_part, this))
               ? 0
               : EFAULT;
  }

  ReadOrigin origin;
  ReadCall call;
  uint64_t offset = 0;
  std::vector<BufferPart> stored_parts;
  std::vector<BufferPart> new_parts;
  bool is_too_short = false;  // It ends the file before bytes that an earlier READ has stored.
  std::vector<std::byte> data{};
  std::shared_ptr<MappedMemory> source{};  // A copy of `data` that only the kernel reads.
};

Result<void> run_update(BufferUpdate update, std::span<const std::byte> data,
                        const std::stop_token& stop_token) {
  if (update.stored_parts.empty() && update.new_parts.empty() && !update.is_too_short) return {};
  const auto source =
      std::make_shared<MappedMemory>(TRY(MappedMemory::allocate_pages(kMaxPayloadSize)));
  std::ranges::copy(data, source->get_bytes().begin());
  update.data.assign(data.begin(), data.end());
  update.source = source;
  const Result<int> code = run_inspection(
      kAddressSpaceTimeout, [update = std::move(update)] { return update.apply_update(); },
      stop_token);
  // No store may follow the reply. One that is blocked now fails as soon as it continues.
  if (!code) mprotect(source->get_bytes().data(), kMaxPayloadSize, PROT_NONE);
  if (TRY(code) != 0) return make_error(*code);
  return {};
}

}  // namespace

class MappedReads::ThreadState {
 public:
  // Does not wait. mmap() drops the file's pages, so a new mapping has pinned pages only after a
  // further fault. Returns nothing while an outdated scan is blocked.
  MappingScan start_scan(const ReadOrigin& origin, uint64_t fault_count) {
    const std::scoped_lock lock(scan_mutex_);
    if (scan_fault_count_ == fault_count) return scan_;
    if (is_scanning()) return std::nullopt;
    const auto scan = Inspection<Mappings>::start(
        [origin] { return read_shared_mappings(origin.thread_id, origin.device_number); });
    if (!scan) return std::nullopt;
    scan_fault_count_ = fault_count;
    return scan_ = *scan;
  }

  // Returns false if the state is still needed. No request may be using it.
  bool expire_state(uint32_t thread_id) {
    const std::scoped_lock lock(scan_mutex_);
    scan_fault_count_.reset();
    return !is_scanning() && (!has_mapped_call_ || !does_thread_exist(thread_id));
  }

  void record_call(const ReadCall& call) { latest_sequence_number_ = call.sequence_number; }

  // For a READ that fails before its buffer is known.
  void end_latest_call() {
    const std::scoped_lock lock(store_mutex_);
    select_call(latest_sequence_number_);
    progress_.may_have_ended = true;
  }

  Reply complete_read(const ReadOrigin& origin, const Read& read, Reply size,
                      const MappedCall& mapped, const FileReader& read_file,
                      const Request& request) {
    const std::span<std::byte> buffer = request.reply_buffer.first(read.requested_size);
    const std::scoped_lock lock(store_mutex_);
    if (!select_call(mapped.call.sequence_number)) return size;
    if (size) size = apply_snapshot(mapped, read_file, read.offset, buffer, *size);
    const Result<void> update = update_buffer(origin, read, mapped, buffer.first(size.value_or(0)),
                                              request.session_stop_source->get_token());
    if (size) TRY(update);
    return size;
  }

 private:
  struct CallProgress {
    uint64_t sequence_number = 0;
    uint64_t stored_end_offset = 0;
    bool may_have_ended = false;
    std::optional<std::vector<std::byte>> snapshot{};
  };

  // Invariant 3. `buffer` has the `size` bytes of an earlier read at `offset`.
  Result<size_t> apply_snapshot(const MappedCall& mapped, const FileReader& read_file,
                                uint64_t offset, std::span<std::byte> buffer, size_t size) {
    const size_t max_size = std::min<size_t>(mapped.size, kMaxPayloadSize);
    const size_t start = offset - mapped.call.file_offset;
    if (!progress_.snapshot) {
      std::vector<std::byte> data(max_size);
      data.resize(TRY(read_file(mapped.call.file_offset, data)));
      progress_.snapshot = std::move(data);
    }
    const std::span<const std::byte> snapshot = *progress_.snapshot;
    // A shorter snapshot has the end of the file, and so covers every READ.
    if (snapshot.size() == max_size && start + buffer.size() > max_size) return size;
    const auto remainder = snapshot.subspan(std::min(start, snapshot.size()));
    size = std::min(remainder.size(), buffer.size());
    std::ranges::copy(remainder.first(size), buffer.begin());
    return size;
  }

  Result<void> update_buffer(const ReadOrigin& origin, const Read& read, const MappedCall& mapped,
                             std::span<const std::byte> data, const std::stop_token& stop_token) {
    const uint64_t stored_end = progress_.stored_end_offset;
    // The call sends its READs one at a time, in the order of their offsets.
    if (!clip_parts(mapped.parts, stored_end, read.offset).empty()) return {};
    const uint64_t data_end = read.offset + data.size();
    const uint64_t new_offset =
        progress_.may_have_ended ? data_end : std::min(stored_end, data_end);
    const bool is_short = data.size() < read.requested_size;
    Result<void> result = run_update(
        {.origin = origin,
         .call = mapped.call,
         .offset = read.offset,
         .stored_parts = clip_parts(mapped.parts, read.offset, new_offset),
         .new_parts = clip_parts(mapped.parts, new_offset, data_end),
         .is_too_short = is_short && !clip_parts(mapped.parts, data_end, stored_end).empty()},
        data, stop_token);
    if (!progress_.may_have_ended) progress_.stored_end_offset = std::max(stored_end, data_end);
    progress_.may_have_ended |= is_short || !result;
    return result;
  }

  static bool does_thread_exist(uint32_t thread_id) {
    return kill(static_cast<pid_t>(thread_id), 0) == 0 || errno != ESRCH;
  }

  bool is_scanning() const { return scan_ && !scan_->task.is_finished(); }

  // Returns false if a later call has begun.
  bool select_call(uint64_t sequence_number) {
    has_mapped_call_ = true;
    if (sequence_number > progress_.sequence_number) progress_ = {sequence_number};
    return sequence_number == progress_.sequence_number;
  }

  std::mutex scan_mutex_;
  std::optional<uint64_t> scan_fault_count_;
  MappingScan scan_;
  std::atomic<uint64_t> latest_sequence_number_ = 0;
  std::atomic<bool> has_mapped_call_ = false;
  std::mutex store_mutex_;  // Invariant 2. No request of another thread takes it.
  CallProgress progress_;
};

Reply MappedReads::complete_read(const Read& read, Reply size, const FileReader& read_file,
                                 uint64_t fault_count, const Request& request) {
  if (read.thread_id == 0) return size;
  std::unique_lock lock(mutex_);
  std::shared_ptr<ThreadState>& element = threads_[read.thread_id];
  if (!element) element = std::make_shared<ThreadState>();
  const std::shared_ptr<ThreadState> thread = element;
  lock.unlock();
  const ReadOrigin origin{read.thread_id, device_number_, read.serial_number};
  // munmap() holds mmap_lock until a WRITE that is queued behind the asynchronous READs. So a READ
  // waits for the scan only if its thread is in a call that covers it.
  const MappingScan scan = thread->start_scan(origin, fault_count);
  if (has_found_no_mapping(scan)) return size;
  const auto find_mapped_call = [=]() -> Result<MappedCall> {
    const auto call = TRY(find_read_call(origin, [&] { return !has_found_no_mapping(scan); }));
    if (!call) return {};
    thread->record_call(*call);
    return find_mapped_parts(origin, read, *call, scan);
  };
  request.prepare_wait();
  const std::stop_token stop_token = request.session_stop_source->get_token();
  const Result<MappedCall> mapped =
      run_inspection(kAddressSpaceTimeout, find_mapped_call, stop_token)
          .and_then([](Result<MappedCall> call) { return call; });
  if (!mapped) thread->end_latest_call();
  if (TRY(mapped).parts.empty()) return size;
  size = thread->complete_read(origin, read, std::move(size), *mapped, read_file, request);
  on_store_();
  return size;
}

void MappedReads::advance_tick() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(threads_, [](const auto& element) {
    return element.second.use_count() == 1 && element.second->expire_state(element.first);
  });
}

}  // namespace poolfs::fuse
