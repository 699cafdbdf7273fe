#pragma once

#include "fuse/fixtures.h"

namespace poolfs::test {

// Two hosts of a pool that is quick to fill.
class SmallPoolTest : public TwoMountTest {
 protected:
  static constexpr off_t kPoolSize = 32 * kMebibyte;

  TestClusterOptions get_cluster_options() override;

  off_t get_free_size() const;
  // Writes until neither host can store another block, and creates files until neither can create
  // another. A later call takes what has become free since.
  void fill_pool();
  // Fills the data heap except for `free_size` bytes.
  void fill_pool_except(off_t free_size);
  void fill_data_heap();

 private:
  int filler_count_ = 0;
};

}  // namespace poolfs::test
