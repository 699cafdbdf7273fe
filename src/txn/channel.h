// A connection to the pool that reconnects, as R11 requires:
// 1. A batch with plain writes is sent once. If its connection breaks, nothing else happens until
//    the server confirms that the batch can no longer run.
// 2. After every reconnect, a host loads its record before it writes.
// 3. Once the pool is not the one that was attached (PoolIdentity), every batch fails with EIO.
#pragma once

#include <random>

#include "common/environment.h"
#include "format/words.h"
#include "pool/pool_memory.h"
#include "txn/hint_cache.h"
#include "txn/pool_identity.h"

namespace poolfs {

// Error codes that never leave the library.
inline constexpr int kConflict = ERESTART;       // Run the transaction again.
inline constexpr int kShortage = ENOBUFS;        // Refill the reservation, and run it again.
inline constexpr int kBroken = ECONNRESET;       // Any prefix of the batch ran.
inline constexpr int kFenced = ENOTRECOVERABLE;  // This incarnation has lost its host record.

// What all channels of one incarnation share.
struct Attachment {
  Attachment(std::shared_ptr<Pool> attached_pool, const Layout& pool_layout,
             Environment& host_environment, bool has_superblock = false);
  // Shares the hints of `origin`, so that a fenced incarnation retains none of its own.
  Attachment(const Attachment& origin, HostIndex host_index, uint64_t host_incarnation);

  // Returns false, and ends this incarnation, if the host record `word` is no longer its own.
  bool confirm_membership(const Word& word);

  const std::shared_ptr<Pool> pool;
  const Layout layout;
  Environment& environment;
  const std::optional<HostIndex> host;  // None for a tool that does not join the pool.
  const uint64_t incarnation = 0;
  const std::shared_ptr<HintCache> hints;  // Null for a mapped pool.
  SlotHints slot_hints;
  const std::shared_ptr<PoolIdentity> identity;
  std::atomic<bool> is_fenced = false;
  // Ends even the waits of writes. Their outcome is then unknown, and the host must not continue.
  std::stop_source abort_source;
};

struct Superblock;
// Calls read_unchecked_superblock() on a connection of its own.
Result<Superblock> fetch_unchecked_superblock(Pool& pool);

// Reads the superblock, and attaches without joining. An unreachable server is waited for.
Result<std::unique_ptr<Attachment>> attach_pool(std::shared_ptr<Pool> pool,
                                                Environment& environment);

// Used by one thread at a time.
class Channel final : public PoolReader {
 public:
  explicit Channel(Attachment& attachment);

  Attachment& get_attachment() const { return attachment_; }
  const Layout& get_layout() const { return attachment_.layout; }
  bool is_remote() const { return attachment_.hints != nullptr; }
  uint64_t generate_random();
  // Null unless the pool is mapped.
  const PoolMemory* get_memory() const { return memory_; }

  // Sends nothing. False for good if the pool has been replaced or has lost a change.
  bool has_original_pool() const { return identity_.is_valid(memory_); }
  // False if the next batch must reconnect first, or would fail.
  bool is_ready() const { return is_connected_ && !attachment_.is_fenced && has_original_pool(); }
  // Reads the superblock, and fails with EIO if it belongs to another pool.
  Result<void> verify_pool_identity();

  // Until it is replaced, `*stop_token` interrupts every wait that has no write in flight. Null
  // selects the attachment's abort source. Returns the previous token.
  const std::stop_token* exchange_stop_token(const std::stop_token* stop_token) {
    return std::exchange(stop_token_, stop_token);
  }
  bool is_stop_requested() const { return get_stop_token().stop_requested(); }

  // For a batch without kWrite and kStore. May fail with kBroken.
  Result<size_t> execute(std::span<PoolOperation> batch);
  // Fails with kBroken only once no operation of `batch` can still run, and with EIO if that
  // cannot be established.
  Result<size_t> execute_writes(std::span<PoolOperation> batch);
  // For any number of reads and loads. Waits through broken connections.
  Result<void> execute_reads(std::span<PoolOperation> batch);
  // For writes to this host's private area, which nobody else frees or reuses. Issues them anew
  // after a broken connection.
  Result<void> execute_private_writes(std::span<PoolOperation> batch);
  Result<void> read_bytes(PoolOffset offset, std::span<std::byte> output) override;

  void add_count(Counter counter, uint64_t count = 1) {
    auto& total = counters_[static_cast<size_t>(counter)];
    total.store(total.load(std::memory_order_relaxed) + count, std::memory_order_relaxed);
  }
  // Thread-safe.
  uint64_t get_count(Counter counter) const {
    return counters_[static_cast<size_t>(counter)].load(std::memory_order_relaxed);
  }

 private:
  const std::stop_token& get_stop_token() const {
    return stop_token_ != nullptr ? *stop_token_ : abort_token_;
  }
  Result<void> ensure_connected(const std::stop_token& stop_token);
  Result<size_t> send_batch(std::span<PoolOperation> batch, const std::stop_token& stop_token);

  Attachment& attachment_;
  PoolIdentity& identity_;
  std::unique_ptr<PoolConnection> connection_;
  const PoolMemory* memory_;
  bool is_connected_;
  std::stop_token abort_token_;
  const std::stop_token* stop_token_ = nullptr;
  std::optional<std::minstd_rand> random_engine_;
  std::array<std::atomic<uint64_t>, kCounterCount> counters_{};
};

}  // namespace poolfs
