#pragma once

#include <chrono>
#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <stop_token>

#include "common/os/file_descriptor.h"
#include "common/result.h"
#include "common/thread/thread_group.h"

namespace poolfs {

// The fields may hold any bytes. None may hold a credential, so `path` has no query.
struct AccessRecord {
  std::string_view protocol;  // "http" or "grpc".
  std::string_view client_address;
  std::string_view token_name;
  std::string_view method;
  std::string_view path;
  int status = 0;  // The protocol's own code.
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
  std::chrono::nanoseconds duration{};
};

// Appends one line of JSON for each request to a file, and reopens the file after it was renamed or
// removed. Thread-safe.
class AccessLog {
 public:
  // Starts a thread. A `path` of "-" means stdout.
  static Result<std::unique_ptr<AccessLog>> open(const std::filesystem::path& path);
  AccessLog(const AccessLog&) = delete;
  AccessLog& operator=(const AccessLog&) = delete;
  // Writes the remaining records, but waits at most kCloseTimeout for the reader of a pipe.
  ~AccessLog();

  // Makes no system call. Drops the record if the file lags by kMaxBufferSize.
  void add_record(const AccessRecord& record);

 private:
  static constexpr size_t kMaxBufferSize = size_t{16} << 20;
  static constexpr std::chrono::milliseconds kFlushInterval{100};
  static constexpr std::chrono::seconds kCloseTimeout{2};

  AccessLog() = default;
  // The result becomes ready after the last write.
  Result<std::future<void>> start_writer();
  Result<void> reopen_file();
  Result<void> write_text(std::string_view text);
  void flush_buffer();

  std::filesystem::path path_;  // Empty for stdout.
  FileDescriptor file_;
  std::chrono::steady_clock::time_point next_warning_time_{};
  bool has_partial_line_ = false;  // A write has failed within a record.
  std::mutex mutex_;
  std::string buffer_;
  bool has_dropped_records_ = false;
  std::stop_source close_source_;
  std::future<void> writer_end_;
  ThreadGroup writer_;
};

}  // namespace poolfs
