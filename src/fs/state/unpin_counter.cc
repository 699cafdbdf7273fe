#include "fs/state/unpin_counter.h"

namespace poolfs {

Result<void> UnpinCounter::register_host(Host& host) {
  ReconnectingConnection& connection = host.get_monitor_connection();
  const PoolOffset address = connection.get_layout().get_pin_word();
  Word word = TRY(load_word(connection, address));
  while (!TRY(swap_word(connection, address, word, word.value))) {
    word = TRY(load_word(connection, address));
  }
  if (!is_registered_.exchange(true)) expected_value_ = word.value;
  if (word.value == expected_value_) return {};
  TRY(host.leave());
  const PoolContext& pool_context = host.get_pool_context();
  pool_context.identity->record_loss(pool_context.pool->get_location() +
                                     ": a directory was unpinned while this host was fenced");
  return pool_context.identity->get_error();
}

}  // namespace poolfs
