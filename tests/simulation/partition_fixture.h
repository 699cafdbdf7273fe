#pragma once

#include <gtest/gtest.h>

#include "admin/admin.h"
#include "simulation/cluster/cluster.h"
#include "support/result_assertions.h"

namespace poolfs::simulation {

// Two hosts of a partitioned pool, which a test calls in turns, without fibers.
class PartitionFixture : public testing::Test {
 protected:
  static constexpr uint32_t kPartitionCount = 8;

  // The counts are those of each partition.
  explicit PartitionFixture(uint64_t data_block_count = 256, uint64_t record_count = 1024)
      : cluster_({.simulator = {.is_remote = true},
                  .format = {.max_hosts = 4,
                             .partition_count = kPartitionCount,
                             .workers_per_host = 1,
                             .hazard_slots_per_host = 16,
                             .removal_log_capacity = 8,
                             .bucket_count = record_count / 2,
                             .record_count = record_count,
                             .word_line_count = record_count,
                             .listing_page_count = record_count / 2,
                             .data_block_count = data_block_count},
                  .should_poison = false}) {
    for (Host& host : cluster_.get_hosts()) REQUIRE(cluster_.join_host(host));
  }
  ~PartitionFixture() override {
    Process& controller = cluster_.get_simulator().get_controller();
    EXPECT_EQ(REQUIRE(check_pool(controller.get_pool(), controller)).errors,
              std::vector<std::string>());
    EXPECT_EQ(cluster_.get_failure(), std::nullopt);
  }

  FileSystem& get_first() const { return *first_host_.file_system; }
  FileSystem& get_second() const { return *second_host_.file_system; }
  InodeNumber make_directory(InodeNumber parent, std::string_view name) const {
    return REQUIRE(get_first().make_directory({}, parent, name, 0777)).inode;
  }

  Cluster cluster_;
  Host& first_host_ = cluster_.add_host();
  Host& second_host_ = cluster_.add_host();
};

}  // namespace poolfs::simulation
