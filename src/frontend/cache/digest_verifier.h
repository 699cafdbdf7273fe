#pragma once

#include <blake3.h>
#include <openssl/evp.h>

#include <memory>
#include <span>
#include <string>

#include "common/result.h"

namespace poolfs {

// True for lowercase hexadecimal text with the length of SHA-1, SHA-256, BLAKE3, SHA-384 or
// SHA-512.
bool is_digest(std::string_view text);

// A URL does not name its hash function, so this accepts each function of the digest's length.
class DigestVerifier {
 public:
  // `digest` must satisfy is_digest().
  explicit DigestVerifier(std::string_view digest);

  void add_data(std::span<const std::byte> data);
  // Fails with EINVAL on a mismatch. BLAKE3 reads `last_data` only if SHA-256 does not match.
  Result<void> check_digest(std::span<const std::byte> last_data);

 private:
  bool may_be_blake3() const { return digest_.size() == size_t{2} * BLAKE3_OUT_LEN; }

  std::string digest_;
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> sha_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
  bool has_sha_failed_;
  blake3_hasher blake3_;
};

}  // namespace poolfs
