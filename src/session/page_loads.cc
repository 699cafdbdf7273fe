#include "session/page_loads.h"

#include "pool/integrity/content_checksum.h"

namespace poolfs {

// The pages are aligned in the member's file, and not in the pool, so the last word is loaded too.
std::vector<PoolOperation> make_page_loads(std::span<const PoolOperation> batch, Word& output) {
  std::vector<PoolOperation> loads;
  const auto add_load = [&](uint64_t offset) {
    loads.push_back(
        PoolOperation::make_load(PoolOffset{offset - offset % sizeof(Word)}, {&output, 1}));
  };
  for (const PoolOperation& read : batch) {
    if (read.kind != PoolOperation::Kind::kRead || read.length == 0) continue;
    const uint64_t last_offset = to_integer(read.offset) + read.length - 1;
    for (uint64_t offset = to_integer(read.offset); offset < last_offset;
         offset += ContentChecksum::kDefaultPageSize) {
      add_load(offset);
    }
    add_load(last_offset);
  }
  return loads;
}

}  // namespace poolfs
