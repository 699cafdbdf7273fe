// The entries of a Bazel cache.
#include <fmt/format.h>
#include <sodium.h>

#include "frontend/cache/digest_verifier.h"
#include "http_fixture.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

std::string compute_sha256(std::string_view content) {
  std::array<uint8_t, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const uint8_t*>(content.data()), content.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

std::string compute_blake3(std::string_view content) {
  std::array<uint8_t, BLAKE3_OUT_LEN> hash{};
  blake3_hasher hasher;
  blake3_hasher_init(&hasher);
  blake3_hasher_update(&hasher, content.data(), content.size());
  blake3_hasher_finalize(&hasher, hash.data(), hash.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

std::string encode_varint(size_t number) {
  if (number < 128) return {static_cast<char>(number)};
  return static_cast<char>(number | 128) + encode_varint(number >> 7);
}

std::string encode_field(size_t number, const std::string& content) {
  return encode_varint(number << 3 | 2) + encode_varint(content.size()) + content;
}

std::string encode_digest(const std::string& blob) {
  return encode_field(1, compute_sha256(blob)) + encode_varint(2 << 3) + encode_varint(blob.size());
}

// An OutputFile or a FileNode.
std::string encode_file(const std::string& blob) {
  return encode_field(1, "name") + encode_field(2, encode_digest(blob));
}

class HttpBazelTest : public HttpTest {
 protected:
  static std::string get_blob_path(const std::string& blob) {
    return "cache/cas/" + compute_sha256(blob);
  }

  // The other host stores a result with every kind of reference, and `file_count` output files.
  void store_action_result(int file_count) {
    const std::string tree = encode_field(1, encode_field(1, encode_file("root file"))) +
                             encode_field(2, encode_field(1, encode_file("nested file")));
    blobs_ = {"stdout", "stderr", "root file", "nested file", tree};
    result_ = encode_field(6, encode_digest("stdout")) + encode_field(8, encode_digest("stderr")) +
              encode_field(3, encode_field(3, encode_digest(tree))) +
              encode_field(2, encode_file(""));
    for (int index = 0; index < file_count; ++index) {
      result_ += encode_field(2, encode_file(blobs_.emplace_back(std::to_string(index))));
    }
    for (const char* path : {"cache/ac", "cache/cas"}) REQUIRE(other_.make_directory(path, 0777));
    for (const std::string& blob : blobs_) REQUIRE(other_.write_file(get_blob_path(blob), blob));
    REQUIRE(other_.write_file(result_path_, result_));
  }

  const std::string result_path_ = "cache/ac/" + compute_sha256("action");
  std::string result_;
  std::vector<std::string> blobs_;
};

TEST_F(HttpBazelTest, ActionResultIsAMissWithoutEachOfItsBlobs) {
  store_action_result(2);
  for (const std::string& blob : blobs_) {
    REQUIRE(other_.unlink(get_blob_path(blob)));
    EXPECT_EQ(send_request("GET /" + result_path_).status, 404) << blob;
    EXPECT_EQ(send_request("HEAD /" + result_path_).status, 404) << blob;
    REQUIRE(other_.write_file(get_blob_path(blob), blob.substr(1)));
    EXPECT_EQ(send_request("GET /" + result_path_).status, 404) << blob;
    REQUIRE(other_.write_file(get_blob_path(blob), blob));
    EXPECT_EQ(send_request("GET /" + result_path_).body, result_) << blob;
  }
}

TEST_F(HttpBazelTest, CountsTheHitsOfActionsApartFromThoseOfBlobs) {
  store_action_result(1);
  for (const std::string& path :
       {result_path_, result_path_, get_blob_path("stdout"), get_blob_path("absent"),
        "cache/ac/" + compute_sha256("absent")}) {
    send_request("GET /" + path);
  }
  std::map<std::string, double> values;
  for (const MetricSample& sample : statistics_.make_metric_sources().collect_samples())
    values[sample.name] = sample.value;
  EXPECT_EQ(values["action_hits_total"], 2);
  EXPECT_EQ(values["action_misses_total"], 1);
}

TEST_F(HttpBazelTest, ChecksAnOutputDirectoryWithoutATree) {
  const std::string child = encode_field(1, encode_file("nested file"));
  const std::string root =
      encode_field(1, encode_file("root file")) + encode_field(2, encode_file(child));
  const std::string result = encode_field(3, encode_field(5, encode_digest(root)));
  ASSERT_EQ(send_request("PUT /" + result_path_, result).status, 201);
  for (const std::string& blob :
       std::vector<std::string>{root, child, "root file", "nested file"}) {
    EXPECT_EQ(send_request("GET /" + result_path_).status, 404) << blob;
    ASSERT_EQ(send_request("PUT /" + get_blob_path(blob), blob).status, 201);
  }
  EXPECT_EQ(send_request("GET /" + result_path_).body, result);
}

TEST_F(HttpBazelTest, RootMayHaveTheNameOfAKind) {
  const std::string result = encode_field(2, encode_file("blob"));
  for (const char* root : {"/cache/first/cas", "/cache/second/ac"}) {
    const std::string path = fmt::format("{}/ac/ac{}", root, std::string(62, '0'));
    const std::string blob_path = fmt::format("{}/cas/{}", root, compute_sha256("blob"));
    ASSERT_EQ(send_request("PUT " + blob_path, "blob").status, 201);
    EXPECT_EQ(send_request("PUT " + path, result).status, 201) << root;
    EXPECT_EQ(send_request("GET " + path).body, result) << root;
    ASSERT_EQ(send_request("DELETE " + blob_path).status, 204);
    EXPECT_EQ(send_request("GET " + path).status, 404) << root;
  }
}

TEST_F(HttpBazelTest, ChecksTheEndOfALargeActionResult) {
  const std::string result =
      encode_field(5, generate_content(1, 3 << 20)) + encode_field(2, encode_file("blob"));
  ASSERT_EQ(send_request("PUT /" + result_path_, result).status, 201);
  EXPECT_EQ(send_request("GET /" + result_path_).status, 404);
  ASSERT_EQ(send_request("PUT /" + get_blob_path("blob"), "blob").status, 201);
  EXPECT_TRUE(send_request("GET /" + result_path_).body == result);
}

// No maintenance runs here, so only the request can have stored the uses.
TEST_F(HttpBazelTest, HitUsesAllBlobsInFewRoundTrips) {
  store_action_result(500);
  // A use within a second of the previous one is not stored.
  const Timestamp min_time = other_->get_time() + 1'000'000'000;
  ASSERT_TRUE(wait_until([&] { return host_->get_time() > min_time; }));
  const uint64_t round_trip_count =
      count_round_trips([&] { EXPECT_EQ(send_request("GET /" + result_path_).status, 200); });
  fmt::print("round trips: {} for {} blobs\n", round_trip_count, blobs_.size());
  EXPECT_LE(round_trip_count, blobs_.size() / 8);
  for (const std::string& blob : blobs_) {
    ASSERT_GT(REQUIRE(other_.get_attributes(get_blob_path(blob))).last_use_time, min_time) << blob;
  }
}

TEST_F(HttpBazelTest, ServesOtherContentUnderTheNameOfAnActionResult) {
  for (const char* content : {"", "\xcc\xac\x01 from ccache", "\x12\x7f truncated"}) {
    ASSERT_EQ(send_request("PUT /" + result_path_, content).status, 201);
    EXPECT_EQ(send_request("GET /" + result_path_).body, content);
  }
}

TEST_F(HttpBazelTest, ReadOnlyListenerServesADiskCache) {
  const auto get_disk_path = [](const char* kind, const std::string& digest) {
    return fmt::format("cache/{}/{}/{}", kind, digest.substr(0, 2), digest);
  };
  const std::string action_digest = "ac" + std::string(62, '0');
  const std::string blob_path = get_disk_path("cas", compute_sha256("blob"));
  const std::string result = encode_field(2, encode_file("blob"));
  ASSERT_EQ(send_request("PUT /" + get_disk_path("ac", action_digest), result).status, 201);
  ASSERT_EQ(send_request("PUT /" + blob_path, "blob").status, 201);
  start_http_server({.is_read_only = true});
  EXPECT_EQ(send_request("GET /cache/ac/" + action_digest).body, result);
  EXPECT_EQ(send_request("GET /" + get_blob_path("blob")).body, "blob");
  REQUIRE(other_.unlink(blob_path));
  EXPECT_EQ(send_request("GET /cache/ac/" + action_digest).status, 404);
}

TEST_F(HttpBazelTest, AcceptsEachHashFunction) {
  // The published SHA-1, SHA-256, BLAKE3, SHA-384 and SHA-512 digests of "abc".
  for (const std::string digest :
       {"a9993e364706816aba3e25717850c26c9cd0d89d",
        "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad",
        "6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85",
        "cb00753f45a35e8bb5a03d699ac65007272c32ab0eded1631a8b605a43ff5bed"
        "8086072ba1e7cc2358baeca134c825a7",
        "ddaf35a193617abacc417349ae20413112e6fa4e89a97ea20a9eeee64b55d39a"
        "2192992a274fc1a836ba3c23a3feebbd454d4423643ce80e2a9ac94fa54ca49f"}) {
    for (const std::string& name : {digest, digest.substr(0, 2) + '/' + digest}) {
      EXPECT_EQ(send_request("PUT /cache/cas/" + name, "abc").status, 201) << name;
      EXPECT_EQ(send_request("PUT /cache/cas/" + name, "ab").status, 400) << name;
      EXPECT_EQ(send_request("GET /cache/cas/" + name).body, "abc");
    }
  }
}

TEST_F(HttpBazelTest, ChecksTheDigestOfEachSize) {
  for (const size_t size : {size_t{0}, kMaxWholeFileSize, 2 * kMaxWholeFileSize + 1}) {
    const std::string blob = generate_content(size, size);
    for (const std::string& digest : {compute_sha256(blob), compute_blake3(blob)}) {
      EXPECT_EQ(send_request("PUT /cache/cas/" + digest, blob + 'x').status, 400) << size;
      EXPECT_EQ(send_request("HEAD /cache/cas/" + digest).status, 404) << size;
      EXPECT_EQ(send_request("PUT /cache/cas/" + digest, blob).status, 201) << size;
    }
  }
}

}  // namespace
}  // namespace poolfs::test
