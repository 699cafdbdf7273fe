#include "frontend/fuse/uring/ring_entry.h"

namespace poolfs::fuse {

Request RingEntry::get_request() const {
  Request request{.separate_arguments = headers_.arguments.data(),
                  .payload = payload_.get_bytes().first(headers_.payload_size),
                  .reply_buffer = payload_.get_bytes()};
  std::memcpy(&request.header, headers_.message_header.data(), sizeof(request.header));
  return request;
}

void RingEntry::set_reply(const fuse_in_header& request_header, const Reply& reply) {
  const size_t used_size = request_header.opcode == FUSE_COPY_FILE_RANGE
                               ? kMaxPayloadSize
                               : std::max<size_t>(headers_.payload_size, reply.value_or(0));
  if (used_size > usage_.resident_size) usage_.resident_size = used_size;
  usage_.idle_tick_count.store(0, std::memory_order_relaxed);
  const fuse_out_header header = make_reply_header(request_header.unique, reply);
  std::memcpy(headers_.message_header.data(), &header, sizeof(header));
  headers_.payload_size = reply.value_or(0);
  operation_ = RingOperation::kCommitAndFetch;
}

void RingEntry::release_excess_pages() {
  const size_t excess_size = usage_.excess_size.exchange(0);
  if (excess_size == 0) return;
  usage_.resident_size -= std::min<size_t>(excess_size, usage_.resident_size);
  payload_.release_pages(usage_.resident_size);
}

}  // namespace poolfs::fuse
