#include "host/pool_features.h"

namespace poolfs {
namespace {

// An older host reads the feature bits only when it attaches. After a fence, it can therefore
// rejoin for as long as a server speaks its protocol.
Result<void> check_server_version(const Pool& pool) {
  if (!TRY(pool.has_older_server())) return {};
  return make_error(EBUSY,
                    "{}: its memory server runs an older version of poolfs, which cannot share a "
                    "pool with this one; stop it first",
                    pool.get_location());
}

}  // namespace

Result<bool> has_host_features(ReconnectingConnection& connection) {
  Superblock superblock;
  TRY(connection.read_bytes(PoolOffset{0}, get_writable_bytes(superblock)));
  return (superblock.features & kHostFeatures) == kHostFeatures;
}

// The feature bits and the checksum are in different words, and take one CAS each, in that order.
// If this host dies in between, the next one executes the second.
Result<bool> enable_features(ReconnectingConnection& connection, uint64_t features) {
  const auto& hash_seed = connection.get_pool_context().identity->get_hash_seed();
  if (!hash_seed) return false;  // mkfs and upgrade write the superblock themselves.
  Superblock superblock;
  TRY(connection.read_bytes(PoolOffset{0}, get_writable_bytes(superblock)));
  if (superblock.geometry.hash_seed != *hash_seed || !has_valid_checksum(superblock)) return false;
  if ((superblock.features & kHostFeatures) != kHostFeatures)
    TRY(check_server_version(*connection.get_pool_context().pool));
  using Words = std::array<Word, sizeof(Superblock) / kWordSize>;
  const auto old_words = std::bit_cast<Words>(superblock);
  superblock.features |= features;
  superblock.checksum = compute_superblock_checksum(superblock);
  const auto new_words = std::bit_cast<Words>(superblock);
  for (size_t index = 0; index < old_words.size(); ++index) {
    if (old_words[index] == new_words[index]) continue;
    auto swap =
        PoolOperation::make_cas(get_word_address({}, index), old_words[index], new_words[index]);
    const auto result = connection.execute_writes({&swap, 1});
    // After a broken connection the outcome is unknown. The caller repeats this call anyway.
    if (get_retry_reason(result) == RetryReason::kConnectionBroken || TRY(result) == 0) break;
  }
  return old_words != new_words;
}

}  // namespace poolfs
