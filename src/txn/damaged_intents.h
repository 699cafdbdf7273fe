// Loads for the words of other hosts and workers, whose damage must not fail the caller. They help
// transactions like the loads of txn/protocol.h. But if a word is not clean and no transaction owns
// it, they return that word instead of EIO. So a returned word that is not clean is damaged.
#pragma once

#include "session/reconnecting_connection.h"

namespace poolfs {

Result<Word> load_word_or_damage(ReconnectingConnection& connection, PoolOffset address);
// `loads` has only operations of kind kLoad.
Result<void> load_batch_or_damage(ReconnectingConnection& connection,
                                  std::span<PoolOperation> loads);

}  // namespace poolfs
