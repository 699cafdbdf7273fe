// Access, TLS, logs, outages and the mount.
#include <nlohmann/json.hpp>

#include "frontend/access/token_file.h"
#include "grpc_fixture.h"
#include "http/http_client.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class GrpcListenerTest : public GrpcFixture {
 protected:
  std::string get_path(const char* name) const { return directory_.get_path() / name; }

  GrpcClient connect_with_token(const std::string& token) const {
    return GrpcClient(url_, {.authorization = "Bearer " + token});
  }

  // Replaces the files "certificate" and "key". Returns the certificate.
  std::string create_certificate() const {
    run_shell_checked(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=test "
        "-addext subjectAltName=IP:127.0.0.1 -out $1 -keyout $2",
        {get_path("certificate"), get_path("key")});
    return read_file(get_path("certificate"));
  }
};

TEST_F(GrpcListenerTest, TokensLimitTreesAndChanges) {
  const std::string writer = REQUIRE(
      create_token(*other_, {.name = "writer", .mode = AccessMode::kWrite, .trees = {"/cache"}}));
  const std::string reader =
      REQUIRE(create_token(*other_, {.name = "reader", .trees = {"/cache"}}));
  const std::string stranger = REQUIRE(create_token(
      *other_, {.name = "stranger", .mode = AccessMode::kWrite, .trees = {"/cache/other"}}));
  start_gateway("--access-log", get_path("log"));
  EXPECT_EQ(client_->get_capabilities().code, StatusCode::kUnauthenticated);
  EXPECT_EQ(connect_with_token(writer).write_blob("blob").code, StatusCode::kOk);
  EXPECT_EQ(connect_with_token(reader).read_blob("blob")->data(), "blob");
  for (const std::string& token : {writer, reader}) {
    EXPECT_EQ(connect_with_token(token)
                  .get_capabilities()
                  ->cache_capabilities()
                  .action_cache_update_capabilities()
                  .update_enabled(),
              token == writer);
  }

  pb::ReadRequest request;  // Each method has its instance or resource name in this field.
  for (const auto& [method, name, is_change] :
       std::vector<std::tuple<std::string_view, std::string, bool>>{
           {rpc::kGetCapabilities, "cache", false},
           {rpc::kGetActionResult, "cache", false},
           {rpc::kUpdateActionResult, "cache", true},
           {rpc::kFindMissingBlobs, "cache", false},
           {rpc::kBatchUpdateBlobs, "cache", true},
           {rpc::kBatchReadBlobs, "cache", false},
           {rpc::kGetTree, "cache", false},
           {rpc::kRead, "cache/blobs/" + format_digest("blob"), false},
           {rpc::kWrite, "cache/uploads/id/blobs/" + format_digest("blob"), true},
           {rpc::kQueryWriteStatus, "cache/uploads/id/blobs/" + format_digest("blob"), false}}) {
    request.set_resource_name(name);
    const auto get_code = [&, method = method](const std::string& token) {
      return connect_with_token(token).call_method<pb::WriteResponse>(method, request).code;
    };
    EXPECT_EQ(get_code("pfs_unknown"), StatusCode::kUnauthenticated) << method;
    EXPECT_EQ(get_code(stranger), StatusCode::kPermissionDenied) << method;
    EXPECT_EQ(get_code(reader) == StatusCode::kPermissionDenied, is_change) << method;
  }

  {
    const GrpcClient client = connect_with_token(writer);
    EXPECT_EQ(client.read_blob("blob").code, StatusCode::kOk);
    REQUIRE(revoke_token(*other_, "writer"));
    EXPECT_TRUE(
        wait_until([&] { return client.read_blob("blob").code == StatusCode::kUnauthenticated; }));
  }
  client_.reset();
  stop_gateway();
  const std::string log = read_file(get_path("log"));
  EXPECT_THAT(log,
              testing::ContainsRegex("grpc[^\n]*writer[^\n]*Write[^\n]*" + get_blob_path("blob")));
  EXPECT_THAT(log, Not(HasSubstr(writer)));
}

TEST_F(GrpcListenerTest, SharesEntriesAndTheTokenFileWithHttp) {
  const std::string token(32, 't');
  write_file(get_path("token"), token);
  start_gateway("--http-listen=127.0.0.1:0", "--http-token-file", get_path("token"),
                "--metrics-listen=127.0.0.1:0");
  EXPECT_EQ(client_->write_blob("blob").code, StatusCode::kUnauthenticated);
  EXPECT_EQ(connect_with_token(token).write_blob("blob").code, StatusCode::kOk);
  HttpClient http_client(wait_for_log("serving cache trees on (\\S+)"));
  const std::string header = "Authorization: Bearer " + token + "\r\n";
  EXPECT_EQ(http_client.execute_request("GET /" + get_blob_path("blob"), "", header).body, "blob");
  EXPECT_EQ(http_client.execute_request("PUT /" + get_blob_path("new"), "new", header).status, 201);
  EXPECT_EQ(connect_with_token(token).read_blob("new")->data(), "new");
  EXPECT_THAT(
      HttpClient(wait_for_log("(http://\\S+)/metrics")).execute_request("GET /metrics").body,
      HasSubstr(R"(poolfs_grpc_responses_total{code="16",method="Write"} 1)"));
}

TEST_F(GrpcListenerTest, RefusesUnsafeOptions) {
  const auto expect_refusal = [&](const char* cause, const auto&... options) {
    const ProcessResult result = run_poolfs({"gateway", server_->get_url(), options...});
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, HasSubstr(cause));
  };
  expect_refusal("set --grpc-token-file", "--grpc-listen=0.0.0.0:0");
  expect_refusal("could write through --grpc-listen", "--grpc-listen=127.0.0.1:0",
                 "--http-read-only-listen=127.0.0.1:0");
  expect_refusal("cannot serve gRPC", "--grpc-listen=127.0.0.1");
}

TEST_F(GrpcListenerTest, OtherLocalUserNeedsAllowOther) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  start_gateway();
  const std::string program = get_path("poolfs");
  run_shell_checked("chmod 755 $2; cp $1 $2; cp -r ${1%/*}/lib $2",
                    {get_poolfs_binary(), directory_.get_path()});
  const ProcessResult result = run_shell(
      "setpriv --reuid=nobody --regid=nogroup --clear-groups $1 bench $2/cache --setup-only "
      "--stall-timeout 5m",
      {program, url_});
  EXPECT_THAT(result.standard_error, HasSubstr("without --allow-other"));
}

TEST_F(GrpcListenerTest, ReloadsTheCertificate) {
  const std::string first = create_certificate();
  start_gateway("--tls-cert", get_path("certificate"), "--tls-key", get_path("key"));
  const GrpcClient client(url_, {.root_certificates = first});
  EXPECT_EQ(client.write_blob("blob").code, StatusCode::kOk);
  EXPECT_EQ(GrpcClient(url_.substr(url_.find(':'))).read_blob("blob").code,
            StatusCode::kUnavailable);
  run_shell_checked(
      "SSL_CERT_FILE=$1 $2 bench $3/cache --setup-only --shared-names 2 --stall-timeout 5m",
      {get_path("certificate"), get_poolfs_binary(), url_});
  const std::string second = create_certificate();
  EXPECT_TRUE(wait_until([&] {
    return GrpcClient(url_, {.root_certificates = second}).read_blob("blob")->data() == "blob";
  }));
  EXPECT_EQ(client.read_blob("blob")->data(), "blob");
  EXPECT_EQ(GrpcClient(url_, {.root_certificates = first}).read_blob("blob").code,
            StatusCode::kUnavailable);
}

TEST_F(GrpcListenerTest, OutageIsUnavailableAndNoMiss) {
  start_gateway("--reconnect-timeout=1s");
  EXPECT_EQ(client_->write_blob("blob").code, StatusCode::kOk);
  server_.reset();
  EXPECT_EQ(client_->get_action("key").code, StatusCode::kUnavailable);
  EXPECT_EQ(client_->find_missing(std::array{std::string("blob")}).code, StatusCode::kUnavailable);
  EXPECT_EQ(client_->write_blob("other").code, StatusCode::kUnavailable);
  EXPECT_EQ(client_->get_capabilities().code, StatusCode::kOk);
  restart_server();
  EXPECT_TRUE(wait_until([&] { return client_->read_blob("blob")->data() == "blob"; }));
}

TEST_F(GrpcListenerTest, BenchRefusesAListOfUrls) {
  start_gateway();
  const ProcessResult result =
      run_poolfs({"bench", fmt::format("{0}/cache/a,{0}/cache/a", url_), "--setup-only"});
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.standard_error, HasSubstr("pass each gRPC URL as a separate argument"));
  EXPECT_THAT(REQUIRE(other_.list_names("cache")), testing::IsEmpty());
}

TEST(GrpcMountTest, LoadsTheLibraryOnlyForAListener) {
  const TestCluster cluster({}, {.host_count = 1});
  EXPECT_THAT(read_file(fmt::format("/proc/{}/maps", cluster.get_host_pid(0))),
              Not(HasSubstr("libgrpc")));
}

TEST(GrpcMountTest, BenchVerifiesTheEntriesOfAnotherHost) {
  const TestCluster cluster(
      {}, {.host_count = 2, .extra_arguments = {"--mount-option=--grpc-listen=127.0.0.1:0"}});
  run_poolfs_checked({"cache", "create", cluster.get_mount(0) / "cache"});
  const auto get_url = [&](int host) {
    return wait_for_match([&] { return read_file(cluster.get_mount(host) += ".log"); },
                          "Remote Execution API on (\\S+)\n");
  };
  const auto report = nlohmann::json::parse(
      run_poolfs_checked({"bench", get_url(0) + "/cache", get_url(1) + "/cache", "--json",
                          "--duration=1s", "--rate=300", "--sizes=small", "--shared-names=8",
                          "--stall-timeout=60s", "--backlog-timeout=5m"}));
  for (const auto& directory : report["directories"]) EXPECT_GT(directory["cross_client_hits"], 0);
  const auto build_report = nlohmann::json::parse(run_poolfs_checked(
      {"bench", get_url(0) + "/cache", get_url(1) + "/cache", "--json", "--builds", "--actions=20",
       "--rate=1", "--sizes=small", "--stall-timeout=60s"}));
  EXPECT_GT(build_report["requests"]["blob_read"]["count"], 30);
  EXPECT_EQ(GrpcClient(get_url(0)).write_blob("blob").code, StatusCode::kOk);
  EXPECT_EQ(read_file(cluster.get_mount(1) / "cache/cas" / compute_digest("blob").hash()), "blob");
}

}  // namespace
}  // namespace poolfs::test
