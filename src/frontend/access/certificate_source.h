#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <mutex>

#include "common/result.h"

namespace poolfs {

// In PEM. The key is unencrypted, and belongs to the first certificate of the chain.
struct Certificate {
  std::string chain;
  std::string private_key;

  bool operator==(const Certificate&) const = default;
};

// Follows a certificate file and a key file. While they are no valid pair, as between the
// replacement of the one and of the other, it keeps the previous pair. Thread-safe.
class CertificateSource {
 public:
  static Result<std::unique_ptr<CertificateSource>> open(
      const std::filesystem::path& certificate_file, const std::filesystem::path& key_file,
      std::chrono::milliseconds reload_interval = std::chrono::seconds(1));

  // Call it for each handshake, or periodically. The pointer changes only with the content. Reads
  // the files at most once in each `reload_interval`.
  std::shared_ptr<const Certificate> get_certificate();

 private:
  CertificateSource() = default;
  Result<void> reload_files();

  std::filesystem::path certificate_file_;
  std::filesystem::path key_file_;
  std::chrono::milliseconds reload_interval_{};
  std::mutex mutex_;
  std::shared_ptr<const Certificate> certificate_;
  std::chrono::steady_clock::time_point next_reload_time_{};
  std::string last_warning_;
};

}  // namespace poolfs
