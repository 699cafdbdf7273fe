#include "fs/directory/creation_claim.h"

#include <xxhash.h>

namespace poolfs {
namespace {

// A claim word is 0, or has a hash of the claimed name. A claim replaces one of another name.
constexpr uint32_t kFirstClaimWord = 32;
constexpr uint32_t kClaimWordCount = 16;
constexpr int kMaxWaitCount = 16;
// All waiters poll one server, which the claimant needs too. Each delay varies by up to a half.
constexpr std::array<int64_t, 6> kPollDelaysInMilliseconds = {16, 32, 48, 48, 64, 64};

// Returns the word that `address` had before the CAS.
Result<Word> swap_claim_word(ReconnectingConnection& connection, PoolOffset address,
                             const Word& expected, const Word& desired) {
  auto swap = PoolOperation::make_cas(address, expected, desired);
  TRY(connection.execute({&swap, 1}));
  return swap.observed;
}

// Returns the word at `address` once it differs from `word`, or after the timeout.
Result<Word> wait_for_change(ReconnectingConnection& connection, PoolOffset address,
                             const Word& word) {
  Word current = word;
  for (const int64_t milliseconds : kPollDelaysInMilliseconds) {
    if (connection.is_stop_requested()) return make_error(EINTR);
    const std::chrono::nanoseconds delay = std::chrono::milliseconds(milliseconds);
    connection.get_pool_context().environment.sleep_for(
        delay / 2 + std::chrono::nanoseconds(connection.generate_random() % delay.count()));
    auto load = PoolOperation::make_load(address, {&current, 1});
    TRY(connection.execute_reads({&load, 1}));
    if (current != word) break;
  }
  return current;
}

}  // namespace

Result<void> CreationClaim::acquire_name(Context& context, const Name& name) {
  if (word_) return {};
  ReconnectingConnection& connection = context.worker.connection;
  const uint64_t hash =
      std::max<uint64_t>(XXH3_64bits_withSeed(name.entry_name.data(), name.entry_name.size(),
                                              to_integer(name.directory)),
                         1);
  address_ =
      context.layout.get_global_word(kFirstClaimWord + hash % kClaimWordCount, name.partition);
  const Word desired = make_single_word(context.volume.get_environment(), hash);
  for (Word expected; !word_ && wait_count_ < kMaxWaitCount; ++wait_count_) {
    const Word observed = TRY(swap_claim_word(connection, address_, expected, desired));
    if (observed == expected) {
      word_ = desired;
    } else if (observed.value != hash) {
      expected = observed;
      continue;
    } else {
      // After a timeout, the next CAS takes the claim over. After a takeover by another waiter, it
      // must fail.
      const Word current = TRY(wait_for_change(connection, address_, observed));
      expected = current == observed || current.value != hash ? current : Word{};
    }
    context.txn.require_validation();
    TRY(context.txn.validate());
  }
  return {};
}

void CreationClaim::release_name(Volume& volume, const std::stop_token& stop_token) {
  if (!word_) return;
  std::ignore = volume.run_with_connection(
      stop_token, [this, word = *std::exchange(word_, {})](ReconnectingConnection& connection) {
        return swap_claim_word(connection, address_, word,
                               make_single_word(connection.get_pool_context().environment, 0));
      });
}

}  // namespace poolfs
