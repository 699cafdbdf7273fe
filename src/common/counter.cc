#include <array>

#include "poolfs/types.h"

namespace poolfs {

const char* get_counter_name(Counter counter) {
  static constexpr std::array<const char*, kCounterCount> kNames = {
      "commits",          "retries",         "helps",           "rollbacks",
      "announcements",    "batches",         "reconnects",      "table_lookups",
      "buckets_read",     "overflow_probes", "ring_wraps",      "listing_restarts",
      "reclaimed_inodes", "expired_hosts",   "recovered_hosts", "added_writers",
      "no_data_space",    "no_record_space", "no_word_space",   "no_table_space"};
  return kNames.at(static_cast<size_t>(counter));
}

}  // namespace poolfs
