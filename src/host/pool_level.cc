#include "host/pool_level.h"

#include "host/host_table.h"
#include "txn/damaged_intents.h"

namespace poolfs {
namespace {

// An incarnation is {random: 56, 1: 1, 0: 3} at level 0, and otherwise {random: 48, level: 8, 0:
// 4}. The versions up to 1.2 set one of the lowest three bits.
constexpr uint64_t kLegacyBits = 7;
constexpr uint64_t kLevelZeroBit = 8;
constexpr unsigned kFirstLevelBit = 4;
constexpr unsigned kLevelBitCount = 8;

Result<Word> load_level_word(ReconnectingConnection& connection) {
  return load_word_or_damage(connection, LevelWord::get_address(connection.get_layout()));
}

Result<bool> swap_level_word(ReconnectingConnection& connection, const Word& expected,
                             const LevelWord& levels) {
  return swap_word(connection, LevelWord::get_address(connection.get_layout()), expected,
                   levels.encode());
}

Result<void> check_host_levels(ReconnectingConnection& connection, uint32_t level) {
  const auto hosts = TRY(load_host_table(connection));
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const HostRecord record = hosts[index].get_record();
    if (record.state == HostState::kFree || record.state == HostState::kDead) continue;
    const uint32_t host_level = get_incarnation_level(record.incarnation);
    if (host_level >= level) continue;
    return make_error(EBUSY,
                      "{}: host {} supports only levels up to {}, and not level {}; upgrade it, or "
                      "if it is gone, run `poolfs fence`; `poolfs status` lists all hosts",
                      connection.get_pool_context().pool->get_location(), index, host_level, level);
  }
  return {};
}

}  // namespace

uint64_t make_incarnation(uint64_t random_bits, uint32_t highest_level) {
  const uint64_t bits = extract_bits(random_bits, 0, HostRecord::kIncarnationBits);
  if (highest_level == 0) return (bits & ~kLegacyBits) | kLevelZeroBit;
  return (bits & ~make_mask(kFirstLevelBit + kLevelBitCount)) | highest_level << kFirstLevelBit;
}

uint32_t get_incarnation_level(uint64_t incarnation) {
  if ((incarnation & (kLegacyBits | kLevelZeroBit)) != 0) return 0;
  return static_cast<uint32_t>(extract_bits(incarnation, kFirstLevelBit, kLevelBitCount));
}

bool is_legacy_incarnation(uint64_t incarnation) { return (incarnation & kLegacyBits) != 0; }

Result<uint32_t> load_active_level(ReconnectingConnection& connection) {
  return LevelWord::decode(TRY(load_level_word(connection)).value).active_level;
}

Result<void> confirm_level(ReconnectingConnection& connection, uint32_t highest_level) {
  while (true) {
    const Word word = TRY(load_level_word(connection));
    const LevelWord levels = LevelWord::decode(word.value);
    TRY(levels.check_support(connection.get_pool_context().pool->get_location(), highest_level));
    if (levels.proposed_level <= highest_level) return {};
    if (TRY(swap_level_word(connection, word, {.active_level = levels.active_level}))) return {};
  }
}

Result<void> raise_active_level(ReconnectingConnection& connection, uint32_t level) {
  const auto new_level = static_cast<uint16_t>(level);
  while (true) {
    const Word word = TRY(load_level_word(connection));
    const LevelWord levels = LevelWord::decode(word.value);
    if (levels.active_level >= level) return {};
    TRY(check_host_levels(connection, level));
    // Only a check that follows the proposal permits the activation.
    TRY(swap_level_word(connection, word,
                        levels.proposed_level == level
                            ? LevelWord{.active_level = new_level}
                            : LevelWord{levels.active_level, new_level}));
  }
}

}  // namespace poolfs
