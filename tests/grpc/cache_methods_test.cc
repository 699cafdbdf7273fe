// Capabilities, ActionCache and ContentAddressableStorage.
#include <future>

#include "grpc_fixture.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using GrpcCacheTest = GrpcTest;

pb::Directory make_directory(const std::string& file, const std::vector<pb::Directory>& children) {
  pb::Directory directory;
  *directory.add_files()->mutable_digest() = compute_digest(file);
  for (const pb::Directory& child : children)
    *directory.add_directories()->mutable_digest() = compute_digest(child.SerializeAsString());
  return directory;
}

std::vector<int> list_codes(const auto& reply) {
  std::vector<int> codes;
  for (const auto& response : reply->responses()) codes.push_back(response.status().code());
  return codes;
}

TEST_F(GrpcCacheTest, AnnouncesACacheWithoutExecution) {
  const auto reply = client_->get_capabilities();
  const auto& cache = reply->cache_capabilities();
  EXPECT_THAT(cache.digest_functions(), ElementsAre(1, 2, 5, 6, 9));
  EXPECT_THAT(cache.supported_compressors(), ElementsAre(1));
  EXPECT_THAT(cache.supported_batch_update_compressors(), ElementsAre(1));
  EXPECT_EQ(cache.max_batch_total_size_bytes(), 3 << 20);
  EXPECT_TRUE(cache.action_cache_update_capabilities().update_enabled());
  EXPECT_EQ(reply->low_api_version().ShortDebugString(), "major: 2");
  EXPECT_EQ(reply->high_api_version().ShortDebugString(), "major: 2 minor: 3");
  EXPECT_EQ(client_
                ->call_method<pb::Status>("/build.bazel.remote.execution.v2.Execution/Execute",
                                          pb::Status())
                .code,
            StatusCode::kUnimplemented);
  EXPECT_EQ(client_->get_capabilities("cache/blobs").code, StatusCode::kInvalidArgument);
}

TEST_F(GrpcCacheTest, ActionResultIsAMissWithoutEachOfItsBlobs) {
  pb::Tree tree;
  *tree.add_children() = make_directory("nested file", {});
  *tree.mutable_root() = make_directory("root file", {tree.children(0)});
  pb::ActionResult result;
  *result.add_output_files()->mutable_digest() = compute_digest("file");
  *result.add_output_files()->mutable_digest() = compute_digest("");
  *result.mutable_stdout_digest() = compute_digest("stdout");
  *result.add_output_directories()->mutable_tree_digest() =
      compute_digest(tree.SerializeAsString());
  const std::vector<std::string> blobs = {"file", "stdout", "root file", "nested file",
                                          tree.SerializeAsString()};
  EXPECT_EQ(client_->get_action("key").code, StatusCode::kNotFound);
  EXPECT_EQ(client_->update_action("key", result)->DebugString(), result.DebugString());
  for (const std::string& blob : blobs) store_blob(blob);
  for (const std::string& blob : blobs) {
    REQUIRE(other_.unlink(get_blob_path(blob)));
    EXPECT_EQ(client_->get_action("key").code, StatusCode::kNotFound) << blob;
    EXPECT_EQ(client_->write_blob(blob).code, StatusCode::kOk);
    EXPECT_EQ(client_->get_action("key")->DebugString(), result.DebugString()) << blob;
  }
  const std::string path = "cache/ac/" + compute_digest("key").hash();
  EXPECT_EQ(REQUIRE(other_.read_file(path)), result.SerializeAsString());
  EXPECT_EQ(client_->update_action("key", {}).code, StatusCode::kOk);
  EXPECT_EQ(client_->get_action("key")->DebugString(), "");
  REQUIRE(other_.unlink(path));
  REQUIRE(other_.write_file(path, "no protocol buffer"));
  EXPECT_EQ(client_->get_action("key").code, StatusCode::kNotFound);
}

TEST_F(GrpcCacheTest, RefusesInvalidDigests) {
  const std::string hash = compute_digest("key").hash();
  for (const auto& [text, size, function] :
       std::vector<std::tuple<std::string, int, int>>{{"", 3, 0},
                                                      {"../" + hash.substr(3), 3, 0},
                                                      {std::string(64, 'A'), 3, 0},
                                                      {hash, -1, 0},
                                                      {hash, 0, 0},
                                                      {hash, 3, 2},
                                                      {hash, 3, 8}}) {
    pb::UpdateActionResultRequest request;
    request.set_instance_name("cache");
    request.mutable_action_digest()->set_hash(text);
    request.mutable_action_digest()->set_size_bytes(size);
    request.set_digest_function(function);
    request.mutable_action_result()->set_exit_code(1);
    EXPECT_EQ(client_->call_method<pb::ActionResult>(rpc::kUpdateActionResult, request).code,
              StatusCode::kInvalidArgument)
        << request.ShortDebugString();
  }
}

TEST_F(GrpcCacheTest, FindMissingBlobsUsesManyBlobsInFewRoundTrips) {
  std::vector<std::string> blobs = {""};
  std::string expected;
  for (int index = 1; index < 10'000; ++index) blobs.push_back(std::to_string(index));
  EXPECT_EQ(client_->find_missing(blobs)->missing_blob_digests_size(), 9'999);
  store_blob("other");
  const uint64_t miss_batch_count = count_round_trips(
      [&] { EXPECT_EQ(client_->find_missing(blobs)->missing_blob_digests_size(), 9'999); });
  for (size_t index = 1; index < blobs.size(); ++index) {
    if (index % 3 != 0) store_blob(blobs[index]);
    if (index % 3 == 0 || index < 3) expected += compute_digest(blobs[index]).hash();
  }
  REQUIRE(other_.write_file(get_blob_path("1"), "another size"));
  REQUIRE(other_.unlink(get_blob_path("2")));
  REQUIRE(other_.make_directory(get_blob_path("2")));
  // A use within a second of the previous one is not stored, and the gateway's clock can lag.
  const Timestamp min_time = other_->get_time() + 1'000'000'000;
  ASSERT_TRUE(wait_until([&] { return other_->get_time() > min_time + 2'000'000'000; }));
  std::string missing;
  const uint64_t batch_count = count_round_trips([&] {
    const auto reply = client_->find_missing(blobs);
    for (const pb::Digest& digest : reply->missing_blob_digests()) missing += digest.hash();
  });
  EXPECT_TRUE(missing == expected);
  fmt::print("batches: {} if all blobs are missing, {} otherwise\n", miss_batch_count, batch_count);
  EXPECT_LE(miss_batch_count, blobs.size() / 16);
  EXPECT_LE(batch_count, blobs.size() / 8);
  for (size_t index = 4; index < blobs.size(); index += 3)
    ASSERT_GT(REQUIRE(other_.get_attributes(get_blob_path(blobs[index]))).last_use_time, min_time);
}

TEST_F(GrpcCacheTest, FindMissingBlobsSeesTheChangesOfAnotherHost) {
  const std::vector<std::string> blobs = {"first", "second"};
  store_blob("first");
  EXPECT_EQ(client_->find_missing(blobs)->missing_blob_digests_size(), 1);
  // The gateway has cached the directory, in which it would find only "first".
  REQUIRE(other_.rename("cache/cas", "cache/previous"));
  store_blob("second");
  const auto reply = client_->find_missing(blobs);
  ASSERT_EQ(reply->missing_blob_digests_size(), 1);
  EXPECT_EQ(reply->missing_blob_digests(0).hash(), compute_digest("first").hash());
}

TEST_F(GrpcCacheTest, EachItemOfABatchHasItsOwnStatus) {
  const std::string zeros(1 << 20, '\0');
  pb::BatchUpdateBlobsRequest update;
  pb::BatchReadBlobsRequest read;
  update.set_instance_name("cache");
  read.set_instance_name("cache");
  for (const auto& [blob, data, compressor] :
       std::vector<std::tuple<std::string, std::string, int>>{{"a", "a", 0},
                                                              {"b", "c", 0},
                                                              {zeros, compress_text(zeros), 1},
                                                              {"d", compress_text(zeros), 1},
                                                              {"e", "e", 2},
                                                              {"", "", 0}}) {
    auto& item = *update.add_requests();
    *item.mutable_digest() = *read.add_digests() = compute_digest(blob);
    item.set_data(data);
    item.set_compressor(compressor);
  }
  read.add_digests()->set_hash("short");
  const auto updates =
      client_->call_method<pb::BatchUpdateBlobsResponse>(rpc::kBatchUpdateBlobs, update);
  EXPECT_THAT(list_codes(updates), ElementsAre(0, 3, 0, 3, 3, 0));
  EXPECT_EQ(updates->responses(1).digest().hash(), compute_digest("b").hash());

  auto reads = client_->call_method<pb::BatchReadBlobsResponse>(rpc::kBatchReadBlobs, read);
  EXPECT_THAT(list_codes(reads), ElementsAre(0, 5, 0, 5, 5, 0, 3));
  EXPECT_TRUE(reads->responses(2).data() == zeros);
  read.add_acceptable_compressors(1);
  reads = client_->call_method<pb::BatchReadBlobsResponse>(rpc::kBatchReadBlobs, read);
  EXPECT_EQ(reads->responses(0).data(), "a");
  EXPECT_EQ(reads->responses(0).compressor(), 0);
  EXPECT_TRUE(decompress_text(reads->responses(2).data()) == zeros);
  EXPECT_EQ(reads->responses(2).compressor(), 1);

  read.mutable_digests(0)->set_size_bytes(INT64_MAX);
  EXPECT_EQ(client_->call_method<pb::BatchReadBlobsResponse>(rpc::kBatchReadBlobs, read).code,
            StatusCode::kInvalidArgument);
  update.mutable_requests(0)->set_data(std::string(3 << 20, 'x'));
  EXPECT_EQ(client_->call_method<pb::BatchUpdateBlobsResponse>(rpc::kBatchUpdateBlobs, update).code,
            StatusCode::kInvalidArgument);
}

// Concurrent items would each hold a zstd window, and the small blob would be stored first.
TEST_F(GrpcCacheTest, BatchThatExpandsBeyondTheLimitIsStoredSequentially) {
  const std::array<std::string, 2> blobs = {std::string(32 << 20, '\0'), "small"};
  const std::string large_path = get_blob_path(blobs[0]);
  const std::string small_path = get_blob_path(blobs[1]);
  pb::BatchUpdateBlobsRequest request;
  request.set_instance_name("cache");
  for (const std::string& blob : blobs) {
    auto& item = *request.add_requests();
    *item.mutable_digest() = compute_digest(blob);
    item.set_data(compress_text(blob));
    item.set_compressor(1);
  }
  auto reply = std::async(std::launch::async, [&] {
    return client_->call_method<pb::BatchUpdateBlobsResponse>(rpc::kBatchUpdateBlobs, request);
  });
  EXPECT_TRUE(wait_until([&] { return other_.read_file(small_path).has_value(); }));
  EXPECT_TRUE(other_.read_file(large_path).has_value());
  EXPECT_THAT(list_codes(reply.get()), ElementsAre(0, 0));
}

TEST_F(GrpcCacheTest, GetTreeListsThePresentDirectoriesInPages) {
  const pb::Directory leaf = make_directory("leaf", {});
  const pb::Directory middle = make_directory("middle", {leaf, make_directory("missing", {})});
  const pb::Directory root = make_directory("root", {middle, leaf});
  pb::GetTreeRequest request;
  request.set_instance_name("cache");
  *request.mutable_root_digest() = compute_digest(root.SerializeAsString());
  const auto get_tree = [&] {
    return client_->call_method<pb::GetTreeResponse>(rpc::kGetTree, request);
  };
  EXPECT_EQ(get_tree().code, StatusCode::kNotFound);
  for (const pb::Directory& directory : {leaf, middle, root})
    store_blob(directory.SerializeAsString());
  EXPECT_EQ(get_tree()->directories_size(), 3);
  request.set_page_size(2);
  const auto pages = get_tree().responses;
  ASSERT_EQ(pages.size(), 2);
  EXPECT_EQ(pages[0].directories(0).DebugString(), root.DebugString());
  EXPECT_EQ(pages[0].directories(1).DebugString(), middle.DebugString());
  EXPECT_EQ(pages[1].directories(0).DebugString(), leaf.DebugString());
  EXPECT_EQ(pages[1].next_page_token(), "");
  request.set_page_token(pages[0].next_page_token());
  EXPECT_EQ(get_tree()->DebugString(), pages[1].DebugString());
  request.set_page_token("unknown");
  EXPECT_EQ(get_tree().code, StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace poolfs::test
