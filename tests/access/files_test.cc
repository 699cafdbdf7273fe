// The certificate files and the access log.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "frontend/access/access_services.h"
#include "support/commands.h"
#include "support/paths.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

class CertificateSourceTest : public testing::Test {
 protected:
  Certificate generate_certificate() const {
    run_shell_checked(
        R"(cd "$1"; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes )"
        "-subj /CN=localhost -keyout new.key -out new.crt",
        {directory_.get_path()});
    return {read_file(directory_.get_path() / "new.crt"),
            read_file(directory_.get_path() / "new.key")};
  }

  auto open_source(const Certificate& certificate) const {
    write_file(chain_path_, certificate.chain);
    write_file(key_path_, certificate.private_key);
    return CertificateSource::open(chain_path_, key_path_, /*reload_interval=*/{});
  }

  TemporaryDirectory directory_;
  const std::filesystem::path chain_path_ = directory_.get_path() / "chain";
  const std::filesystem::path key_path_ = directory_.get_path() / "key";
};

TEST_F(CertificateSourceTest, KeepsTheOldPairUntilTheNewOneIsComplete) {
  const Certificate first = generate_certificate();
  Certificate second = generate_certificate();
  second.chain += first.chain;
  const auto source = REQUIRE(open_source(first));
  const auto initial = source->get_certificate();
  EXPECT_TRUE(*initial == first);
  EXPECT_EQ(source->get_certificate(), initial);
  write_file(key_path_, second.private_key);
  EXPECT_EQ(source->get_certificate(), initial);
  std::filesystem::remove(chain_path_);
  EXPECT_EQ(source->get_certificate(), initial);
  write_file(chain_path_, second.chain.substr(0, second.chain.size() - 100));
  EXPECT_EQ(source->get_certificate(), initial);
  write_file(chain_path_, second.chain);
  EXPECT_TRUE(*source->get_certificate() == second);
}

TEST_F(CertificateSourceTest, NamesTheCauseOfAnInvalidPair) {
  const Certificate first = generate_certificate();
  const Certificate second = generate_certificate();
  const std::string encrypted_key = run_shell_checked(
      R"(openssl pkey -in "$1/new.key" -aes256 -passout pass:secret)", {directory_.get_path()});
  const std::vector<std::pair<Certificate, const char*>> cases = {
      {{"", first.private_key}, "no complete chain"},
      {{first.private_key, first.chain}, "no complete chain"},
      {{second.chain, encrypted_key}, "no unencrypted"},
      {{first.chain, second.private_key}, "does not belong"}};
  for (const auto& [certificate, message] : cases) {
    const auto source = open_source(certificate);
    ASSERT_ERRNO(source, EINVAL);
    EXPECT_THAT(source.error().message, testing::HasSubstr(message));
  }
  EXPECT_ERRNO(AccessServices::open({.tls_key_file = key_path_}), EINVAL);
}

TEST(AccessLogTest, WritesOneLineOfJsonAndFollowsRotation) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "log";
  EXPECT_ERRNO(AccessLog::open(path / "missing"), ENOENT);
  auto log = REQUIRE(AccessLog::open(path));
  log->add_record({"http", "127.0.0.1:1", "ci", "PUT", "/a\n\"\\\xff", 201, 5, 0,
                   std::chrono::milliseconds(2)});
  ASSERT_TRUE(wait_until([&] { return read_file(path).ends_with('\n'); }));
  auto record = nlohmann::json::parse(read_file(path));
  EXPECT_THAT(record["time"].get<std::string>(),
              testing::MatchesRegex("20[-0-9]{8}T[:0-9]{8}\\.[0-9]{3}Z"));
  record.erase("time");
  EXPECT_EQ(record, R"({"protocol":"http","client":"127.0.0.1:1","token":"ci","method":"PUT",
      "path":"/a%0A%22%5C%FF","status":201,"received_bytes":5,"sent_bytes":0,"duration_us":2000})"_json);

  std::filesystem::rename(path, directory.get_path() / "log.1");
  log->add_record({"grpc", "", "", "Read", "/b"});
  log.reset();
  EXPECT_EQ(nlohmann::json::parse(read_file(path))["path"], "/b");
}

}  // namespace
}  // namespace poolfs::test
