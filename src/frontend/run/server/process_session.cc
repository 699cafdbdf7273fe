#include "frontend/run/server/process_session.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <cstring>

#include "frontend/mount_api/node_id.h"

namespace poolfs::run {
namespace {

// A failed attempt of a read may have copied blocks of another user's file (R3), so no read goes
// directly into shared memory.
struct PrivateBuffers {
  std::array<std::byte, kMaxDataSize> output;
  std::array<char, kMaxPathSize> path;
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

void ProcessSession::serve_request(Slot& slot) {
  RpcCall call{slot.request};
  // Keeps the compiler from loading a field from the slot again after it was checked.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const Operation operation = call.request.operation;
  const Result<int64_t> outcome = decode_call(slot, call).and_then([&] {
    return has_path(operation) ? run_path_call(call) : run_handle_call(call);
  });
  const int64_t result = encode_result(outcome);
  if (result == -EIO && !outcome.error().is_outage) {
    spdlog::error("emulated call {} failed: {}", static_cast<uint32_t>(operation),
                  describe_error(outcome.error()));
  }
  if (result > 0 && has_output(operation))
    std::copy_n(call.output.data(), result, slot.data.data());
  if (static_cast<size_t>(operation) < kOperationCount) {
    ++(result == kFallback ? fallback_counts_ : served_counts_)[static_cast<size_t>(operation)];
  }
  slot.reply = call.reply;
  slot.result = result;
}

Result<void> ProcessSession::decode_call(Slot& slot, RpcCall& call) {
  const RpcRequest& request = call.request;
  if (!is_granted_ || static_cast<size_t>(request.operation) >= kOperationCount ||
      request.size > kMaxDataSize || request.path_size > kMaxPathSize ||
      !buffer_charge_.raise_to(std::bit_ceil(request.size) + 2 * kBlockSize)) {
    return request_fallback();
  }
  PrivateBuffers& buffers = get_private_buffers();
  std::memcpy(buffers.path.data(), slot.data.data(), request.path_size);
  call.path = {buffers.path.data(), request.path_size};
  call.output = std::span(buffers.output).first(request.size);
  return {};
}

Result<int64_t> ProcessSession::run_path_call(RpcCall& call) {
  const RpcRequest& request = call.request;
  if ((request.directory_id & fuse::kAliasBit) != 0) return request_fallback();
  const InodeNumber directory = fuse::get_primary_inode(request.directory_id);
  TRY(directories_.check_directory(get_caller(), directory));
  if (request.operation != Operation::kOpen) return executor_.run_path_call(call, directory);

  auto file = std::make_shared<SessionFile>(quotas_.handles);
  if (!file->charge.raise_to(1)) return request_fallback();
  InodeNumber parent{};
  file->file = TRY(executor_.open_file(call, directory, parent));
  file->inode = file->file->get_initial_attributes().inode;
  file->ancestors = {parent, directory, kRootInode};
  call.reply.stat_inode_number = file->file->get_initial_attributes().serial_number;
  const std::scoped_lock lock(mutex_);
  call.reply.handle_id = ++last_handle_id_;
  files_.emplace(last_handle_id_, std::move(file));
  return 0;
}

Result<int64_t> ProcessSession::run_handle_call(RpcCall& call) {
  const Operation operation = call.request.operation;
  std::shared_ptr<SessionFile> file;
  {
    const std::scoped_lock lock(mutex_);
    const auto position = files_.find(call.request.handle_id);
    if (position == files_.end()) return request_fallback();
    file = position->second;
    if (operation == Operation::kClose) files_.erase(position);
  }
  if (operation == Operation::kPrepareReopen) return file->reopen_secret = generate_secret();
  const bool was_busy = file->is_busy.exchange(true);
  if (operation == Operation::kClose) {
    if (!was_busy) file->file->defer_release();
    return 0;
  }
  if (was_busy) return request_fallback();
  Result<int64_t> result = executor_.run_file_call(call, *file->file);
  file->is_busy.store(false, std::memory_order_release);
  return result;
}

std::shared_ptr<SessionFile> ProcessSession::find_reopened_file(uint64_t secret) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [handle_id, file] : files_) {
    if (secret != 0 && file->reopen_secret == secret) return file;
  }
  return nullptr;
}

void ProcessSession::add_call_counts(CallCounts& total) const {
  for (uint32_t index = 0; index < kOperationCount; ++index) {
    total.get_count(CallRoute::kChannel, Operation{index}) += served_counts_[index];
    total.get_count(CallRoute::kFallback, Operation{index}) += fallback_counts_[index];
  }
}

}  // namespace poolfs::run
