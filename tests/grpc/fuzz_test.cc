// Random mutations of valid input, with fixed seeds. POOLFS_FUZZ_FACTOR multiplies their number.
#include <random>

#include "frontend/cache/digest_verifier.h"
#include "frontend/grpc/protocol/compression.h"
#include "frontend/grpc/protocol/resource_name.h"
#include "grpc_fixture.h"

namespace poolfs::test {
namespace {

int scale_count(int count) {
  const char* factor = getenv("POOLFS_FUZZ_FACTOR");
  return factor != nullptr ? count * std::stoi(factor) : count;
}

std::string mutate_text(std::string text, std::mt19937& random) {
  static const std::vector<std::string> kFragments = {"/",
                                                      "/../",
                                                      "/./",
                                                      "-",
                                                      {'\0'},
                                                      "blobs/",
                                                      "uploads/",
                                                      "compressed-blobs/zstd/",
                                                      "blake3/",
                                                      "\x80\xff",
                                                      "99999999999999999999"};
  for (size_t count = 1 + random() % 3; count > 0; --count) {
    const size_t offset = random() % (text.size() + 1);
    const size_t size = 1 + random() % 8;
    switch (random() % 5) {
      case 0:
        text.insert(offset, kFragments[random() % kFragments.size()]);
        break;
      case 1:
        text.erase(offset, size);
        break;
      case 2:
        text.insert(random() % (text.size() + 1), text.substr(offset, size));
        break;
      case 3:
        text.resize(offset);
        break;
      default:
        text.replace(offset, 1, 1, static_cast<char>(random()));
    }
  }
  return text;
}

TEST(GrpcFuzzTest, AcceptedResourceNamesStayInsideTheirInstance) {
  std::mt19937 random(1);
  const std::string digest = format_digest("blob");
  const std::array seeds = {"a/b/blobs/" + digest, "compressed-blobs/zstd/blake3/" + digest,
                            "a/uploads/id/blobs/" + digest + "/metadata",
                            "uploads/id/compressed-blobs/zstd/" + digest};
  int accepted_count = 0;
  for (int index = 0; index < scale_count(200'000); ++index) {
    const std::string text = mutate_text(seeds[index % seeds.size()], random);
    const auto name = index % 4 < 2 ? rpc::parse_download_name(text) : rpc::parse_upload_name(text);
    if (!name) {
      ASSERT_EQ(name.error().code, EINVAL) << text;
      continue;
    }
    ++accepted_count;
    ASSERT_TRUE(is_digest(name->digest.hash)) << text;
    ASSERT_THAT(text, testing::HasSubstr(name->digest.hash));
    ASSERT_THAT(name->digest.size, testing::AllOf(testing::Gt(0), testing::Le(INT64_MAX))) << text;
    const std::string root = name->instance.format_text();
    ASSERT_EQ(std::filesystem::path(root).lexically_normal(), root) << text;
    const std::string canonical_text =
        fmt::format("{}/blobs/{}/{}", root, name->digest.hash, name->digest.size);
    const auto canonical_name = REQUIRE(rpc::parse_download_name(canonical_text));
    ASSERT_EQ(canonical_name.instance.format_text(), root);
    ASSERT_EQ(canonical_name.digest, name->digest);
  }
  EXPECT_GT(accepted_count, 1000);
}

TEST(GrpcFuzzTest, DecompressorIsBoundedAndAgreesWithTheLibrary) {
  std::mt19937 random(2);
  int accepted_count = 0;
  for (int index = 0; index < scale_count(5'000); ++index) {
    const std::string first = generate_content(index, random() % 300);
    const std::string second(random() % 2 == 0 ? random() % 300'000 : random() % 3 << 17, 'x');
    std::string input = compress_text(first) + compress_text(second);
    const bool is_mutated = index % 4 != 0;
    if (is_mutated) input = mutate_text(input, random);
    const size_t size = first.size() + second.size();
    std::string output;
    const auto append_output = [&](std::span<const std::byte> bytes) -> Result<void> {
      output.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      return {};
    };
    rpc::Decompressor decompressor(size);
    Result<void> result;
    for (std::string_view rest = input; result && !rest.empty();) {
      const std::string_view part = rest.substr(0, random() % 100);
      rest.remove_prefix(part.size());
      result = decompressor.decompress_part(part, append_output);
    }
    ASSERT_LE(output.size(), size) << index;
    if (!result || !decompressor.check_end()) {
      ASSERT_TRUE(is_mutated) << index;
      continue;
    }
    ASSERT_EQ(output.size(), size) << index;
    // This function refuses some damaged frames that the library accepts as a stream.
    std::string expected(size, '\0');
    if (ZSTD_decompress(expected.data(), size, input.data(), input.size()) != size) continue;
    ASSERT_TRUE(output == expected) << index;
    ++accepted_count;
  }
  EXPECT_GT(accepted_count, 1000);
}

TEST(GrpcFuzzTest, DecompressorRefusesALargeWindow) {
  const auto ignore_output = [](std::span<const std::byte>) { return Result<void>(); };
  // A frame header whose last byte is the exponent of the window, minus 10, times 8.
  std::string header("\x28\xb5\x2f\xfd\x00\x68", 6);
  EXPECT_OK(rpc::Decompressor(1 << 30).decompress_part(header, ignore_output));
  header.back() = '\x70';
  EXPECT_ERRNO(rpc::Decompressor(1 << 30).decompress_part(header, ignore_output), EINVAL);
}

TEST_F(GrpcTest, MutatedRequestsGetAStatusAndStoreNoWrongBlob) {
  const std::string blob(100, 'b');
  pb::BatchUpdateBlobsRequest update;
  update.set_instance_name("cache");
  *update.add_requests()->mutable_digest() = compute_digest(blob);
  update.mutable_requests(0)->set_data(compress_text(blob));
  update.mutable_requests(0)->set_compressor(1);
  pb::UpdateActionResultRequest action;  // Also valid for the methods that take only digests.
  action.set_instance_name("cache");
  *action.mutable_action_digest() = compute_digest(blob);
  *action.mutable_action_result()->add_output_directories()->mutable_tree_digest() =
      compute_digest(blob);
  const pb::WriteRequest write =
      GrpcClient::split_upload("cache/uploads/id/blobs/" + format_digest(blob), blob).front();
  pb::ReadRequest read;
  read.set_resource_name("cache/compressed-blobs/zstd/" + format_digest(blob));
  read.set_read_offset(5);
  const std::vector<std::pair<std::string_view, const google::protobuf::Message*>> seeds = {
      {rpc::kBatchUpdateBlobs, &update}, {rpc::kUpdateActionResult, &action},
      {rpc::kGetActionResult, &action},  {rpc::kFindMissingBlobs, &action},
      {rpc::kBatchReadBlobs, &action},   {rpc::kGetTree, &action},
      {rpc::kGetCapabilities, &action},  {rpc::kWrite, &write},
      {rpc::kQueryWriteStatus, &write},  {rpc::kRead, &read}};
  ASSERT_EQ(client_->write_blob(blob).code, StatusCode::kOk);
  std::mt19937 random(3);
  for (int index = 0; index < scale_count(5'000); ++index) {
    const auto& [method, seed] = seeds[index % seeds.size()];
    const rpc::Status status = client_->get_channel().call_method(
        method, std::array{mutate_text(seed->SerializeAsString(), random)},
        [](std::string_view) { return true; });
    ASSERT_TRUE(status.code == StatusCode::kOk || status.message.starts_with("poolfs: "))
        << index << ": " << status.message;
    ASSERT_NE(status.code, StatusCode::kUnavailable) << index << ": " << status.message;
  }
  for (const std::string& name : REQUIRE(other_.list_names("cache/cas")))
    EXPECT_EQ(compute_digest(REQUIRE(other_.read_file("cache/cas/" + name))).hash(), name);
}

}  // namespace
}  // namespace poolfs::test
