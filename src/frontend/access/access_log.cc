#include "frontend/access/access_log.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/thread/interruptible_sleep.h"

namespace poolfs {
namespace {

constexpr size_t kMaxFieldSize = 4096;

// Percent-encodes each byte that is not printable ASCII or that JSON would have to escape.
std::string encode_field(std::string_view text) {
  std::string result;
  for (const unsigned char byte : text.substr(0, kMaxFieldSize)) {
    if (byte < ' ' || byte > '~' || byte == '"' || byte == '\\') {
      result += fmt::format("%{:02X}", byte);
    } else {
      result += static_cast<char>(byte);
    }
  }
  return result;
}

std::string format_record(const AccessRecord& record) {
  using namespace std::chrono;
  const auto time = floor<milliseconds>(system_clock::now());
  const year_month_day date(floor<days>(time));
  const hh_mm_ss clock_time(time - floor<days>(time));
  return fmt::format(
      R"({{"time":"{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z","protocol":"{}","client":"{}",)"
      R"("token":"{}","method":"{}","path":"{}","status":{},"received_bytes":{},"sent_bytes":{},)"
      R"("duration_us":{}}})"
      "\n",
      static_cast<int>(date.year()), static_cast<unsigned>(date.month()),
      static_cast<unsigned>(date.day()), clock_time.hours().count(), clock_time.minutes().count(),
      clock_time.seconds().count(), clock_time.subseconds().count(), encode_field(record.protocol),
      encode_field(record.client_address), encode_field(record.token_name),
      encode_field(record.method), encode_field(record.path), record.status, record.received_bytes,
      record.sent_bytes, duration_cast<microseconds>(record.duration).count());
}

}  // namespace

Result<std::unique_ptr<AccessLog>> AccessLog::open(const std::filesystem::path& path) {
  std::unique_ptr<AccessLog> log(new AccessLog);
  // A daemon changes its working directory.
  if (path != "-") log->path_ = std::filesystem::absolute(path);
  TRY(log->reopen_file());
  log->writer_end_ = TRY(log->start_writer());
  return log;
}

Result<std::future<void>> AccessLog::start_writer() {
  auto end = std::make_shared<std::promise<void>>();
  std::future<void> result = end->get_future();
  TRY(writer_.spawn_thread("access-log", [this, end] {
    while (sleep_unless_stopped(kFlushInterval, close_source_.get_token())) flush_buffer();
    flush_buffer();
    end->set_value();
  }));
  return result;
}

AccessLog::~AccessLog() {
  close_source_.request_stop();
  if (writer_end_.valid()) writer_end_.wait_for(kCloseTimeout);
  writer_.stop_threads();
}

void AccessLog::add_record(const AccessRecord& record) {
  const std::string line = format_record(record);
  const std::lock_guard lock(mutex_);
  if (buffer_.size() < kMaxBufferSize) {
    buffer_ += line;
  } else {
    has_dropped_records_ = true;
  }
}

Result<void> AccessLog::reopen_file() {
  struct stat open_status {};
  struct stat path_status {};
  if (path_.empty() ||
      (fstat(file_.get(), &open_status) == 0 && stat(path_.c_str(), &path_status) == 0 &&
       open_status.st_dev == path_status.st_dev && open_status.st_ino == path_status.st_ino)) {
    return {};
  }
  FileDescriptor file(::open(path_.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0640));
  if (!file.is_valid()) return make_system_error("--access-log " + path_.native());
  file_ = std::move(file);
  return {};
}

// If the path cannot be opened again, `text` goes to the previous file.
Result<void> AccessLog::write_text(std::string_view text) {
  Result<void> reopen_result = reopen_file();
  while (!text.empty()) {
    const ssize_t size =
        write(path_.empty() ? STDOUT_FILENO : file_.get(), text.data(), text.size());
    if (size < 0 && errno != EINTR) return make_system_error("records were dropped");
    if (size > 0) has_partial_line_ = text[size - 1] != '\n';
    text.remove_prefix(std::max<ssize_t>(size, 0));
    if (!text.empty() && writer_.is_stopping())
      return make_error(ETIMEDOUT, "records were dropped, since the reader has not taken them");
  }
  return reopen_result;
}

void AccessLog::flush_buffer() {
  std::unique_lock lock(mutex_);
  std::string text = std::exchange(buffer_, {});
  const bool has_dropped_records = std::exchange(has_dropped_records_, false);
  lock.unlock();
  if (text.empty()) return;
  if (has_partial_line_) text.insert(0, 1, '\n');
  const Result<void> result = write_text(text);
  const auto now = std::chrono::steady_clock::now();
  if ((result && !has_dropped_records) || now < next_warning_time_) return;
  next_warning_time_ = now + std::chrono::minutes(1);
  spdlog::warn("access log: {}", result ? "records were dropped, since writes are too slow"
                                        : describe_error(result.error()));
}

}  // namespace poolfs
