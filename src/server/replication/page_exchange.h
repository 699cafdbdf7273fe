// One end of the page repair over one log (rule 20 of docs/internals/replication.md). It requests
// each marked page once, in the order of the marks. The other end replies in the order of the
// requests.
#pragma once

#include <deque>

#include "server/replication/messages.h"

namespace poolfs {

struct ReceivedPage {
  PageRecord header;
  std::span<const std::byte> bytes;  // The whole page, or nothing.
};

// These fail with EPROTO unless the frame names a page of `checksum`.
Result<uint64_t> decode_page_request(const Frame& frame, const ContentChecksum& checksum);
Result<ReceivedPage> decode_page(const Frame& frame, const ContentChecksum& checksum);

class PageRequests {
 public:
  struct Request {
    uint64_t mark_id = 0;
    uint64_t page_index = 0;
    bool is_peer_current = false;  // When the request reaches it, the peer has every change.
  };

  explicit PageRequests(const ContentChecksum& checksum) : checksum_(checksum) {}

  // Returns the page to request now, if there is one.
  std::optional<uint64_t> begin_request(bool is_peer_current);
  // Fails with EPROTO unless the oldest request was for `page_index`.
  Result<Request> finish_request(uint64_t page_index);
  // The peer has answered for each lasting mark with a lower ID, and so lacks that page.
  uint64_t get_first_unanswered_mark_id() const {
    return requests_.empty() ? next_mark_id_ : requests_.front().mark_id;
  }

 private:
  const ContentChecksum& checksum_;
  uint64_t next_mark_id_ = 0;
  std::deque<Request> requests_;
};

}  // namespace poolfs
