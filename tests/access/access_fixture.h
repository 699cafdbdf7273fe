#pragma once

#include "frontend/access/token_file.h"
#include "remote/file_system_fixture.h"

namespace poolfs::test {

using testing::HasSubstr;

// A memory server whose pool has the cache tree /cache, and a mapped host.
class AccessFixture : public FileSystemFixture {
 protected:
  void SetUp() override {
    create_pool({.size = uint64_t{64} << 20, .max_hosts = 8});
    url_ = server_->get_url();
    host_ = join_mapped_host();
    REQUIRE(host_.create_cache_tree("cache"));
  }

  std::string add_token(const std::string& name, AccessMode mode = AccessMode::kWrite,
                        std::vector<std::string> trees = {"/cache"}) const {
    return REQUIRE(create_token(*host_, {.name = name, .mode = mode, .trees = std::move(trees)}));
  }

  static void use_all_blocks(const TestHost& host) {
    File file = REQUIRE(host.open("filler", O_WRONLY | O_CREAT));
    for (const size_t size : {kMaxAtomicWriteSize, size_t{kBlockSize}}) {
      while (append_string(file, std::string(size, 'x'))) {
      }
    }
    // An append to a file with many extents needs several blocks.
    static int file_count = 0;
    while (host.write_file(fmt::format("filler{}", ++file_count), std::string(kBlockSize, 'x'))) {
    }
  }

  std::string url_;
  TestHost host_;
};

}  // namespace poolfs::test
