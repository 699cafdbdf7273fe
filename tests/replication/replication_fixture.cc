#include "replication_fixture.h"

#include <spdlog/sinks/basic_file_sink.h>
#include <spdlog/spdlog.h>

namespace poolfs::test {
namespace {

constexpr uint64_t kNameCount = 32;

std::string get_name(uint64_t index) { return fmt::format("file{}", index % kNameCount); }

std::string make_content(uint64_t index) {
  std::string content;
  while (content.size() < (index % 4 == 0 ? 400'000 : 100)) content += fmt::format("{},", index);
  return content;
}

}  // namespace

void TestServer::start_process(std::vector<std::string> arguments) {
  process_ = spawn_poolfs(std::move(arguments));
  wait_for_match([this] { return process_->read_standard_output(); }, "(listening on)");
}

void TestServer::stop_process(int signal_number) {
  if (!process_) return;
  process_->send_signal(signal_number);
  const auto result = std::exchange(process_, nullptr)->wait_for_exit(kCommandTimeout);
  ASSERT_OK(result);
  EXPECT_EQ(result->exit_status, signal_number == SIGKILL ? 128 + SIGKILL : 0);
  if (testing::Test::HasFailure()) fmt::print(stderr, "{}\n", result->standard_error);
}

void TestServer::wait_for_message(const std::string& text) const {
  wait_for_match([this] { return process_->read_standard_error(); }, ("(" + text + ")").c_str());
}

HostLog::HostLog() {
  spdlog::default_logger()->sinks().push_back(
      std::make_shared<spdlog::sinks::basic_file_sink_mt>(path_.string()));
}

HostLog::~HostLog() { spdlog::default_logger()->sinks().pop_back(); }

void HostLog::wait_for_message(const std::string& text, size_t expected_count) const {
  const auto has_messages = [&] {
    spdlog::default_logger()->flush();
    const std::string log = read_file(path_);
    size_t count = 0;
    for (size_t offset = log.find(text); offset != std::string::npos;
         offset = log.find(text, offset + 1)) {
      ++count;
    }
    return count >= expected_count;
  };
  if (!wait_until(has_messages)) {
    throw std::runtime_error(fmt::format("fewer than {} hosts logged '{}'", expected_count, text));
  }
}

TestHost join_pool(const std::string& url) {
  const auto pool = REQUIRE(open_pool(url, {.reconnect_timeout = std::chrono::seconds(60)}));
  return TestHost(REQUIRE(FileSystem::join(pool)));
}

MemberReport fetch_member(const std::string& url, size_t member_index) {
  return fetch_member_report(REQUIRE(parse_pool_url(url)).members.at(member_index),
                             REQUIRE(load_token_key({})));
}

Workload::Workload(const std::string& url)
    : writer_(join_pool(url)),
      reader_(join_pool(url)),
      thread_([this](const std::stop_token& stop_token) {
        for (; !stop_token.stop_requested(); ++file_count_) {
          ASSERT_OK(publish_file(file_count_));
          std::this_thread::sleep_for(std::chrono::milliseconds(2));
        }
      }) {
  wait_for_progress();
}

Result<void> Workload::publish_file(uint64_t index) const {
  const std::string content = make_content(index);
  TRY(writer_.write_file("temporary", content));
  TRY(writer_.rename("temporary", get_name(index)));
  if (TRY(reader_.read_file(get_name(index))) == content) return {};
  return make_error(EBADMSG, "version {} of {} has wrong content", index, get_name(index));
}

void Workload::wait_for_progress() const {
  const uint64_t expected_count = file_count_ + 5;
  if (!wait_until([&] { return file_count_ >= expected_count; })) {
    throw std::runtime_error("the workload makes no progress");
  }
}

uint64_t Workload::finish_workload() {
  wait_for_progress();
  thread_ = {};
  writer_ = reader_ = {};
  return file_count_;
}

void expect_files(const std::string& url, uint64_t file_count) {
  run_poolfs_checked({"fsck", url});
  const TestHost host = join_pool(url);
  for (uint64_t index = file_count - std::min(file_count, kNameCount); index < file_count;
       ++index) {
    EXPECT_TRUE(REQUIRE(host.read_file(get_name(index))) == make_content(index)) << index;
  }
}

}  // namespace poolfs::test
