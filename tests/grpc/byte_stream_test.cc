#include "grpc_fixture.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;
using GrpcByteStreamTest = GrpcTest;

constexpr size_t kMiB = size_t{1} << 20;
const std::string kUpload = "cache/uploads/id/blobs/";
const std::string kCompressedUpload = "cache/uploads/id/compressed-blobs/zstd/";
const std::string kCompressedDownload = "cache/compressed-blobs/zstd/";

TEST_F(GrpcByteStreamTest, TransfersEachSizeInBothEncodings) {
  for (const size_t size : {size_t{0}, size_t{1}, kMiB / 4, 2 * kMiB, 2 * kMiB + 1, 9 * kMiB}) {
    const std::string blob = generate_content(1, size);
    EXPECT_EQ(client_->write_blob(blob)->committed_size(), size);
    EXPECT_TRUE(REQUIRE(other_.read_file(get_blob_path(blob))) == blob) << size;
    EXPECT_TRUE(decompress_text(
                    client_->read_resource(kCompressedDownload + format_digest(blob))->data()) ==
                blob)
        << size;

    const std::string other_blob =
        generate_content(2, size / 2) + std::string(size - size / 2, 'x');
    const std::string frame = compress_text(other_blob);
    const auto requests =
        GrpcClient::split_upload(kCompressedUpload + format_digest(other_blob) + "/a/b", frame);
    EXPECT_EQ(client_->send_upload(requests)->committed_size(), frame.size());
    const auto reply = client_->read_blob(other_blob);
    EXPECT_EQ(reply.code, StatusCode::kOk);
    EXPECT_TRUE(reply->data() == other_blob) << size;
  }
}

TEST_F(GrpcByteStreamTest, ResumesReads) {
  const std::string blob = generate_content(1, 5 * kMiB);
  const std::string digest = format_digest(blob);
  store_blob(blob);
  for (const int64_t offset : {size_t{1}, 2 * kMiB - 1, 2 * kMiB, 5 * kMiB - 1, 5 * kMiB}) {
    for (const int64_t limit : {size_t{0}, size_t{1}, 2 * kMiB + 7}) {
      const auto reply = client_->read_resource("cache/blobs/" + digest, offset, limit);
      EXPECT_EQ(reply.code, StatusCode::kOk) << reply.message;
      EXPECT_TRUE(reply->data() == blob.substr(offset, limit > 0 ? limit : blob.size())) << offset;
    }
    EXPECT_TRUE(
        decompress_text(client_->read_resource(kCompressedDownload + digest, offset)->data()) ==
        blob.substr(offset));
  }
  for (const int64_t offset : {int64_t{-1}, std::ssize(blob) + 1})
    EXPECT_EQ(client_->read_resource("cache/blobs/" + digest, offset).code,
              StatusCode::kOutOfRange);
  EXPECT_EQ(client_->read_resource("cache/blobs/" + digest, 0, -1).code,
            StatusCode::kInvalidArgument);
  EXPECT_EQ(client_->read_resource(kCompressedDownload + digest, 0, 1).code,
            StatusCode::kInvalidArgument);
}

TEST_F(GrpcByteStreamTest, BlobWithAnotherSizeIsMissing) {
  EXPECT_EQ(client_->read_blob("blob").code, StatusCode::kNotFound);
  EXPECT_EQ(client_->read_blob("").code, StatusCode::kOk);
  store_blob("blob");
  for (const char* content : {"blo", "blobs"}) {
    REQUIRE(other_.write_file(get_blob_path("blob"), content));
    EXPECT_EQ(client_->read_blob("blob").code, StatusCode::kNotFound);
  }
}

TEST_F(GrpcByteStreamTest, RefusedUploadLeavesNoFile) {
  for (const std::string& blob : {std::string("blob"), generate_content(1, 3 * kMiB)}) {
    const auto expect_refusal = [&](const auto& requests, const char* cause) {
      const auto reply = client_->send_upload(requests);
      EXPECT_EQ(reply.code, StatusCode::kInvalidArgument) << cause;
      EXPECT_THAT(reply.message, HasSubstr(cause));
    };
    const std::string name = kUpload + format_digest(blob);
    const std::string compressed_name = kCompressedUpload + format_digest(blob);
    const std::string frame = compress_text(blob);
    for (const auto& [content, cause] : {std::pair{blob + 'x', "exceeds the digest's size"},
                                         {blob.substr(1), "and the digest's size is"},
                                         {blob.substr(1) + 'x', "does not have the SHA"}}) {
      expect_refusal(GrpcClient::split_upload(name, content), cause);
      expect_refusal(GrpcClient::split_upload(compressed_name, compress_text(content)), cause);
    }
    expect_refusal(GrpcClient::split_upload(compressed_name, blob), "cannot decompress");
    expect_refusal(GrpcClient::split_upload(compressed_name, frame + frame.substr(0, 5)),
                   "inside a zstd frame");

    auto requests = GrpcClient::split_upload(name, blob, blob.size() / 2);
    requests[1].set_resource_name(name + "/other");
    expect_refusal(requests, "resource_name differs");
    requests[1].set_resource_name(name);
    requests[1].set_write_offset(1);
    expect_refusal(requests, "write_offset is 1");
    requests = GrpcClient::split_upload(name, blob);
    requests.back().set_finish_write(false);
    EXPECT_EQ(client_->send_upload(requests).code, StatusCode::kCancelled);
    EXPECT_THAT(REQUIRE(other_.list_names("cache")), testing::IsEmpty());
  }
}

TEST_F(GrpcByteStreamTest, UploadOfALargeExistingBlobEndsEarly) {
  const std::string blob = generate_content(1, kMiB);
  pb::QueryWriteStatusRequest query;
  query.set_resource_name(kUpload + format_digest(blob));
  auto status = client_->call_method<pb::QueryWriteStatusResponse>(rpc::kQueryWriteStatus, query);
  EXPECT_EQ(status->committed_size(), 0);
  EXPECT_FALSE(status->complete());
  store_blob(blob);
  status = client_->call_method<pb::QueryWriteStatusResponse>(rpc::kQueryWriteStatus, query);
  EXPECT_EQ(status->committed_size(), kMiB);
  EXPECT_TRUE(status->complete());
  auto requests = GrpcClient::split_upload(kUpload + format_digest(blob), blob);
  EXPECT_EQ(client_->send_upload({requests.front()})->committed_size(), kMiB);
  requests = GrpcClient::split_upload(kCompressedUpload + format_digest(blob), compress_text(blob));
  EXPECT_EQ(client_->send_upload(requests)->committed_size(), -1);
}

TEST_F(GrpcByteStreamTest, ReportsWhyABlobCannotBeStored) {
  EXPECT_EQ(client_->write_blob("blob", "outside").code, StatusCode::kPermissionDenied);
  EXPECT_THAT(client_->write_blob("blob", "").message, HasSubstr("cache tree"));
  EXPECT_EQ(client_->write_blob("blob", "cache/../cache").code, StatusCode::kInvalidArgument);
  const auto huge = GrpcClient::split_upload(kUpload + std::string(64, 'a') + "/9000000000", "x");
  EXPECT_EQ(client_->send_upload(huge).code, StatusCode::kResourceExhausted);
  const std::string blob(5 * kMiB, 'x');
  const auto requests = GrpcClient::split_upload(kUpload + format_digest(blob), blob, blob.size());
  EXPECT_NE(client_->send_upload(requests).code, StatusCode::kOk);
  EXPECT_THAT(REQUIRE(other_.list_names("cache")), testing::IsEmpty());
}

TEST_F(GrpcByteStreamTest, AcceptsEachDigestFunction) {
  for (const std::string digest :
       {"a9993e364706816aba3e25717850c26c9cd0d89d/3",
        "blake3/6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85/3"}) {
    EXPECT_EQ(client_->send_upload(GrpcClient::split_upload(kUpload + digest, "abd")).code,
              StatusCode::kInvalidArgument);
    EXPECT_EQ(client_->send_upload(GrpcClient::split_upload(kUpload + digest, "abc")).code,
              StatusCode::kOk);
    EXPECT_EQ(client_->read_resource("cache/blobs/" + digest)->data(), "abc");
  }
}

TEST_F(GrpcByteStreamTest, StalledDownloadsBlockNoOtherCall) {
  constexpr int kStalledCount = 80;  // Exceeds the slots for reads.
  const std::string blob = generate_content(1, 16 * kMiB);
  store_blob(blob);
  pb::ReadRequest request;
  request.set_resource_name("cache/blobs/" + format_digest(blob));
  std::atomic<int> stalled_count = 0;
  std::vector<std::jthread> readers;
  readers.reserve(kStalledCount);
  for (int index = 0; index < kStalledCount; ++index) {
    readers.emplace_back([&](const std::stop_token& stop_token) {
      client_->get_channel().call_method(
          rpc::kRead, std::array{request.SerializeAsString()}, [&](std::string_view) {
            ++stalled_count;
            return !wait_until([&] { return stop_token.stop_requested(); }, kCommandTimeout);
          });
    });
  }
  ASSERT_TRUE(wait_until([&] { return stalled_count == kStalledCount; }));
  EXPECT_TRUE(GrpcClient(url_).read_blob(blob)->data() == blob);
  EXPECT_EQ(client_->write_blob("blob").code, StatusCode::kOk);
}

}  // namespace
}  // namespace poolfs::test
