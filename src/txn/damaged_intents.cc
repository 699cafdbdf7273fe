#include "txn/damaged_intents.h"

#include "txn/protocol.h"

namespace poolfs {
namespace {

Result<void> resolve_unless_damaged(ReconnectingConnection& connection, PoolOffset address,
                                    Word& word) {
  while (!is_clean(word)) {
    auto result = resolve_word(connection, address, word);
    if (!is_corruption(result)) {
      word = TRY(std::move(result));
      break;
    }
    // The word may have changed since the failed attempt.
    const Word previous_word = word;
    auto load = PoolOperation::make_load(address, {&word, 1});
    TRY(connection.execute_reads({&load, 1}));
    if (word == previous_word) break;
  }
  return {};
}

}  // namespace

Result<Word> load_word_or_damage(ReconnectingConnection& connection, PoolOffset address) {
  Word word;
  auto load = PoolOperation::make_load(address, {&word, 1});
  TRY(load_batch_or_damage(connection, {&load, 1}));
  return word;
}

Result<void> load_batch_or_damage(ReconnectingConnection& connection,
                                  std::span<PoolOperation> loads) {
  TRY(connection.execute_reads(loads));
  for (const PoolOperation& load : loads) {
    const std::span words(static_cast<Word*>(load.output), load.length / kWordSize);
    for (size_t index = 0; index < words.size(); ++index) {
      TRY(resolve_unless_damaged(connection, get_word_address(load.offset, index), words[index]));
    }
  }
  return {};
}

}  // namespace poolfs
