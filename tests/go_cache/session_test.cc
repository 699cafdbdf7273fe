// The GOCACHEPROG protocol against a real listener. tests/tools/go.sh runs it with Go.
#include "tools/go_cache/session.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "http/http_fixture.h"
#include "pool/remote/remote_pool.h"
#include "tools/go_cache/downloader.h"
#include "tools/go_cache/protocol.h"

namespace poolfs::test {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr const char* kOutputId = "LPJNul+wow4m6DsqxbninhsWHlwfp0JecwQzYpOLmCQ=";
constexpr const char* kEmptyOutputId = "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=";
constexpr const char* kEncodedHello = "\"aGVsbG8=\"\n";

// All requests are for the action whose ID is zero.
std::string format_request(const char* command, json fields = json::object()) {
  fields.update({{"ID", 1}, {"Command", command}, {"ActionID", std::string(43, 'A') + "="}});
  return fields.dump() + "\n\n";
}

std::string format_put(size_t size = 5, const char* encoded_body = kEncodedHello) {
  return format_request(
             "put", {{"OutputID", size == 0 ? kEmptyOutputId : kOutputId}, {"BodySize", size}}) +
         encoded_body;
}

// Returns false if the connection ends before the request's head and body have arrived.
bool receive_request(const FileDescriptor& socket) {
  std::string head;
  for (char character = 0; !head.ends_with("\r\n\r\n"); head += character) {
    if (recv(socket.get(), &character, 1, 0) != 1) return false;
  }
  constexpr std::string_view kLengthField = "Content-Length: ";
  const size_t position = head.find(kLengthField);
  if (position == std::string::npos) return true;
  std::string body(std::stoul(head.substr(position + kLengthField.size())), '\0');
  return recv(socket.get(), body.data(), body.size(), MSG_WAITALL) == std::ssize(body);
}

// Accepts one connection, and answers each of its requests with the next of `responses`.
void send_responses(const FileDescriptor& listener, const std::vector<std::string>& responses) {
  pollfd event{.fd = listener.get(), .events = POLLIN, .revents = 0};
  poll(&event, 1, 60'000);
  const FileDescriptor socket(accept(listener.get(), nullptr, nullptr));
  for (const std::string& response : responses) {
    if (!receive_request(socket)) return;
    send(socket.get(), response.data(), response.size(), MSG_NOSIGNAL);
  }
}

class GoCacheTest : public HttpTest {
 protected:
  http::Url get_cache_url() const { return REQUIRE(http::Url::parse(url_ + "/cache/go")); }

  // Runs one command with the local directory of `host_name`. Returns its last response.
  json run_session(const char* host_name, const std::string& requests) const {
    const auto local_store = REQUIRE(go_cache::LocalStore::open(local_.get_path() / host_name));
    go_cache::RemoteStore remote_store(get_cache_url(), options_, *local_store);
    std::istringstream input(requests);
    std::stringstream output;
    REQUIRE(go_cache::serve_session(input, output, *local_store, remote_store));
    json response;
    for (std::string line; std::getline(output, line);) response = json::parse(line);
    return response;
  }

  std::string get_output(const char* host_name) const {
    const json response = run_session(host_name, format_request("get"));
    return response.value("Miss", false) ? "(miss)" : read_file(response.at("DiskPath"));
  }

  const std::string object_path_ = "/cache/go/0/" + std::string(64, '0');
  TemporaryDirectory local_;
  http::ClientOptions options_;
};

TEST_F(GoCacheTest, AnotherHostGetsTheSameEntry) {
  EXPECT_EQ(get_output("reader"), "(miss)");
  const json stored = run_session("writer", format_put());
  const json fetched = run_session("reader", format_request("get"));
  EXPECT_EQ(read_file(fetched.at("DiskPath")), "hello");
  EXPECT_EQ(fetched.at("OutputID"), kOutputId);
  EXPECT_EQ(fetched.at("Size"), 5);
  EXPECT_EQ(fetched.at("Time"), stored.at("Time"));
}

TEST_F(GoCacheTest, EmptyOutputIsAHitAndCloseIsAnsweredLast) {
  const json response = run_session("writer", format_put(0, "") + R"({"ID":2,"Command":"close"})"
                                                                  "\n");
  EXPECT_EQ(response.dump(), R"({"ID":2})");
  EXPECT_EQ(get_output("reader"), "");
}

TEST_F(GoCacheTest, RemovedObjectIsAMissDespiteALocalCopy) {
  run_session("writer", format_put());
  EXPECT_EQ(get_output("reader"), "hello");
  ASSERT_EQ(send_request("DELETE " + object_path_).status, 204);
  EXPECT_EQ(get_output("reader"), "(miss)");
  EXPECT_EQ(get_output("writer"), "(miss)");
  EXPECT_EQ(send_request("GET " + object_path_).status, 404);
}

TEST_F(GoCacheTest, CommandKeepsItsOwnEntry) {
  const auto local_store = REQUIRE(go_cache::LocalStore::open(local_.get_path()));
  go_cache::RemoteStore remote_store(get_cache_url(), options_, *local_store);
  go_cache::Downloader downloader(remote_store, [](const auto& task) { task(); });
  EXPECT_FALSE(downloader.download_entry({1}));
  const go_cache::Entry entry{.output_size = 5};
  downloader.record_put({1}, entry);
  EXPECT_EQ(downloader.download_entry({1}), entry);
}

TEST_F(GoCacheTest, BodyWithAnotherDigestIsNotStored) {
  EXPECT_THAT(run_session("writer", format_put(5, "\"SEVMTE8=\"\n")).at("Err"),
              HasSubstr("SHA-256"));
  EXPECT_EQ(get_output("writer"), "(miss)");
}

TEST_F(GoCacheTest, OutputThatIsDamagedAfterItsPutIsNotUploaded) {
  run_session("writer", format_put());
  const auto local_store = REQUIRE(go_cache::LocalStore::open(local_.get_path() / "writer"));
  const go_cache::Entry entry = local_store->find_entry({0}).value();
  write_file(local_store->get_output_path(entry), "HELLO");
  go_cache::RemoteStore(get_cache_url(), options_, *local_store).upload_entry({0}, entry);
  EXPECT_EQ(get_output("reader"), "hello");
  EXPECT_EQ(get_output("writer"), "hello");
}

TEST_F(GoCacheTest, PrefetchesTheActionsThatTheWriterUsedNext) {
  std::string successor_put = format_put();
  successor_put.replace(successor_put.find("AAAA"), 4, "AQAA");
  run_session("writer", format_put() + successor_put);

  const auto local_store = REQUIRE(go_cache::LocalStore::open(local_.get_path() / "reader"));
  go_cache::RemoteStore remote_store(get_cache_url(), options_, *local_store);
  go_cache::Downloader downloader(remote_store, [](const auto& task) { task(); });
  downloader.prefetch_successors({0});
  EXPECT_TRUE(local_store->find_entry({1}));
}

TEST_F(GoCacheTest, MalformedObjectIsAMiss) {
  run_session("writer", format_put());
  const std::string object = send_request("GET " + object_path_).body;
  for (const std::string& content :
       {object.substr(0, 9), object.substr(0, object.size() - 1), object + "x",
        "x" + object.substr(1), object.substr(0, object.size() - 1) + "x"}) {
    ASSERT_EQ(send_request("PUT " + object_path_, content).status, 201);
    EXPECT_EQ(get_output("reader"), "(miss)");
  }
}

TEST_F(GoCacheTest, SilentListenerLeavesALocalCache) {
  SocketAddress address = REQUIRE(resolve_address("127.0.0.1:0")).front();
  const FileDescriptor silent_listener = REQUIRE(open_listener(address));
  url_ = "http://" + address.format_text();
  options_.timeout = std::chrono::milliseconds(50);
  EXPECT_EQ(get_output("writer"), "(miss)");
  testing::internal::CaptureStderr();
  run_session("writer", format_put());
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              HasSubstr("timed out; continuing without the shared cache"));
  EXPECT_EQ(get_output("writer"), "hello");
}

TEST_F(GoCacheTest, OutageLeavesALocalCacheDespiteThePrefixForMisses) {
  http_server_.reset();
  const RemotePoolOptions options{.stall_timeout = std::chrono::hours(1),
                                  .reconnect_timeout = std::chrono::milliseconds(500)};
  host_ = TestHost(
      REQUIRE(FileSystem::join(REQUIRE(RemotePool::open_url(server_->get_url(), options)))));
  start_http_server({});
  const std::string url = std::exchange(url_, url_ + "/.miss-on-outage");
  run_session("writer", format_put());
  server_.reset();
  EXPECT_EQ(get_output("writer"), "hello");
  url_ = url;
  restart_server();
  EXPECT_TRUE(wait_until([&] { return send_request("GET " + object_path_).status == 200; }));
}

TEST_F(GoCacheTest, RefusedLookupIsAMissDespiteALocalCopy) {
  run_session("writer", format_put());
  const auto local_store = REQUIRE(go_cache::LocalStore::open(local_.get_path() / "writer"));
  // The last response ends within the object.
  for (const std::string_view response :
       {"HTTP/1.1 401 Error\r\nContent-Length: 0\r\n\r\n",
        "HTTP/1.1 403 Error\r\nContent-Length: 0\r\n\r\n",
        "HTTP/1.1 400 Error\r\nContent-Length: 0\r\n\r\n",
        "HTTP/1.1 429 Error\r\nContent-Length: 0\r\n\r\n",
        "HTTP/1.1 503 Error\r\nRetry-After: 1\r\nContent-Length: 0\r\n\r\n",
        "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nx"}) {
    SocketAddress address = REQUIRE(resolve_address("127.0.0.1:0")).front();
    const FileDescriptor listener = REQUIRE(open_listener(address));
    url_ = "http://" + address.format_text();
    const std::jthread server([&] { send_responses(listener, {std::string(response)}); });
    EXPECT_FALSE(go_cache::RemoteStore(get_cache_url(), options_, *local_store).download_entry({0}))
        << response;
    EXPECT_TRUE(local_store->find_entry({0})) << response;
  }
}

TEST_F(GoCacheTest, FailedTlsHandshakeIsAMissDespiteALocalCopy) {
  run_session("writer", format_put());
  const auto local_store = REQUIRE(go_cache::LocalStore::open(local_.get_path() / "writer"));
  SocketAddress address = REQUIRE(resolve_address("127.0.0.1:0")).front();
  const FileDescriptor listener = REQUIRE(open_listener(address));
  url_ = "https://" + address.format_text();
  FileDescriptor connection;
  const std::jthread server([&] {
    connection = FileDescriptor(accept(listener.get(), nullptr, nullptr));
    constexpr std::string_view kResponse = "HTTP/1.1 400 Error\r\n\r\n";
    EXPECT_GT(send(connection.get(), kResponse.data(), kResponse.size(), 0), 0);
  });
  EXPECT_FALSE(go_cache::RemoteStore(get_cache_url(), options_, *local_store).download_entry({0}));
  EXPECT_TRUE(local_store->find_entry({0}));
}

// The server answers the PUT with `status`, and then the GET with two interim responses and a hit.
TEST_F(GoCacheTest, FailedPutAndInterimResponsesDoNotPreventAHit) {
  run_session("writer", format_put());
  const std::string object = send_request("GET " + object_path_).body;
  const auto local_store = REQUIRE(go_cache::LocalStore::open(local_.get_path() / "writer"));
  const go_cache::Entry entry = local_store->find_entry({0}).value();
  for (const int status : {400, 409, 429, 502, 503}) {
    SocketAddress address = REQUIRE(resolve_address("127.0.0.1:0")).front();
    const FileDescriptor listener = REQUIRE(open_listener(address));
    url_ = "http://" + address.format_text();
    const std::jthread server([&] {
      send_responses(listener,
                     {fmt::format("HTTP/1.1 {} Error\r\nContent-Length: 0\r\n\r\n", status),
                      fmt::format("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\n\r\n"
                                  "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}",
                                  object.size(), object)});
    });
    go_cache::RemoteStore remote_store(get_cache_url(), options_, *local_store);
    const go_cache::Digest action_id{static_cast<uint8_t>(status)};
    remote_store.upload_entry(action_id, entry);
    EXPECT_EQ(local_store->find_entry(action_id, go_cache::EntryKind::kRefused).has_value(),
              status < 429)
        << status;
    EXPECT_EQ(remote_store.download_entry(action_id), entry) << status;
  }
}

TEST_F(GoCacheTest, CommandUsesGoCacheDirectoryWithoutAWritableHome) {
  const std::string output = run_shell_checked(
      R"(env -u XDG_CACHE_HOME HOME=/dev/null GOCACHE="$3" "$1" go-cache "$2" <<<"$4")",
      {get_poolfs_binary(), url_ + "/cache/go", local_.get_path(), format_put()});
  EXPECT_THAT(output, HasSubstr(R"("DiskPath":")" + local_.get_path().native()));
  EXPECT_EQ(get_output("reader"), "hello");
}

TEST_F(GoCacheTest, LargeBodyIsDecodedInBoundedParts) {
  constexpr size_t kGroupCount = size_t{1} << 20;
  std::string text = "\"";
  for (size_t index = 0; index < kGroupCount; ++index) text += "YWFh";
  std::istringstream input(text + "YQ==\"\nnext");
  size_t size = 0;
  auto check_part = [&](std::span<const std::byte> part) {
    EXPECT_LE(part.size(), size_t{64} << 10);
    size += std::ranges::count(part, std::byte{'a'});
    return Result<void>();
  };
  REQUIRE(go_cache::read_body(input, 3 * kGroupCount + 1, check_part));
  EXPECT_EQ(size, 3 * kGroupCount + 1);
  EXPECT_EQ(input.get(), 'n');
}

TEST_F(GoCacheTest, IncompleteBodyIsNotStored) {
  EXPECT_THAT(run_session("writer", format_put(6)).at("Err"), HasSubstr("not 6 bytes"));
  EXPECT_EQ(run_session("writer", format_put(5, "\"aGVs")).at("ID"), 0);
  EXPECT_EQ(get_output("writer"), "(miss)");
}

TEST_F(GoCacheTest, CommandNamesTheCauseOfWrongUsage) {
  const auto get_error = [&](const std::string& url, const std::string& input) {
    return run_shell(R"("$1" go-cache "$2" --local-directory "$3" <<<"$4")",
                     {get_poolfs_binary(), url, local_.get_path(), input})
        .standard_error;
  };
  EXPECT_THAT(get_error("/mnt/pool/cache", ""), HasSubstr("not a URL of the form http://"));
  EXPECT_THAT(get_error(url_, "hello"), HasSubstr("not a GOCACHEPROG request"));
  EXPECT_THAT(get_error(url_, R"({"ID":1,"Command":"get","ActionID":"AAAA"})"),
              HasSubstr("ActionID is not 32 bytes"));
}

}  // namespace
}  // namespace poolfs::test
