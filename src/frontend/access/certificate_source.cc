#include "frontend/access/certificate_source.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "common/os/file_descriptor.h"

namespace poolfs {
namespace {

constexpr off_t kMaxFileSize = 1 << 20;

template <typename T, auto kFree>
using OpenSslPointer = std::unique_ptr<T, decltype([](T* object) { kFree(object); })>;

Result<std::string> read_pem_file(const char* option, const std::filesystem::path& path) {
  const std::string context = fmt::format("{} {}", option, path.native());
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (!file.is_valid() || fstat(file.get(), &status) != 0) return make_system_error(context);
  if (!S_ISREG(status.st_mode) || status.st_size > kMaxFileSize)
    return make_error(EINVAL, "{}: not a regular file of up to {} bytes", context, kMaxFileSize);
  std::string content(status.st_size, '\0');
  const ssize_t size = read(file.get(), content.data(), content.size());
  if (size < 0) return make_system_error(context);
  content.resize(size);
  return content;
}

// Without this callback, OpenSSL would prompt on the terminal.
int refuse_password(char*, int, int, void*) { return -1; }

Result<void> check_certificate(const Certificate& certificate) {
  using Input = OpenSslPointer<BIO, BIO_free>;
  using X509Pointer = OpenSslPointer<X509, X509_free>;
  const auto open_input = [](const std::string& text) {
    return Input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  };
  const Input chain = open_input(certificate.chain);
  const auto read_certificate = [&] {
    return X509Pointer(PEM_read_bio_X509(chain.get(), nullptr, refuse_password, nullptr));
  };
  const X509Pointer leaf = read_certificate();
  while (leaf && read_certificate()) {
  }
  if (!leaf || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE)
    return make_error(EINVAL, "--tls-cert is no complete chain of PEM certificates");
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(PEM_read_bio_PrivateKey(
      open_input(certificate.private_key).get(), nullptr, refuse_password, nullptr));
  if (!key) return make_error(EINVAL, "--tls-key is no unencrypted PEM private key");
  if (X509_check_private_key(leaf.get(), key.get()) != 1)
    return make_error(EINVAL, "--tls-key does not belong to the first certificate of --tls-cert");
  return {};
}

}  // namespace

Result<std::unique_ptr<CertificateSource>> CertificateSource::open(
    const std::filesystem::path& certificate_file, const std::filesystem::path& key_file,
    std::chrono::milliseconds reload_interval) {
  if (certificate_file.empty() || key_file.empty())
    return make_error(EINVAL, "TLS needs both --tls-cert and --tls-key");
  std::unique_ptr<CertificateSource> source(new CertificateSource);
  // A daemon changes its working directory.
  source->certificate_file_ = std::filesystem::absolute(certificate_file);
  source->key_file_ = std::filesystem::absolute(key_file);
  source->reload_interval_ = reload_interval;
  TRY(source->reload_files());
  return source;
}

Result<void> CertificateSource::reload_files() {
  next_reload_time_ = std::chrono::steady_clock::now() + reload_interval_;
  Certificate certificate{.chain = TRY(read_pem_file("--tls-cert", certificate_file_)),
                          .private_key = {}};
  certificate.private_key = TRY(read_pem_file("--tls-key", key_file_));
  if (certificate_ && *certificate_ == certificate) return {};
  const Result<void> result = check_certificate(certificate);
  // The calling thread's next TLS operation would report the remaining errors as its own.
  ERR_clear_error();
  TRY(result);
  if (certificate_) spdlog::info("reloaded the certificate {:?}", certificate_file_.native());
  certificate_ = std::make_shared<const Certificate>(std::move(certificate));
  return {};
}

std::shared_ptr<const Certificate> CertificateSource::get_certificate() {
  const std::lock_guard lock(mutex_);
  if (std::chrono::steady_clock::now() >= next_reload_time_) {
    const Result<void> result = reload_files();
    const std::string warning = result ? "" : describe_error(result.error());
    if (std::exchange(last_warning_, warning) != warning && !result)
      spdlog::warn("keeping the previous certificate: {}", warning);
  }
  return certificate_;
}

}  // namespace poolfs
