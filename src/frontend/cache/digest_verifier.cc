#include "frontend/cache/digest_verifier.h"

#include <fmt/format.h>

#include <array>

namespace poolfs {
namespace {

const EVP_MD* find_sha_function(size_t digit_count) {
  // Without an explicit fetch, OpenSSL searches its providers under a lock for each digest.
  static const std::array functions = {
      EVP_MD_fetch(nullptr, "SHA256", nullptr), EVP_MD_fetch(nullptr, "SHA1", nullptr),
      EVP_MD_fetch(nullptr, "SHA384", nullptr), EVP_MD_fetch(nullptr, "SHA512", nullptr)};
  for (const EVP_MD* function : functions) {
    if (std::cmp_equal(2 * EVP_MD_get_size(function), digit_count)) return function;
  }
  return nullptr;
}

}  // namespace

bool is_digest(std::string_view text) {
  return (text.size() == 40 || text.size() == 64 || text.size() == 96 || text.size() == 128) &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

DigestVerifier::DigestVerifier(std::string_view digest)
    : digest_(digest),
      has_sha_failed_(!sha_ || EVP_DigestInit(sha_.get(), find_sha_function(digest.size())) != 1) {
  blake3_hasher_init(&blake3_);
}

void DigestVerifier::add_data(std::span<const std::byte> data) {
  has_sha_failed_ = has_sha_failed_ || EVP_DigestUpdate(sha_.get(), data.data(), data.size()) != 1;
  if (may_be_blake3()) blake3_hasher_update(&blake3_, data.data(), data.size());
}

Result<void> DigestVerifier::check_digest(std::span<const std::byte> last_data) {
  std::array<uint8_t, EVP_MAX_MD_SIZE> hash{};
  const auto is_match = [&] {
    return fmt::format("{:02x}", fmt::join(std::span(hash).first(digest_.size() / 2), "")) ==
           digest_;
  };
  if (has_sha_failed_ || EVP_DigestUpdate(sha_.get(), last_data.data(), last_data.size()) != 1 ||
      EVP_DigestFinal(sha_.get(), hash.data(), nullptr) != 1) {
    return make_error(EIO, "OpenSSL cannot compute a digest of {} digits", digest_.size());
  }
  if (is_match()) return {};
  if (may_be_blake3()) {
    blake3_hasher_update(&blake3_, last_data.data(), last_data.size());
    blake3_hasher_finalize(&blake3_, hash.data(), BLAKE3_OUT_LEN);
    if (is_match()) return {};
  }
  return make_error(EINVAL, "the body does not have the SHA or BLAKE3 digest {}", digest_);
}

}  // namespace poolfs
