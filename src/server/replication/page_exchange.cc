#include "server/replication/page_exchange.h"

namespace poolfs {
namespace {

// Their replies are as large as the default window of a join.
constexpr size_t kMaxPendingRequestCount = 256;

Result<void> check_page_index(uint64_t page_index, const ContentChecksum& checksum) {
  if (page_index < checksum.get_page_count()) return {};
  return make_error(EPROTO, "page {} is outside the file of {} pages", page_index,
                    checksum.get_page_count());
}

}  // namespace

Result<uint64_t> decode_page_request(const Frame& frame, const ContentChecksum& checksum) {
  const auto page_index = TRY(decode_message<uint64_t>(FrameType::kLogPageRequest, frame));
  TRY(check_page_index(page_index, checksum));
  return page_index;
}

Result<ReceivedPage> decode_page(const Frame& frame, const ContentChecksum& checksum) {
  FrameReader reader(frame.body);
  const auto header = TRY(reader.read_value<PageRecord>());
  TRY(check_page_index(header.page_index, checksum));
  const std::span<const std::byte> bytes = reader.read_remainder();
  if (!bytes.empty() && bytes.size() != checksum.get_page(header.page_index).size) {
    return make_error(EPROTO, "page {} cannot have {} bytes", header.page_index, bytes.size());
  }
  return ReceivedPage{header, bytes};
}

std::optional<uint64_t> PageRequests::begin_request(bool is_peer_current) {
  while (next_mark_id_ < checksum_.get_next_mark_id() &&
         requests_.size() < kMaxPendingRequestCount) {
    const uint64_t mark_id = next_mark_id_++;
    if (const std::optional<uint64_t> page_index = checksum_.find_marked_page(mark_id)) {
      requests_.push_back({mark_id, *page_index, is_peer_current});
      return page_index;
    }
  }
  return std::nullopt;
}

Result<PageRequests::Request> PageRequests::finish_request(uint64_t page_index) {
  if (requests_.empty() || requests_.front().page_index != page_index) {
    return make_error(EPROTO, "page {} is not the next requested one", page_index);
  }
  const Request request = requests_.front();
  requests_.pop_front();
  return request;
}

}  // namespace poolfs
