// A slow host's operations end within a bounded number of attempts, however fast another host
// changes the same file.
#include <thread>

#include "remote/fault_proxy.h"
#include "remote/file_system_fixture.h"
#include "support/test_pool.h"
#include "txn/priority_request.h"

namespace poolfs::test {
namespace {

constexpr size_t kRecordSize = 100;
// Up to 16 conflicts precede a priority request. Its timeout grows with each further one.
constexpr uint64_t kMaxRetryCount = 16 + 20;

std::string make_record(uint64_t offset) { return fmt::format("{:099}\n", offset / kRecordSize); }

class StarvationTest : public FileSystemFixture {
 protected:
  void SetUp() override {
    create_pool({.size = uint64_t{1} << 30, .max_entries = 100'000, .max_hosts = 4});
    proxy_.emplace(server_->get_address());
    fast_host_ = join_mapped_host();
    slow_host_ = join_host(proxy_->get_url());
    std::string content;
    while (content.size() < kInitialSize) content += make_record(content.size());
    REQUIRE(fast_host_.write_file("log", content));
    file_ = REQUIRE(slow_host_.open("log", O_RDWR));
    proxy_->set_delay(std::chrono::milliseconds(2));
  }

  void TearDown() override {
    writer_ = {};
    proxy_->set_delay({});
  }

  // Calls `change` about every 100 microseconds.
  void start_writer(const std::function<void(File&)>& change) {
    writer_ = std::jthread([this, change](const std::stop_token& stop_token) {
      File file = REQUIRE(fast_host_.open("log", O_WRONLY));
      for (; !stop_token.stop_requested(); ++change_count_, change_count_.notify_all()) {
        change(file);
        std::this_thread::sleep_for(std::chrono::microseconds(50));
      }
    });
    change_count_.wait(0);
  }

  void start_appender() {
    start_writer([](File& file) { REQUIRE(append_string(file, make_record(0))); });
  }

  uint64_t count_events(Counter counter, const std::function<void()>& operation) {
    change_count_.wait(change_count_);
    const uint64_t initial_count = slow_host_->get_counter(counter);
    operation();
    return slow_host_->get_counter(counter) - initial_count;
  }

  void expect_bounded_retries(const char* description, const std::function<void()>& operation) {
    for (int index = 0; index < 5; ++index) {
      EXPECT_LE(count_events(Counter::kRetries, operation), kMaxRetryCount) << description;
    }
  }

  static constexpr size_t kInitialSize = 10'000 * kRecordSize;

  std::optional<FaultProxy> proxy_;
  TestHost fast_host_;
  TestHost slow_host_;
  std::optional<File> file_;
  std::atomic<uint64_t> change_count_ = 0;
  std::jthread writer_;
};

TEST_F(StarvationTest, ReadersBesideAnAppenderNeverDelayIt) {
  start_appender();
  const auto read_file = [&] {
    const Attributes attributes = REQUIRE(slow_host_->lookup_path({}, "log"));
    EXPECT_GE(REQUIRE(slow_host_->get_attributes({}, attributes.inode)).size, attributes.size);
    File file = REQUIRE(slow_host_->open({}, attributes.inode, O_RDONLY));
    EXPECT_EQ(REQUIRE(read_string(file, 500'000, kRecordSize)), make_record(500'000));
  };
  EXPECT_EQ(count_events(Counter::kAnnouncements, read_file), 0);
}

TEST_F(StarvationTest, ReadOfTheLastRecordBesideAnAppender) {
  start_appender();
  expect_bounded_retries("tail", [&] {
    const uint64_t size = REQUIRE(slow_host_->lookup_path({}, "log")).size;
    const std::string tail = REQUIRE(read_string(*file_, size - kRecordSize, size_t{1} << 20));
    EXPECT_TRUE(tail.starts_with(make_record(0)) && tail.ends_with(make_record(0)));
  });
}

TEST_F(StarvationTest, MappedReadOfALargeFileBesideAnAppender) {
  constexpr uint64_t kPartCount = 64;
  const std::string part = generate_content(1, kMaxAtomicWriteSize);
  file_.reset();
  slow_host_ = join_mapped_host();
  File file = REQUIRE(slow_host_.open("log", O_RDWR | O_TRUNC));
  for (uint64_t index = 0; index < kPartCount; ++index) REQUIRE(append_string(file, part));
  start_writer([](File& log) {
    for (int count = 0; count < 1000; ++count) REQUIRE(append_string(log, "x"));
  });
  const uint64_t retry_count = count_events(Counter::kRetries, [&] {
    for (uint64_t index = 0; index < kPartCount; ++index) {
      EXPECT_TRUE(REQUIRE(read_string(file, index * part.size(), part.size())) == part) << index;
    }
  });
  fmt::print("{} retries for {} parts\n", retry_count, kPartCount);
  EXPECT_LE(retry_count, kPartCount * kMaxRetryCount);
}

TEST_F(StarvationTest, ChangesBesideAnAppender) {
  start_appender();
  const std::string own_record(kRecordSize, 'x');
  expect_bounded_retries("append", [&] { REQUIRE(append_string(*file_, own_record)); });
  uint32_t mode = 0600;
  expect_bounded_retries("chmod", [&] { REQUIRE(file_->set_attributes({}, {.mode = ++mode})); });
  std::string name = "log";
  expect_bounded_retries("rename", [&] {
    REQUIRE(slow_host_->rename({}, kRootInode, name, kRootInode, name + "+"));
    name += "+";
  });
  writer_ = {};
  EXPECT_EQ(std::ranges::count(REQUIRE(fast_host_.read_file(name)), 'x'), 5 * kRecordSize);
}

TEST_F(StarvationTest, ReadBesideAnOverwriterIsNeverTorn) {
  constexpr size_t kSize = 16 * kBlockSize;
  start_writer([byte = 'a'](File& file) mutable {
    byte = byte == 'z' ? 'a' : static_cast<char>(byte + 1);
    REQUIRE(write_string(file, 0, std::string(kSize, byte)));
  });
  expect_bounded_retries("read", [&] {
    const std::string content = REQUIRE(read_string(*file_, 0, kSize));
    EXPECT_EQ(std::ranges::count(content, content.front()), kSize);
  });
}

TEST_F(StarvationTest, PriorityRequestOfADeadHostDelaysOneCommit) {
  const auto pool_context = REQUIRE(attach_pool(memory_, get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  const Layout& layout = pool_context->layout;
  const auto count_priority_requests = [&] {
    std::array<Word, PriorityRequest::kWordCount> words;
    auto load = PoolOperation::make_load(PriorityRequest::get_address(layout), words);
    REQUIRE(connection.execute({&load, 1}));
    return words.size() - std::ranges::count(words, 0, &Word::value);
  };
  const uint32_t line = file_->get_initial_attributes().serial_number - kFirstOverlaySerialNumber;
  const PoolOffset change_time =
      get_word_address(layout.get_unit(Heap::kLine, line), kChangeTimeWord);
  REQUIRE(PriorityRequest(connection).publish_words({}, {&change_time, 1}, std::chrono::hours(1)));

  REQUIRE(fast_host_.write_file("other", "content"));
  EXPECT_EQ(count_priority_requests(), 1);
  REQUIRE(fast_host_.write_file("log", "content"));
  EXPECT_EQ(count_priority_requests(), 0);
}

}  // namespace
}  // namespace poolfs::test
