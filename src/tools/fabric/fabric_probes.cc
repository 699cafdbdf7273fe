#include "tools/fabric/fabric_probes.h"

#include <algorithm>

namespace poolfs {
namespace {

using Payload = std::array<uint64_t, 128>;

constexpr uint64_t kLineSize = 64;
constexpr PoolOffset kCounterOffset = kProbeAreaStart;
constexpr PoolOffset kVersionsOffset = kCounterOffset + kLineSize;
constexpr PoolOffset kPayloadsOffset = kVersionsOffset + kMaxFabricHosts * kLineSize;
constexpr PoolOffset kRoundsOffset = kPayloadsOffset + kMaxFabricHosts * 2 * sizeof(Payload);
static_assert(kRoundsOffset + kMaxFabricHosts * kMaxFabricHosts * sizeof(Word) <= kProbeAreaEnd);

PoolOffset get_version_offset(uint32_t host_index) {
  return kVersionsOffset + host_index * kLineSize;
}

// Versions alternate between two buffers, so the current one is never being written.
PoolOffset get_payload_offset(uint32_t host_index, uint64_t version) {
  return kPayloadsOffset + (2 * host_index + version % 2) * sizeof(Payload);
}

PoolOffset get_round_offset(uint32_t writer_index, uint32_t reader_index) {
  return kRoundsOffset + (writer_index * kMaxFabricHosts + reader_index) * sizeof(Word);
}

// The tag follows from the value, so halves of two different words do not match.
Word make_checked_word(uint64_t value) {
  return {.value = value, .tag = value * 0x9E3779B97F4A7C15};
}

Payload make_payload(uint64_t version) {
  Payload payload{};
  payload.fill(make_checked_word(version).tag);
  return payload;
}

}  // namespace

Result<void> execute_single(PoolConnection& connection, PoolOperation operation) {
  TRY(connection.execute({&operation, 1}, {}));
  return {};
}

Result<Word> load_single_word(PoolConnection& connection, PoolOffset offset) {
  Word word;
  TRY(execute_single(connection, PoolOperation::make_load(offset, {&word, 1})));
  return word;
}

Result<bool> swap_single_word(PoolConnection& connection, PoolOffset offset, Word expected,
                              Word desired) {
  auto cas = PoolOperation::make_cas(offset, expected, desired, true);
  return TRY(connection.execute({&cas, 1}, {})) == 1;
}

FabricProbes::FabricProbes(PoolConnection& connection, uint32_t host_index, uint32_t host_count)
    : connection_(connection), host_index_(host_index) {
  for (uint32_t index = 0; index < host_count; ++index) {
    if (index != host_index) peers_.push_back({.index = index});
  }
}

Result<void> FabricProbes::run_round() {
  ++round_;
  TRY(publish_payload());
  for (Peer& peer : peers_) {
    TRY(increment_counter());
    TRY(verify_payload(peer));
    TRY(verify_store_ordering(peer));
  }
  return {};
}

Result<void> FabricProbes::check_totals(uint64_t total_increment_count) {
  const uint64_t counter = TRY(load_single_word(connection_, kCounterOffset)).value;
  if (counter != total_increment_count) {
    add_violation("CAS is not atomic", fmt::format("{} increments succeeded, but the counter is {}",
                                                   total_increment_count, counter));
  }
  for (Peer& peer : peers_) {
    TRY(verify_payload(peer));
    if (peer.verified_version == 0) {
      add_violation("writes are not visible", fmt::format("none of host {} arrived", peer.index));
    }
  }
  return {};
}

Result<void> FabricProbes::increment_counter() {
  const Word word = TRY(load_single_word(connection_, kCounterOffset));
  if (word != make_checked_word(word.value)) {
    add_violation("16-byte loads tear", fmt::format("loaded {:#x}:{:#x}", word.value, word.tag));
  }
  if (TRY(swap_single_word(connection_, kCounterOffset, word, make_checked_word(word.value + 1)))) {
    ++report_.increment_count;
  }
  return {};
}

// The pattern of a commit: plain stores, then the CAS that makes them reachable.
Result<void> FabricProbes::publish_payload() {
  const Payload payload = make_payload(round_);
  std::array batch{
      PoolOperation::make_write(get_payload_offset(host_index_, round_),
                                std::as_bytes(std::span(payload))),
      PoolOperation::make_cas(get_version_offset(host_index_), make_checked_word(round_ - 1),
                              make_checked_word(round_), true)};
  if (TRY(connection_.execute(batch, {})) != batch.size()) {
    add_violation("a word reverted", fmt::format("this host's version is {} instead of {}",
                                                 batch[1].observed.value, round_ - 1));
  }
  return {};
}

// The pattern of R3: load a word, copy what it refers to, and validate the word.
Result<void> FabricProbes::verify_payload(Peer& peer) {
  const Word version = TRY(load_single_word(connection_, get_version_offset(peer.index)));
  if (version.value == peer.verified_version) return {};
  Payload payload{};
  std::array batch{PoolOperation::make_read(get_payload_offset(peer.index, version.value),
                                            std::as_writable_bytes(std::span(payload))),
                   PoolOperation::make_compare(get_version_offset(peer.index), version)};
  if (TRY(connection_.execute(batch, {})) != batch.size()) return {};
  if (payload != make_payload(version.value) || version.value < peer.verified_version) {
    add_violation("reads are stale",
                  fmt::format("version {} of host {} was visible without its payload",
                              version.value, peer.index));
  }
  peer.verified_version = version.value;
  ++report_.payload_count;
  return {};
}

// The pattern of R9: if two hosts each store, fence and load the other's word, at least one sees
// the other's store. The word holds the round, and what its writer loaded in the round before.
Result<void> FabricProbes::verify_store_ordering(Peer& peer) {
  Word peer_word;
  const Word own_word{.value = round_, .tag = peer.observed_rounds[(round_ - 1) % kHistorySize]};
  std::array batch{
      PoolOperation::make_store(get_round_offset(host_index_, peer.index), own_word),
      PoolOperation::make_fence(),
      PoolOperation::make_load(get_round_offset(peer.index, host_index_), {&peer_word, 1})};
  TRY(connection_.execute(batch, {}));
  peer.observed_rounds[round_ % kHistorySize] = peer_word.value;

  const uint64_t peer_round = peer_word.value - 1;
  const uint64_t missed_round = peer_word.tag + 1;  // The first that the peer did not see then.
  if (peer_word.value < 2 || missed_round > round_ || round_ - missed_round >= kHistorySize)
    return {};
  ++report_.ordering_check_count;
  if (peer.observed_rounds[missed_round % kHistorySize] < peer_round) {
    add_violation("fences do not order stores before loads",
                  fmt::format("round {} here and round {} of host {} missed each other",
                              missed_round, peer_round, peer.index));
  }
  return {};
}

void FabricProbes::add_violation(std::string_view kind, const std::string& detail) {
  const auto has_kind = [kind](const std::string& violation) {
    return violation.starts_with(kind);
  };
  if (std::ranges::none_of(report_.violations, has_kind)) {
    report_.violations.push_back(fmt::format("{}: {}", kind, detail));
  }
}

}  // namespace poolfs
