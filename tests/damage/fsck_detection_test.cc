// Seeds one kind of damage at a time, which the check must report with the damaged object.
#include <gmock/gmock.h>

#include "damage/sample_pool.h"
#include "image/image_format.h"
#include "pool_editor.h"
#include "poolfs/admin.h"
#include "support/commands.h"
#include "support/paths.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Returns the text that names the damaged object.
using Damage = std::function<std::string(const PoolEditor&)>;

struct DamageCase {
  const char* name;
  Damage seed_damage;
};

void PrintTo(const DamageCase& test_case, std::ostream* stream) { *stream << test_case.name; }

std::string name_inode(InodeNumber inode) { return std::to_string(to_integer(inode)); }
std::string name_unit(Heap heap, uint64_t unit) {
  return fmt::format("{} {}", kHeapNames[heap], unit);
}

Damage edit_inode(const char* path, const std::function<void(InodeRecord&)>& edit) {
  return [=](const PoolEditor& pool) {
    edit(pool.get_inode(path));
    return name_inode(pool.get_name(path).inode);
  };
}

Damage edit_name(const char* path, const std::function<void(NameRecord&)>& edit) {
  return [=](const PoolEditor& pool) {
    NameRecord& name = pool.get_name(path);
    edit(name);
    return name_inode(name.parent);
  };
}

Damage add_to_shard_word(const char* path, ShardWord word, uint64_t amount) {
  return [=](const PoolEditor& pool) {
    pool.get_value(pool.find_shard_word(path, word)) += amount;
    return name_inode(pool.get_name(path).inode);
  };
}

Damage leak_unit(Heap heap) {
  return [=](const PoolEditor& pool) {
    const uint64_t unit = pool.find_free_unit(heap);
    pool.flip_bitmap_bit(heap, unit);
    return name_unit(heap, unit);
  };
}

uint64_t get_first_block(const PoolEditor& pool, const char* path) {
  return find_data_unit(pool.get_layout(), pool.get_root_extent(path, 0)).value();
}

std::vector<DamageCase> list_space_damage() {
  return {
      {"LeakedDataBlock", leak_unit(Heap::kData)},
      {"LeakedRecord", leak_unit(Heap::kRecord)},
      {"LeakedWordLine", leak_unit(Heap::kLine)},
      {"LeakedListingPage", leak_unit(Heap::kPage)},
      {"UsedBlockIsFree",
       [](const PoolEditor& pool) {
         pool.flip_bitmap_bit(Heap::kData, get_first_block(pool, "files/small"));
         return name_unit(Heap::kData, get_first_block(pool, "files/small"));
       }},
      {"BlockInTwoFiles",
       [](const PoolEditor& pool) {
         pool.get_root_extent("files/small", 0) = pool.get_root_extent("moves/target", 0);
         return name_unit(Heap::kData, get_first_block(pool, "files/small"));
       }},
      {"ReservedBlockIsInFile",
       [](const PoolEditor& pool) {
         const uint64_t unit = get_first_block(pool, "files/small");
         pool.get_value(pool.get_layout().get_reservation_word(WorkerIndex{1}, 500)) =
             Reservation{Heap::kData, static_cast<uint32_t>(unit / kUnitsPerBitmapWord),
                         1U << unit % kUnitsPerBitmapWord}
                 .encode();
         return name_unit(Heap::kData, unit);
       }},
      {"FreeLineIsNotZero",
       [](const PoolEditor& pool) {
         const uint64_t unit = pool.find_free_unit(Heap::kLine);
         pool.get_value(pool.get_layout().get_unit(Heap::kLine, unit) + 3 * kWordSize) = 1;
         return name_unit(Heap::kLine, unit);
       }},
      {"WrongUsageCount",
       [](const PoolEditor& pool) {
         ++pool.get_value(pool.get_layout().get_usage_word(WorkerIndex{0}, Heap::kData));
         return "data block";
       }},
      {"OverfullRing",
       [](const PoolEditor& pool) {
         pool.get_value(pool.get_layout().get_removal_log_word(WorkerIndex{3})) =
             RemovalLogState{9, 9}.encode();
         return "removal log";
       }},
      {"InvalidHostState",
       [](const PoolEditor& pool) {
         pool.get_value(pool.get_layout().get_host_word(HostIndex{1})) |= 7;
         return "host 1";
       }},
      {"MarkWithoutTransaction",
       [](const PoolEditor& pool) {
         const PoolOffset word = pool.get_layout().get_slot(pool.find_inode_slot("files/small"));
         pool.get_object<Word>(word).tag |= static_cast<uint64_t>(WordState::kPending);
         return fmt::format("offset {}", to_integer(word));
       }},
      {"BaseInodeChecksum",
       [](const PoolEditor& pool) {
         ++pool.get_object<ImageInodeRecord>(pool.get_layout().get_image().offset +
                                             get_image_inode_offset(3))
               .uid;
         return "base image inode 3";
       }},
  };
}

std::vector<DamageCase> list_file_damage() {
  return {
      {"WrongLinkCount", edit_inode("files/small", [](auto& inode) { inode.link_count = 1; })},
      {"NamedOrphan", edit_inode("files/empty", [](auto& inode) { inode.link_count = 0; })},
      {"InvalidMode", edit_inode("files/empty", [](auto& inode) { inode.mode = 0644; })},
      {"WrongBlockCount", edit_inode("files/large", [](auto& inode) { ++inode.block_count; })},
      {"BlocksBeyondSize", edit_inode("files/large", [](auto& inode) { inode.size = 1; })},
      {"WrongTreeHeight", edit_inode("files/sparse", [](auto& inode) { ++inode.tree_height; })},
      {"MissingExtendedAttributes",
       edit_inode("files/empty", [](auto& inode) { inode.set_flag(kHasExtendedAttributes); })},
      {"LeakedExtendedAttributes", edit_inode("files/small", [](auto& inode) { inode.flags = 0; })},
      {"ExtentOutsideHeap",
       [](const PoolEditor& pool) {
         pool.get_root_extent("files/small", 0).target = uint64_t{1} << 40;
         return name_inode(pool.get_name("files/small").inode);
       }},
      {"ChildOutsideItsRange",
       [](const PoolEditor& pool) {
         std::swap(pool.get_root_extent("files/sparse", 0).target,
                   pool.get_root_extent("files/sparse", 1).target);
         return name_inode(pool.get_name("files/sparse").inode);
       }},
      {"MissingInode",
       [](const PoolEditor& pool) {
         pool.get_value(pool.get_layout().get_slot(pool.find_inode_slot("files/empty"))) = 0;
         return name_inode(pool.get_name("files/empty").inode);
       }},
      {"OrphanWithoutReclaimBit",
       [](const PoolEditor& pool) {
         for (uint64_t index = 0; index < pool.get_layout().get_reclaim_word_count(); ++index) {
           pool.get_value(pool.get_layout().get_reclaim_word(index)) = 0;
         }
         return "reclaim";
       }},
  };
}

std::vector<DamageCase> list_namespace_damage() {
  return {
      {"WrongParent", edit_inode("a/b/c", [](auto& inode) { inode.parent = kRootInode; })},
      {"UnknownCacheTree", edit_inode("a/b/c", [](auto& inode) { ++inode.cache_tree; })},
      {"DetachedFromCacheTree", edit_inode("many", [](auto& inode) { inode.cache_tree = 1; })},
      {"RootOutsideItsCacheTree", edit_inode("a/b", [](auto& inode) { inode.cache_tree = 0; })},
      {"ImmutableFifo", edit_inode("files/fifo", [](auto& inode) { inode.set_flag(kImmutable); })},
      {"UnnamedWithName", edit_inode("files/empty", [](auto& inode) { inode.set_flag(kUnnamed); })},
      {"WrongEntryType",
       [](const PoolEditor& pool) {
         pool.get_name("files/empty").type = S_IFIFO >> kTypeShift;
         return name_inode(pool.get_name("files/empty").inode);
       }},
      {"EntryOfFileClaimsDirectory",
       edit_name("files/empty", [](auto& name) { name.type = S_IFDIR >> kTypeShift; })},
      {"InvalidLaneVersion", add_to_shard_word("many", kShardVersionWord, uint64_t{1} << 56)},
      {"WrongListingSlot", edit_name("many/1", [](auto& name) { name.listing_slot ^= 1; })},
      {"BirthInTheFuture",
       edit_name("many/1", [](auto& name) { name.insert_version.value += 1000; })},
      {"ChangedName", edit_name("many/10", [](auto& name) { name.name_length = 1; })},
      {"WrongSerialNumberOfFile",
       [](const PoolEditor& pool) {
         ++pool.get_name("files/hard_link").serial_number;
         return name_inode(pool.get_name("files/hard_link").inode);
       }},
      {"WrongSerialNumberOfDirectory", edit_name("a/b", [](auto& name) { ++name.serial_number; })},
      {"WrongSerialNumberOfBaseFile",
       edit_name("base_link", [](auto& name) { ++name.serial_number; })},
      {"WrongEntryCount", add_to_shard_word("many", kShardEntryCountWord, 1)},
      {"WrongSubdirectoryCount",
       add_to_shard_word("a", kShardRootWord, ShardRoot{.subdirectory_count = 1}.encode())},
      {"DirectoryCycle",
       [](const PoolEditor& pool) {
         NameRecord& root_entry = pool.get_name("a");
         NameRecord& inner_entry = pool.get_name("a/b/c");
         pool.get_inode("a").parent = inner_entry.parent;
         pool.get_inode("a/b/c").parent = kRootInode;
         std::swap(root_entry.inode, inner_entry.inode);
         std::swap(root_entry.serial_number, inner_entry.serial_number);
         return name_inode(inner_entry.inode);
       }},
      {"NameMissingFromListing",
       [](const PoolEditor& pool) {
         const NameRecord& name = pool.get_name("many/1");
         pool.get_value(get_word_address(pool.get_layout().get_unit(Heap::kPage, name.listing_page),
                                         1 + name.listing_slot)) = 0;
         return name_inode(name.parent);
       }},
      {"NameMissingFromTable",
       [](const PoolEditor& pool) {
         pool.get_value(pool.get_layout().get_slot(pool.find_name_slot("many/1"))) = 0;
         return name_inode(pool.get_name("many").inode);
       }},
      {"WrongFingerprint",
       [](const PoolEditor& pool) {
         const SlotIndex slot = pool.find_name_slot("many/1");
         pool.get_value(pool.get_layout().get_slot(slot)) ^= uint64_t{1} << 63;
         return fmt::format("slot {}", static_cast<uint64_t>(slot));
       }},
      {"RecordOutsideHeap",
       [](const PoolEditor& pool) {
         const SlotIndex slot = pool.find_name_slot("many/1");
         pool.get_value(pool.get_layout().get_slot(slot)) |= 1 << 30;
         return fmt::format("slot {}", static_cast<uint64_t>(slot));
       }},
  };
}

class FsckDetectionTest : public testing::TestWithParam<DamageCase> {};

TEST_P(FsckDetectionTest, NamesTheDamagedObject) {
  const auto pool = std::make_shared<BufferPool>(make_sample_pool());
  // Also completes the rename that is in flight.
  ASSERT_THAT(REQUIRE(check_pool(pool)).errors, testing::IsEmpty());
  const std::string object = GetParam().seed_damage(PoolEditor(*pool));
  const PoolContent damaged_content = pool->get_content();
  EXPECT_THAT(REQUIRE(check_pool(pool)).errors, Contains(HasSubstr(object)));
  EXPECT_TRUE(pool->get_content() == damaged_content) << "the check modified the pool";

  const TemporaryDirectory directory;
  write_file(directory.get_path() / "pool",
             {reinterpret_cast<const char*>(pool->get_bytes().data()), pool->get_size()});
  const ProcessResult result = run_poolfs({"fsck", directory.get_path() / "pool"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_output, HasSubstr(object));
}

INSTANTIATE_TEST_SUITE_P(Space, FsckDetectionTest, testing::ValuesIn(list_space_damage()),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(File, FsckDetectionTest, testing::ValuesIn(list_file_damage()),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Namespace, FsckDetectionTest, testing::ValuesIn(list_namespace_damage()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace poolfs::test
