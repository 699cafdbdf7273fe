// Loads for the words of other hosts and workers, whose damage must not fail the caller. They
// resolve marks like the loads of txn/protocol.h, but return a mark that no transaction owns in
// place of EIO. Every word that they return is therefore clean or damaged.
#pragma once

#include "txn/channel.h"

namespace poolfs {

Result<Word> load_word_or_damage(Channel& channel, PoolOffset address);
// `loads` has only operations of kind kLoad.
Result<void> load_batch_or_damage(Channel& channel, std::span<PoolOperation> loads);

}  // namespace poolfs
