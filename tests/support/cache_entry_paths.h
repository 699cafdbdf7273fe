// Paths as real tools write them, and whether each is a cache entry.
#pragma once

#include <string>
#include <vector>

#include "fs/cache_tree/cache_entries.h"

namespace poolfs::test {

struct SamplePath {
  std::string path;
  CacheEntryKind kind = CacheEntryKind::kNone;
  uint32_t mode = 0644;
};

// Returns `length` hexadecimal digits that start with "abcd".
inline std::string make_digest(size_t length) {
  std::string digest;
  while (digest.size() < length) digest += "abcdef0123456789";
  return digest.substr(0, length);
}

inline std::vector<SamplePath> list_sample_paths() {
  using enum CacheEntryKind;
  const std::string sha256 = make_digest(64);
  const std::string stem = make_digest(32);
  const std::string base32_key = "b834fu3f5svcuup5e7u115k4cp6e3ja";
  const std::string uuid = "0b5c1f0e-7d2a-4c3b-9e8f-a1b2c3d4e5f6";
  return {
      {"bazel/cas/ab/" + sha256, kWriteOnce},
      {"bazel/ac/" + sha256, kWriteOnce},
      {"bazel/ac/ab/" + sha256, kWriteOnce},
      {"team/bazel/cas/ab/" + sha256, kWriteOnce},
      {"team/bazel/blake3/cas/ab/" + sha256, kWriteOnce},
      {"team/bazel/blake3/tmp/" + uuid, kRewritable},
      {"bazel/tmp/" + uuid, kRewritable},
      {"bazel/ac/ac/ac" + make_digest(62), kWriteOnce},
      {"bazel/cas/ac/ac" + make_digest(62), kWriteOnce},
      {"ccache-remote/bf/" + base32_key, kWriteOnce},
      {"ccache-remote/bf/" + base32_key + ".tmp.dSTFAX.tmp", kRewritable},
      {"ccache-remote/50/" + make_digest(38), kWriteOnce},
      {"ccache/b/f/" + base32_key + "R", kWriteOnce},
      {"ccache/5/0/1/" + make_digest(37), kWriteOnce},
      {"sccache/a/b/c/" + sha256, kWriteOnce},
      {"go/ab/" + sha256 + "-a", kRewritable},
      {"go/ab/" + sha256 + "-d", kRewritable},
      {"go1.24/ab/" + sha256 + "-d/stringer", kRewritable, 0755},
      {"bench/d12/" + stem + ".o", kWriteOnce},
      {"bench/d12/" + stem + ".tmp", kRewritable},

      {"ccache-remote/CACHEDIR.TAG"},
      {"ccache/ccache.conf"},
      {"ccache/b/f/stats"},
      {"ccache/b/f/" + base32_key + "0W"},
      {"go/trim.txt"},
      {"go/12/" + sha256 + "-d/stringer"},
      {"repository/contents/" + sha256 + "/" + uuid + "/src/file.c"},
      {"repository/content_addressable/sha256/" + sha256 + "/file"},
      {"cargo/git/db/name/objects/ab/" + make_digest(38), kNone, 0444},
      {"extracted/.git/objects/ab/" + make_digest(38)},
      {"sha256.git/objects/ab/" + make_digest(62), kNone, 0444},
      {"pushed.git/objects/tmp_objdir-incoming-x/ab/" + make_digest(38), kNone, 0444},
      {"objects/ab/" + sha256},
      {"objects/ac/ac" + make_digest(62)},
      {"lfs/objects/ab/ab/ab" + make_digest(62)},
      {"lfs/12/ac/12ac" + make_digest(60)},
      {"lfs/ac/ac/acac" + make_digest(60)},
      {"lfs/ac/12/ac12" + make_digest(60)},
      {"packages/store/testdata/ab/" + sha256},
      {"packages/store/testdata/cas/" + sha256},
      {"packages/store/testdata/cas/ab/" + sha256},
      {"packages/store/testdata/bf/" + base32_key},
      {"packages/store/testdata/b/f/" + base32_key + "R"},
      {"packages/store/testdata/a/b/c/" + sha256},
      {"npm/index-v5/12/ab/" + make_digest(60)},
      {"npm/content-v2/sha512/12/ab/" + make_digest(124)},
      {"image/blobs/sha256/" + sha256},
      {"releases/12/" + sha256},
      {"gradle/caches/9.3.1/" + stem},
      {"build/" + stem + ".o"},
      {"build/.ninja_log"},
      {"tmp/notes.tmp"},
  };
}

}  // namespace poolfs::test
