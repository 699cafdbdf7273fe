// The overlay table by itself, with so few buckets and fingerprint bits that many keys collide.
#include "overlay/table.h"

#include <gtest/gtest.h>

#include "simulation/backend/simulator.h"
#include "support/result_assertions.h"

namespace poolfs::simulation {
namespace {

constexpr uint64_t kPoolSize = 2 << 20;
constexpr InodeNumber kPresentKey{1};

// Stores the record of `key` in the record heap's `unit`.
Result<void> store_key(Transaction& txn, InodeNumber key, uint64_t unit) {
  TableEntry entry = TRY(find_entry(txn, {RecordKind::kInode, key}));
  const InodeRecord record{.number = key};
  const auto bytes = txn.build_record({get_bytes(record)});
  txn.stage_write(txn.get_layout().get_unit(Heap::kRecord, unit), bytes);
  return store_entry(txn, entry, RecordReference(Heap::kRecord, unit, bytes.size()), bytes);
}

// One transaction inserts `new_key` and moves kPresentKey's record from unit 0 to unit 1, while a
// reader of both is paused. Returns false if the reader has no access with `access_index`.
bool check_lookups_agree(bool is_remote, InodeNumber new_key, uint64_t access_index) {
  std::vector<Word> memory(kPoolSize / sizeof(Word));
  Simulator simulator(std::as_writable_bytes(std::span(memory)), {.is_remote = is_remote});
  const Layout layout = REQUIRE(Layout::compute(REQUIRE(plan_geometry(
      kPoolSize,
      {.max_hosts = 1, .workers_per_host = 1, .fingerprint_bits = 1, .bucket_count = 2}))));
  Process& controller = simulator.get_controller();
  PoolContext writer_pool_context(controller.get_pool(), layout, controller);
  ReconnectingConnection writer_connection(writer_pool_context);
  const auto writer = std::make_unique<Transaction>(writer_connection, WorkerIndex{0});
  REQUIRE(run_transaction(*writer, [&]() -> Result<void> {
    // An insertion skips listed slots, so `new_key` can take one that a scan loads earlier.
    for (const uint64_t bucket : {0, 1})
      TRY(writer->add_to_write_set(get_word_address(layout.get_bucket(bucket), 1)));
    return store_key(*writer, kPresentKey, 0);
  }));

  Process& reader = simulator.add_process("reader");
  reader.spawn_fiber([&] {
    PoolContext pool_context(reader.get_pool(), layout, reader);
    ReconnectingConnection connection(pool_context);
    const auto txn = std::make_unique<Transaction>(connection, std::nullopt);
    const auto compare_lookups = [&]() -> Result<bool> {
      const bool is_inserted = TRY(find_entry(*txn, {RecordKind::kInode, new_key})).is_present;
      const TableEntry entry = TRY(find_entry(*txn, {RecordKind::kInode, kPresentKey}));
      return is_inserted == (entry.reference.get_unit() == 1);
    };
    // The first run leaves a slot hint.
    EXPECT_TRUE(run_transaction(*txn, compare_lookups).value_or(false));
    reader.call_before_access(access_index, [&] { reader.pause(); });
    EXPECT_TRUE(run_transaction(*txn, compare_lookups).value_or(false))
        << "key " << to_integer(new_key) << ", pause before access " << access_index;
  });
  EXPECT_TRUE(simulator.run_fibers());
  const bool was_paused = reader.is_paused();
  REQUIRE(run_transaction(*writer, [&]() -> Result<void> {
    TRY(store_key(*writer, kPresentKey, 1));
    return store_key(*writer, new_key, 2);
  }));
  reader.resume();
  EXPECT_TRUE(simulator.run_fibers());
  simulator.shut_down();
  return was_paused;
}

class TableTest : public testing::TestWithParam<bool> {};

TEST_P(TableTest, MissAndHitOfCollidingKeysHoldAtOneInstant) {
  for (uint64_t key = 2; key < 34; ++key) {
    uint64_t access_index = 0;
    while (!HasFailure() &&
           check_lookups_agree(GetParam(), InodeNumber{kOverlayInodeBit | key}, access_index))
      ++access_index;
    ASSERT_GE(access_index, 2 * kWordsPerBucket);
  }
}

INSTANTIATE_TEST_SUITE_P(, TableTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "remote" : "mapped"; });

}  // namespace
}  // namespace poolfs::simulation
