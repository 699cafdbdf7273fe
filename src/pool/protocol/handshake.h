// Mutual challenge and response between a client and the memory server.
//
// The handshake also runs without a token, with a well-known key: the fresh nonce then still keeps
// the recorded bytes of an old connection from being accepted on a new one.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "pool/integrity/batch_history.h"
#include "pool/level.h"
#include "pool/protocol/wire_format.h"

namespace poolfs {

// The version of level 0. Level N has this version plus N. A connection uses the highest version
// that both ends speak.
inline constexpr uint64_t kLowestProtocolVersion = 5;
inline uint64_t get_highest_protocol_version() {
  return kLowestProtocolVersion + get_highest_level();
}

using Nonce = std::array<uint8_t, 32>;
using Proof = std::array<uint8_t, 32>;

struct TokenKeySource;

// The hash of a token, which is the key of every proof.
struct TokenKey : std::array<uint8_t, 32> {
  // During a rotation, a server admits this key too, and tries it on a peer that refuses the first.
  std::optional<std::array<uint8_t, 32>> second_key{};
  // Set if the only token is from a regular file. All copies of the key share it.
  std::shared_ptr<TokenKeySource> source{};

  TokenKey get_second_key() const { return {second_key.value()}; }
  // Returns this key as of the last reload of its file.
  TokenKey get_current_key() const;
  // For a client whose key was refused. Returns the second key, or else that of the token file if
  // its content has changed.
  std::optional<TokenKey> load_fallback_key() const;
};

// Only a primary admits kBatches. Every value other than kControl means kBatches.
enum class ConnectionPurpose : uint64_t { kControl = UINT64_MAX - 1, kBatches };

// Names one TCP connection.
struct ConnectionIdentity {
  uint64_t incarnation = 0;
  uint64_t connection_id = 0;  // Random, and new in every attempt to connect.
  // A connection of the same incarnation, which the server closes before it answers, or 0.
  uint64_t replaced_id = 0;
  ConnectionPurpose purpose = ConnectionPurpose::kBatches;
};

// The same in every protocol version, since it precedes the negotiation.
struct Challenge {
  std::array<char, 8> magic{'p', 'o', 'o', 'l', 'f', 's', 'm', 's'};
  uint64_t version = get_highest_protocol_version();
  Nonce nonce{};
};

struct ClientHello {
  uint64_t version = kLowestProtocolVersion;  // Of the connection. First in every version.
  ConnectionIdentity identity;
  HistoryPoint latest_point;
  Nonce nonce{};
  Proof proof{};
};

struct ServerHello {
  uint64_t pool_size = 0;
  uint64_t run_id = 0;
  uint64_t retained_position =
      0;               // The pool's last position for the run that the ClientHello names.
  uint64_t epoch = 0;  // Changes when the server restarts or revokes the incarnation. Never 0.
  Proof proof{};
};

// The body of a refusal.
enum class RefusalCause : uint8_t {
  kWrongToken = 1,
  kWrongUser,
  kPoolOverwritten,
  kNotPrimary,
  kUnsupportedVersion
};

// The body for kPoolOverwritten. That cause ends a mount for good, so it needs a proof.
struct OverwriteRefusal {
  RefusalCause cause = RefusalCause::kPoolOverwritten;
  Proof proof{};
};

inline constexpr int kNotPrimary = EREMOTE;

static_assert(sizeof(Challenge) == 48 && sizeof(ClientHello) == 120 && sizeof(ServerHello) == 64);

TokenKey derive_token_key(std::string_view token);
// Returns the content of a token file, without surrounding white space.
Result<std::string> read_token(const std::filesystem::path& token_file);
// Also refuses a token that an HTTP header cannot hold.
Result<std::string> read_http_token(const std::filesystem::path& token_file);
// Hashes the tokens. An empty `token_file` gives the well-known key.
Result<TokenKey> load_token_key(const std::filesystem::path& token_file,
                                const std::filesystem::path& second_token_file = {});

// Never returns 0.
uint64_t generate_random_id();

Challenge make_challenge();
Result<Challenge> decode_challenge(const Frame& frame);

ClientHello make_client_hello(const TokenKey& key, const Challenge& challenge,
                              const ConnectionIdentity& identity,
                              const HistoryPoint& latest_point = {});
// Returns the one of the two keys with which the rest of the handshake must be verified and signed.
TokenKey select_client_key(const TokenKey& key, const Challenge& challenge, const Frame& frame);
// Fails with EACCES if the client has another token, and with EPROTONOSUPPORT for a version that
// this program does not speak.
Result<ClientHello> verify_client_hello(const TokenKey& key, const Challenge& challenge,
                                        const Frame& frame);

OverwriteRefusal sign_overwrite_refusal(const TokenKey& key, const ClientHello& client_hello);
// Returns `server_hello` with its proof.
ServerHello sign_server_hello(const TokenKey& key, const ClientHello& client_hello,
                              ServerHello server_hello);
bool is_token_refusal(const Frame& frame);
// Fails with ESTALE if the server's pool was overwritten, with kNotPrimary if it is a replica other
// than the primary, and with EACCES for another refusal or if the server has another token.
Result<ServerHello> verify_server_hello(const TokenKey& key, const ClientHello& client_hello,
                                        const Frame& frame);

}  // namespace poolfs
