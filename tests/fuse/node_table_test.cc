// The daemon's record of the kernel's nodes, directory positions and cached sizes.
#include <gmock/gmock.h>

#include <thread>

#include "frontend/fuse/dentry_cache/dentry_mirror.h"

namespace poolfs::fuse {
namespace {

constexpr BindingKey kFirstName{FUSE_ROOT_ID, "first"};
constexpr BindingKey kSecondName{FUSE_ROOT_ID, "second"};
constexpr Attributes kFirstDirectory{.inode = InodeNumber{10}, .mode = S_IFDIR};
constexpr Attributes kSecondDirectory{.inode = InodeNumber{11}, .mode = S_IFDIR};

class NodeTableTest : public testing::Test {
 protected:
  uint64_t bind_directory(const BindingKey& key, const Attributes& directory,
                          uint64_t refused_id = 0) {
    return tree_.bind_directory(key, directory, 1, DentryMirror::Clock::now(), refused_id).node_id;
  }

  std::string get_path(uint64_t node_id) {
    std::string path;
    for (const auto& link : tree_.copy_chain(node_id)) path.insert(0, "/" + link.name);
    return path;
  }

  NodeTable table_{Attributes{.inode = kRootInode}};
  DentryMirror tree_{table_};
};

TEST_F(NodeTableTest, DirectoryKeepsItsNodeUnderANewName) {
  const uint64_t node_id = bind_directory(kFirstName, kFirstDirectory);
  EXPECT_EQ(bind_directory(kSecondName, kFirstDirectory), node_id);
  EXPECT_EQ(get_path(node_id), "/second");
  EXPECT_FALSE(tree_.rebind_name(kFirstName));
  tree_.forget_node(node_id, 1);
  EXPECT_EQ(table_.count_nodes(), 1);
  tree_.forget_node(node_id, 1);
  EXPECT_EQ(table_.count_nodes(), 0);
  EXPECT_FALSE(tree_.rebind_name(kSecondName));
}

TEST_F(NodeTableTest, RenameMovesAndExchangesDirectories) {
  const uint64_t first = bind_directory(kFirstName, kFirstDirectory);
  const uint64_t second = bind_directory(kSecondName, kSecondDirectory);
  tree_.move_name(kFirstName, kSecondName, RenameMode::kExchange);
  EXPECT_EQ(get_path(first) + get_path(second), "/second/first");
  tree_.move_name(kSecondName, {second, "child"}, RenameMode::kReplace);
  EXPECT_EQ(get_path(first), "/first/child");
}

TEST_F(NodeTableTest, DirectoryGetsAnAliasWhereTheKernelWouldRefuseItsNode) {
  const uint64_t outer = bind_directory(kFirstName, kFirstDirectory);
  const uint64_t inner = bind_directory({outer, "inner"}, kSecondDirectory);
  const uint64_t below_itself = bind_directory({inner, "outer"}, kFirstDirectory);
  const uint64_t refused = bind_directory(kFirstName, kFirstDirectory, below_itself);
  tree_.remove_name(kFirstName);
  const uint64_t removed = bind_directory(kFirstName, kFirstDirectory);
  EXPECT_EQ((std::set{outer, below_itself, refused, removed}).size(), 4);
  EXPECT_EQ(bind_directory(kFirstName, kFirstDirectory), removed);
  EXPECT_EQ(table_.get_info(removed).inode, kFirstDirectory.inode);
}

TEST_F(NodeTableTest, MoveNeedsACheckUntilItIsConfirmed) {
  const uint64_t parent = bind_directory(kFirstName, kFirstDirectory);
  const uint64_t child = bind_directory(kSecondName, kSecondDirectory);
  EXPECT_FALSE(tree_.needs_check(child, 1));
  EXPECT_TRUE(tree_.needs_check(child, 2));
  EXPECT_TRUE(
      tree_.bind_directory({parent, "child"}, kSecondDirectory, 1, DentryMirror::Clock::now(), 0)
          .is_move);
  EXPECT_THAT(tree_.collect_unchecked_nodes(1, 10), testing::ElementsAre(child));
  tree_.confirm_move(child);
  EXPECT_FALSE(tree_.needs_check(child, 1));
}

TEST_F(NodeTableTest, LookupThatOverlapsARenameHidesNoLaterMove) {
  const uint64_t parent = bind_directory(kFirstName, kFirstDirectory);
  const auto look_up_child = [&](DentryMirror::Clock::time_point start_time) {
    return tree_.bind_directory(kSecondName, kSecondDirectory, 1, start_time, 0);
  };
  const auto start_time = DentryMirror::Clock::now();
  const uint64_t child = look_up_child(start_time).node_id;
  tree_.move_name(kSecondName, {parent, "child"}, RenameMode::kReplace);
  look_up_child(start_time);
  tree_.confirm_move(child);
  EXPECT_TRUE(look_up_child(DentryMirror::Clock::now()).is_move);

  tree_.confirm_move(child);
  tree_.unbind_name(kSecondName);
  tree_.move_name(kSecondName, {parent, "child"}, RenameMode::kReplace);
  EXPECT_TRUE(look_up_child(DentryMirror::Clock::now()).is_move);
}

TEST_F(NodeTableTest, SealedInodesTakeNoNode) {
  const Attributes sealed{.inode = InodeNumber{7}, .mode = S_IFDIR | 0755, .is_sealed = true};
  table_.add_lookup(get_primary_id(sealed), sealed);
  EXPECT_EQ(table_.count_nodes(), 0);
  const NodeInfo info = table_.get_info(get_primary_id(sealed));
  EXPECT_EQ(info.inode, sealed.inode);
  EXPECT_TRUE(info.is_sealed && info.is_sealed_and_world_searchable);
}

TEST_F(NodeTableTest, OnlyNodesWithoutARecentLookupAreIdle) {
  const uint64_t idle = bind_directory(kFirstName, kFirstDirectory);
  for (uint64_t index = 0; index < NodeTable::kRetainedNodeCount; ++index) {
    if (index == 1) bind_directory(kSecondName, kSecondDirectory);
    table_.add_lookup(100 + index, {.inode = InodeNumber{100 + index}});
  }
  bind_directory(kSecondName, kSecondDirectory);
  EXPECT_THAT(table_.collect_idle_nodes(), testing::UnorderedElementsAre(idle, 100));
  EXPECT_THAT(table_.collect_idle_nodes(), testing::IsEmpty());
}

TEST_F(NodeTableTest, ConcurrentUseLeavesNoNode) {
  std::vector<std::jthread> threads;
  for (const Attributes& directory : {kFirstDirectory, kSecondDirectory, kFirstDirectory}) {
    threads.emplace_back([this, directory] {
      for (int count = 0; count < 20'000; ++count) {
        const uint64_t node_id = bind_directory(kFirstName, directory);
        tree_.move_name(kFirstName, kSecondName, RenameMode::kReplace);
        tree_.forget_node(node_id, 1);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(table_.count_nodes(), 0);
}

TEST(SizeBoundsTest, DroppedReplyLeavesTheEarlierSizePossible) {
  CachedSize size(10);
  size.add_report(20, CachedSize::Clock::now());
  EXPECT_TRUE(size.is_possible(10) && size.is_possible(20) && !size.is_exactly(20));
  size.supersede(20);
  EXPECT_TRUE(size.is_possible(10) && size.is_exactly(20));
  size.extend_to(25);
  EXPECT_TRUE(!size.is_possible(10) && size.is_exactly(25));
}

TEST(SizeBoundsTest, ReplyThatOverlapsALocalChangeAddsNoSize) {
  CachedSize size(10);
  const auto start_time = CachedSize::Clock::now() - std::chrono::nanoseconds(1);
  size.extend_to(20);
  size.add_report(10, start_time);
  EXPECT_TRUE(size.is_exactly(20));
  size.truncate_to(5, false);
  size.add_report(20, start_time);
  EXPECT_TRUE(size.is_exactly(5) && !size.is_possible(20));
}

}  // namespace
}  // namespace poolfs::fuse
