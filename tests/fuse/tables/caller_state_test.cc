// The state that links the requests of one system call.
#include <gtest/gtest.h>
#include <unistd.h>

#include "frontend/fuse/dentry_cache/dentry_mirror.h"
#include "frontend/fuse/tables/anonymous_lookups.h"
#include "frontend/fuse/tables/retry_inode_references.h"

namespace poolfs::fuse {
namespace {

constexpr InodeNumber kInode{100};
constexpr BindingKey kSource{1, "job"};
constexpr BindingKey kTarget{2, "job.claimed"};
constexpr uint32_t kUnusedThreadId = INT32_MAX;  // Above PID_MAX_LIMIT.
constexpr int kTickCount = 1000;

void advance_ticks(ThreadTable& threads) {
  for (int count = 0; count < kTickCount; ++count) threads.advance_tick();
}

ThreadRecord copy_record(ThreadTable& threads, uint32_t thread_id) {
  return threads.access_record(thread_id, [](const ThreadRecord& record) { return record; });
}

TEST(CallerStateTest, KeepsNamesUntilThreadExits) {
  ThreadTable threads;
  const auto own_id = static_cast<uint32_t>(gettid());
  for (const uint32_t thread_id : {own_id, kUnusedThreadId}) {
    threads.access_record(thread_id, [](ThreadRecord& record) {
      record.record_lookup(kSource, kInode, 100);
      record.deferred_error = make_error(EIO).value();
    });
  }
  advance_ticks(threads);
  const ThreadRecord record = copy_record(threads, own_id);
  EXPECT_EQ(record.find_previous_name(kTarget), &record.latest);
  EXPECT_FALSE(record.deferred_error);
  EXPECT_FALSE(copy_record(threads, kUnusedThreadId).is_node_unused);
}

TEST(CallerStateTest, KeepsMoveAndRetryWhileRequestRuns) {
  ThreadTable threads;
  RetryInodeReferences references;
  const auto thread_id = static_cast<uint32_t>(gettid());
  threads.access_record(thread_id, [](ThreadRecord& record) { record.is_reply_move = true; });
  references.begin_retry(thread_id);
  for (const bool is_running : {true, false}) {
    threads.access_record(thread_id, [&](ThreadRecord& record) {
      record.running_request_count = is_running ? 1 : 0;
    });
    for (int count = 0; count < kTickCount; ++count) {
      references.advance_tick([&](uint32_t id) { return threads.has_stalled_request(id); });
      threads.advance_tick();
    }
    EXPECT_EQ(references.is_retrying(thread_id), is_running);
    EXPECT_EQ(copy_record(threads, thread_id).is_reply_move, is_running);
  }
}

TEST(CallerStateTest, KeepsAnonymousSourceUntilEitherParentIsLocked) {
  constexpr auto kNodeId = static_cast<uint64_t>(kInode);
  constexpr BindingKey kOtherTarget{7, "target"};
  AnonymousLookups lookups;
  lookups.record_name(kSource, kInode, kNodeId);
  lookups.record_name({kSource.parent_id, "unrelated"}, InodeNumber{101}, 101);
  lookups.record_name(kSource, InodeNumber{102}, 102);
  lookups.record_use(kNodeId, kInode);
  EXPECT_EQ(lookups.find_rename_sources(kTarget, kInode).size(), 1U);
  EXPECT_TRUE(lookups.find_rename_sources(kSource, kInode).empty());
  lookups.record_name({kSource.parent_id, "link"}, kInode, kNodeId);
  EXPECT_EQ(lookups.find_rename_sources(kOtherTarget, kInode).size(), 2U);
  lookups.record_directory_lock(kOtherTarget.parent_id);
  EXPECT_TRUE(lookups.find_rename_sources(kOtherTarget, kInode).empty());
  EXPECT_EQ(lookups.find_rename_sources(kTarget, kInode).size(), 2U);
  lookups.record_directory_lock(kSource.parent_id);
  EXPECT_TRUE(lookups.find_rename_sources({8, "target"}, kInode).empty());
  NodeTable nodes(Attributes{});
  for (const uint64_t node_id : {kNodeId, uint64_t{101}, uint64_t{102}}) {
    EXPECT_FALSE(lookups.is_empty());
    lookups.remove_if_forgotten(node_id, InodeNumber{node_id}, nodes);
  }
  EXPECT_TRUE(lookups.is_empty());
}

TEST(CallerStateTest, KeepsEachAnonymousDirectoryOfANameUntilItsParentIsLocked) {
  constexpr InodeNumber kSuccessor{101};
  AnonymousLookups lookups;
  const auto record_directory = [&](const BindingKey& key, InodeNumber inode) {
    lookups.record_name(key, inode, static_cast<uint64_t>(inode), /*is_directory=*/true);
  };
  record_directory(kSource, kInode);
  record_directory(kTarget, kInode);
  record_directory(kSource, kSuccessor);
  lookups.record_name(kSource, InodeNumber{102}, 102);
  EXPECT_EQ(lookups.find_directories(kSource), (std::vector{kInode, kSuccessor}));
  lookups.record_directory_lock(kSource.parent_id);
  EXPECT_TRUE(lookups.find_directories(kSource).empty());
  record_directory(kSource, kSuccessor);
  EXPECT_EQ(lookups.find_directories(kSource), std::vector{kSuccessor});
  EXPECT_EQ(lookups.find_directories(kTarget), std::vector{kInode});
  NodeTable nodes(Attributes{});
  lookups.remove_if_forgotten(static_cast<uint64_t>(kInode), kInode, nodes);
  EXPECT_TRUE(lookups.find_directories(kTarget).empty());
}

TEST(CallerStateTest, UseOfAliasEndsOnlyEarlierAnonymousSources) {
  constexpr auto kNodeId = static_cast<uint64_t>(kInode);
  constexpr uint64_t kAliasId = kAliasBit | 5;
  AnonymousLookups lookups;
  lookups.record_name(kSource, kInode, kNodeId);
  lookups.record_alias(kTarget.parent_id, kInode, kAliasId);
  lookups.record_name({kSource.parent_id, "later"}, kInode, kNodeId);
  lookups.record_use(kAliasId, kInode);
  const std::vector<FoundName> sources = lookups.find_rename_sources(kTarget, kInode);
  ASSERT_EQ(sources.size(), 1U);
  EXPECT_EQ(sources[0].name, "later");
}

TEST(CallerStateTest, DirectoryHasOnePendingParent) {
  using Clock = DentryMirror::Clock;
  constexpr BindingKey kOtherKey{7, "moved"};
  NodeTable nodes(Attributes{});
  DentryMirror mirror(nodes);
  const auto bind_directory = [&](const BindingKey& key, uint32_t thread_id) {
    return mirror.bind_directory(key, {.inode = kInode, .mode = S_IFDIR}, 1, Clock::now(), 0,
                                 {thread_id, Clock::now(), false});
  };
  const uint64_t node_id = bind_directory(kSource, 11).node_id;
  const auto overlap = mirror.find_overlap(kOtherKey, kInode, Clock::now());
  EXPECT_EQ(overlap.value_or(DentryMirror::Overlap{}).thread_ids, std::vector<uint32_t>{11});
  EXPECT_TRUE(mirror.end_reply(node_id, 11, true));
  EXPECT_EQ(bind_directory(kOtherKey, 12).node_id, node_id);
  EXPECT_FALSE(mirror.end_reply(node_id, 11, true));
  EXPECT_TRUE(mirror.is_move(kOtherKey, kInode));
  // The reply to thread 12 is pending, so the kernel could apply it after this one.
  const uint64_t alias_id = bind_directory(kSource, 11).node_id;
  EXPECT_NE(alias_id, node_id);
  EXPECT_EQ(bind_directory(kSource, 13).node_id, alias_id);
}

TEST(CallerStateTest, FailedLookupOfFormerNameSchedulesRepair) {
  NodeTable nodes(Attributes{});
  DentryMirror mirror(nodes);
  const uint64_t node_id = mirror
                               .bind_directory(kSource, {.inode = kInode, .mode = S_IFDIR}, 1,
                                               DentryMirror::Clock::now(), 0)
                               .node_id;
  mirror.move_name(kSource, kTarget, RenameMode::kReplace, node_id);
  mirror.mark_checked(node_id, 2);
  EXPECT_FALSE(mirror.needs_check(node_id, 2));
  mirror.unbind_name(kSource);
  EXPECT_TRUE(mirror.needs_check(node_id, 2));
  EXPECT_FALSE(mirror.copy_chain(node_id).at(0).is_attached);
}

TEST(CallerStateTest, RepairDetectsAliasOfOtherThread) {
  using Clock = DentryMirror::Clock;
  NodeTable nodes(Attributes{});
  DentryMirror mirror(nodes);
  const Attributes directory{.inode = kInode, .mode = S_IFDIR};
  const auto start_time = Clock::now();
  const uint64_t node_id = mirror.bind_directory(kSource, directory, 1, start_time, 0).node_id;
  EXPECT_TRUE(mirror.is_preferred_since(node_id, start_time));
  EXPECT_NE(mirror.bind_directory(kTarget, directory, 2, start_time, node_id).node_id, node_id);
  ASSERT_TRUE(mirror.prefer_node(node_id));
  EXPECT_TRUE(mirror.is_preferred(node_id));
  EXPECT_FALSE(mirror.is_preferred_since(node_id, start_time));
}

}  // namespace
}  // namespace poolfs::fuse
