#include "host/heartbeat_table.h"

#include "txn/damaged_intents.h"

namespace poolfs {

Result<void> HeartbeatTable::load_range(ReconnectingConnection& connection, uint32_t first,
                                        uint32_t count) {
  const Layout& layout = connection.get_layout();
  std::vector<PoolOperation> batch;
  for (uint32_t loaded_count = 0; loaded_count < count;) {
    const uint32_t index = (first + loaded_count) % get_size();
    const PartitionIndex partition = layout.get_home_partition(HostIndex{index});
    const uint32_t end = layout.get_first_home_host(PartitionIndex{to_integer(partition) + 1});
    const size_t length = std::min(count - loaded_count, end - index);
    time_words[to_integer(partition)].add_loads(layout, partition, batch);
    batch.push_back(PoolOperation::make_load(layout.get_host_word(HostIndex{index}),
                                             {&hosts[index].record_word, 2 * length}));
    batch.push_back(PoolOperation::make_load(layout.get_heartbeat(HostIndex{index}),
                                             {&heartbeats[index], length}));
    loaded_count += length;
  }
  TRY(connection.execute_reads(batch));
  for (uint32_t position = first; position < first + count; ++position) {
    const uint32_t index = position % get_size();
    Word& word = hosts[index].record_word;
    if (is_clean(word)) continue;
    word = TRY(load_word_or_damage(connection, layout.get_host_word(HostIndex{index})));
    auto load =
        PoolOperation::make_load(layout.get_heartbeat(HostIndex{index}), {&heartbeats[index], 1});
    TRY(connection.execute_reads({&load, 1}));
  }
  return {};
}

}  // namespace poolfs
