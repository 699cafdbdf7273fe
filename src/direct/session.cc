#include "direct/session.h"

#include <fcntl.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <cstring>

namespace poolfs::direct {
namespace {

// A failed attempt of a read may have copied blocks of another user's file (R3), so no read goes
// directly into shared memory.
struct PrivateBuffers {
  std::array<std::byte, kMaxDataSize> output;
  std::array<char, 2 * kMaxPathSize> paths;
};

PrivateBuffers& get_private_buffers() {
  thread_local const auto buffers = std::make_unique_for_overwrite<PrivateBuffers>();
  return *buffers;
}

bool has_output(Operation operation) {
  return operation == Operation::kGetStatus || operation == Operation::kReadLink ||
         operation == Operation::kRead || operation == Operation::kGetFileStatus;
}

}  // namespace

uint64_t generate_secret() {
  uint64_t secret = 0;
  randombytes_buf(&secret, sizeof(secret));
  return secret >> 1;
}

void Session::serve_request(SharedMemory& memory, size_t index) {
  Slot& slot = memory.slots[index];
  Call call{slot.request};
  // Keeps the compiler from loading a field from the slot again after it was checked.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const Operation operation = call.request.operation;
  const Result<int64_t> outcome = decode_call(slot, index, call).and_then([&] {
    return has_path(operation) ? run_path_call(call) : run_handle_call(call);
  });
  const int64_t result = encode_result(outcome);
  if (result == -EIO && !outcome.error().is_outage) {
    spdlog::error("direct call {} failed: {}", static_cast<uint32_t>(operation),
                  describe_error(outcome.error()));
  }
  if (result > 0 && has_output(operation))
    std::copy_n(call.output.data(), result, slot.data.data());
  if (static_cast<size_t>(operation) < kOperationCount) {
    ++(result == kDeclined ? declined_counts_ : served_counts_)[static_cast<size_t>(operation)];
  }
  if (outcome) add_content(slot, index, call.reply);
  slot.reply = call.reply;
  slot.result = result;
}

bool Session::charge_buffer(size_t index, size_t data_size) {
  std::optional<QuotaCharge>& charge = buffer_charges_[index];
  if (!charge) charge.emplace(quotas_.buffer_bytes);
  return data_size == 0 || charge->raise_to(std::bit_ceil(data_size) + 2 * kBlockSize);
}

// Saves the round trip of the read that follows most opens.
void Session::add_content(Slot& slot, size_t index, Reply& reply) {
  if (reply.is_immutable == 0 || reply.file_size > kSmallFileSize ||
      !charge_buffer(index, reply.file_size))
    return;
  const Call read{.request = {.operation = Operation::kRead, .handle_id = reply.handle_id},
                  .output = std::span(get_private_buffers().output).first(reply.file_size)};
  reply.has_content = run_handle_call(read) == std::ssize(read.output);
  if (reply.has_content != 0) std::ranges::copy(read.output, slot.data.begin());
}

// The data of a write stays in the slot. A process that changes it only changes what it writes.
Result<void> Session::decode_call(Slot& slot, size_t index, Call& call) {
  const Request& request = call.request;
  const auto [first_size, second_size] = request.path_sizes;
  if (static_cast<size_t>(request.operation) >= kOperationCount || request.size > kMaxDataSize ||
      std::max(first_size, second_size) > kMaxPathSize) {
    return decline_call();
  }
  if (!charge_buffer(index, std::max<size_t>(request.size, first_size + second_size)))
    return decline_call();
  PrivateBuffers& buffers = get_private_buffers();
  std::memcpy(buffers.paths.data(), slot.data.data(), first_size + second_size);
  call.paths = {std::string_view(buffers.paths.data(), first_size),
                std::string_view(buffers.paths.data() + first_size, second_size)};
  call.input = std::span(slot.data).first(request.size);
  call.output = std::span(buffers.output).first(request.size);
  return {};
}

Result<int64_t> Session::run_path_call(Call& call) {
  const Request& request = call.request;
  const StartDirectories directories = TRY(decode_start_directories(request));
  bool is_writable = TRY(grants_.find_grant(get_caller(), directories[0]));
  if (request.operation == Operation::kRename) {
    is_writable &= TRY(grants_.find_grant(get_caller(), directories[1]));
  }
  if (is_modifying(request) && !is_writable) return decline_call();
  if (request.operation < Operation::kOpen) return executor_.run_path_call(call, directories);

  auto file = std::make_shared<SessionFile>(quotas_.handles);
  if (!file->charge.raise_to(1)) return decline_call();
  file->file = TRY(executor_.open_file(call, directories[0]));
  file->inode = file->file->get_initial_attributes().inode;
  file->start_directory = directories[0];
  file->access_mode = request.flags & O_ACCMODE;
  file->is_mount_writable = is_writable;
  const std::scoped_lock lock(mutex_);
  call.reply.handle_id = ++last_handle_id_;
  files_.emplace(last_handle_id_, std::move(file));
  return 0;
}

Result<int64_t> Session::run_handle_call(const Call& call) {
  const Operation operation = call.request.operation;
  std::shared_ptr<SessionFile> file;
  {
    const std::scoped_lock lock(mutex_);
    const auto position = files_.find(call.request.handle_id);
    if (position == files_.end()) return decline_call();
    file = position->second;
    if (operation == Operation::kClose) files_.erase(position);
  }
  if (operation == Operation::kPrepareReopen) return file->reopen_secret = generate_secret();
  if (is_modifying(call.request) && !file->is_mount_writable) return decline_call();
  const bool was_busy = file->is_busy.exchange(true);
  if (operation == Operation::kClose) {
    // A larger file's space may be needed elsewhere before the next heartbeat.
    if (!was_busy &&
        file->file->get_initial_attributes().size + file->written_size <= kMaxDataSize) {
      file->file->defer_release();
    }
    return 0;
  }
  if (was_busy) return decline_call();
  if (operation == Operation::kWrite) file->written_size += call.input.size();
  Result<int64_t> result = executor_.run_file_call(call, *file->file);
  file->is_busy.store(false, std::memory_order_release);
  return result;
}

std::shared_ptr<SessionFile> Session::find_reopened_file(uint64_t secret) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [handle_id, file] : files_) {
    if (secret != 0 && file->reopen_secret == secret) return file;
  }
  return nullptr;
}

void Session::add_call_counts(CallCounts& total) const {
  for (uint32_t index = 0; index < kOperationCount; ++index) {
    total.get_count(CallRoute::kChannel, Operation{index}) += served_counts_[index];
    total.get_count(CallRoute::kDeclined, Operation{index}) += declined_counts_[index];
  }
}

}  // namespace poolfs::direct
