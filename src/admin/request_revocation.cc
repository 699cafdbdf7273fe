#include "admin/request_revocation.h"

#include <thread>

#include "format/clock_words.h"
#include "format/revocation_request.h"
#include "txn/protocol.h"

namespace poolfs {

Result<bool> request_revocation(const std::shared_ptr<Pool>& pool, uint64_t name_hash,
                                std::chrono::seconds timeout) {
  using enum RevocationRequest::State;
  constexpr std::chrono::milliseconds kPollInterval{20};
  // Another command has this long to read its answer. Otherwise it repeats its request.
  constexpr int kMaxAnswerPollCount = 15;
  const auto pool_context = TRY(attach_pool(pool, get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  TRY(pool_context->identity->acquire_dirty_flag());
  const PoolOffset address = RevocationRequest::get_address(pool_context->layout);
  auto deadline = std::chrono::steady_clock::now() + timeout;
  Word last_answer;
  int answer_poll_count = 0;
  for (std::optional<Timestamp> time;; std::this_thread::sleep_for(kPollInterval)) {
    Word word;
    Word clock_word;
    std::array loads = {
        PoolOperation::make_load(address, {&word, 1}),
        PoolOperation::make_load(ClockWord::get_address(pool_context->layout), {&clock_word, 1})};
    TRY(connection.execute_reads(loads));
    const auto found = RevocationRequest::decode(word);
    const bool is_own = found.name_hash == name_hash && found.time == time;
    const bool is_answer = found.state == kRevoked || found.state == kUnknownToken;
    if (is_own && is_answer) return found.state == kRevoked;
    if (is_answer && std::exchange(last_answer, word) != word) {
      deadline = std::chrono::steady_clock::now() + timeout;
      answer_poll_count = 0;
    }
    if (is_answer && ++answer_poll_count <= kMaxAnswerPollCount) continue;
    if (std::chrono::steady_clock::now() >= deadline)
      return make_error(ETIMEDOUT, "no listener has answered within {} s", timeout.count());
    if (found.state == kPending) continue;
    const RevocationRequest request{name_hash, ClockWord::decode(clock_word.value).time, kPending};
    auto swap = PoolOperation::make_cas(address, word, request.encode());
    TRY(connection.execute_reads({&swap, 1}));
    time = request.time;
  }
}

}  // namespace poolfs
