#include "pool/protocol/handshake.h"

#include <sodium.h>
#include <sys/stat.h>

#include <fstream>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

namespace poolfs {
namespace {

constexpr size_t kMinTokenSize = 16;
constexpr size_t kMaxTokenFileSize = 4096;

enum class Role : uint8_t { kClient = 1, kServer };

template <WireValue... Fields>
Proof compute_proof(const TokenKey& key, const Fields&... fields) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, key.data(), key.size());
  (crypto_auth_hmacsha256_update(&state, reinterpret_cast<const uint8_t*>(&fields), sizeof(fields)),
   ...);
  Proof proof{};
  crypto_auth_hmacsha256_final(&state, proof.data());
  return proof;
}

Proof compute_client_proof(const TokenKey& key, const Challenge& challenge,
                           const ClientHello& client_hello) {
  return compute_proof(key, Role::kClient, challenge, client_hello.version, client_hello.identity,
                       client_hello.latest_point, client_hello.nonce);
}

bool is_equal_proof(const Proof& left, const Proof& right) {
  return crypto_verify_32(left.data(), right.data()) == 0;
}

Nonce generate_nonce() {
  Nonce nonce{};
  randombytes_buf(nonce.data(), nonce.size());
  return nonce;
}

// Reads only the field that every protocol version has at this position.
Result<void> check_version(FrameReader& reader, uint64_t max_version) {
  const auto version = TRY(reader.read_value<uint64_t>());
  if (version >= kLowestProtocolVersion && version <= max_version) return {};
  return make_error(
      EPROTONOSUPPORT,
      "the peer speaks protocol version {}, and this poolfs versions {} to {}; upgrade the "
      "older one",
      version, kLowestProtocolVersion, get_highest_protocol_version());
}

tl::unexpected<Error> make_refusal_error(RefusalCause cause) {
  if (cause == RefusalCause::kPoolOverwritten) {
    return make_error(
        EACCES,
        "the server reports an overwritten pool, but could not prove that it has the token");
  }
  if (cause == RefusalCause::kUnsupportedVersion) {
    return make_error(EPROTONOSUPPORT,
                      "the server no longer speaks protocol version {}; upgrade this poolfs",
                      get_highest_protocol_version());
  }
  if (cause == RefusalCause::kNotPrimary)
    return make_error(kNotPrimary, "the replica is not the primary");
  if (cause == RefusalCause::kWrongUser) {
    return make_error(EACCES,
                      "a server without a token admits only root and the owner of its pool; run as "
                      "one of them, or give both sides the same --token-file");
  }
  return make_error(EACCES,
                    "the server refused the token; give --token-file the same token as the server, "
                    "or omit it if the server has none");
}

// A pipe can be read only once, but a command may open several pools or listeners with its token.
Result<std::string> read_token_file(const std::filesystem::path& token_file) {
  static std::mutex mutex;
  static std::map<std::pair<dev_t, ino_t>, std::string> pipe_contents;
  struct stat status {};
  const bool is_pipe = stat(token_file.c_str(), &status) == 0 && S_ISFIFO(status.st_mode);
  const std::pair pipe_id(status.st_dev, status.st_ino);
  std::unique_lock lock(mutex, std::defer_lock);
  if (is_pipe) {
    lock.lock();
    if (pipe_contents.contains(pipe_id)) return pipe_contents[pipe_id];
  }
  std::string content(kMaxTokenFileSize + 1, '\0');
  std::ifstream stream(token_file, std::ios::binary);
  stream.read(content.data(), std::ssize(content));
  if (!stream.is_open() || stream.bad()) {
    return make_system_error(fmt::format("token file {}", token_file.string()));
  }
  content.resize(static_cast<size_t>(stream.gcount()));
  if (is_pipe) pipe_contents[pipe_id] = content;
  return content;
}

}  // namespace

Result<std::string> read_token(const std::filesystem::path& token_file) {
  const std::string content = TRY(read_token_file(token_file));
  const bool is_too_long = content.size() > kMaxTokenFileSize;

  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  constexpr std::string_view kWhiteSpace = " \t\r\n";
  std::string_view token = content;
  if (token.starts_with(kByteOrderMark)) token.remove_prefix(kByteOrderMark.size());
  token = token.substr(0, token.find_last_not_of(kWhiteSpace) + 1);
  token.remove_prefix(std::min(token.find_first_not_of(kWhiteSpace), token.size()));
  if (is_too_long || token.size() < kMinTokenSize) {
    return make_error(
        EINVAL,
        "token file {}: a token must have {} to {} bytes; create one with `head -c 32 "
        "/dev/urandom | base64`",
        token_file.string(), kMinTokenSize, kMaxTokenFileSize);
  }
  return std::string(token);
}

Result<std::string> read_http_token(const std::filesystem::path& token_file) {
  std::string token = TRY(read_token(token_file));
  if (token.find_first_of(std::string_view("\r\n\0", 3)) == std::string::npos) return token;
  return make_error(
      EINVAL,
      "token file {}: an HTTP token cannot contain a line break or a NUL; write it on one line",
      token_file.string());
}

struct TokenKeySource {
  const std::filesystem::path path;
  std::array<uint8_t, 32> key;
  std::mutex mutex{};  // Guards `key`.
};

TokenKey TokenKey::get_current_key() const {
  if (!source) return *this;
  const std::lock_guard lock(source->mutex);
  return {source->key, {}, source};
}

std::optional<TokenKey> TokenKey::load_fallback_key() const {
  if (second_key) return get_second_key();
  std::error_code error;
  if (!source || !std::filesystem::is_regular_file(source->path, error)) return std::nullopt;
  const Result<TokenKey> key = read_token(source->path).map(derive_token_key);
  if (!key || std::ranges::equal(*key, *this)) return std::nullopt;
  const std::lock_guard lock(source->mutex);
  std::ranges::copy(*key, source->key.begin());
  return *key;
}

Result<TokenKey> load_token_key(const std::filesystem::path& token_file,
                                const std::filesystem::path& second_token_file) {
  if (sodium_init() < 0) return make_error(EIO, "cannot initialize libsodium");
  if (token_file.empty()) return derive_token_key("");
  TokenKey key = derive_token_key(TRY(read_token(token_file)));
  if (!second_token_file.empty()) {
    key.second_key = derive_token_key(TRY(read_token(second_token_file)));
  } else if (std::error_code error; std::filesystem::is_regular_file(token_file, error)) {
    // A daemon changes its working directory.
    key.source.reset(new TokenKeySource{std::filesystem::absolute(token_file, error), key});
  }
  return key;
}

TokenKey derive_token_key(std::string_view token) {
  TokenKey key{};
  crypto_hash_sha256(key.data(), reinterpret_cast<const uint8_t*>(token.data()), token.size());
  return key;
}

uint64_t generate_random_id() {
  uint64_t id = 0;
  while (id == 0) randombytes_buf(&id, sizeof(id));
  return id;
}

Challenge make_challenge() { return {.nonce = generate_nonce()}; }

Result<Challenge> decode_challenge(const Frame& frame) {
  FrameReader reader(frame.body);
  if (TRY(reader.read_value<decltype(Challenge::magic)>()) != Challenge{}.magic) {
    return make_error(EPROTO, "the challenge has a wrong magic number");
  }
  TRY(check_version(reader, UINT64_MAX));
  return decode_message<Challenge>(FrameType::kChallenge, frame);
}

ClientHello make_client_hello(const TokenKey& key, const Challenge& challenge,
                              const ConnectionIdentity& identity,
                              const HistoryPoint& latest_point) {
  ClientHello client_hello{.version = std::min(challenge.version, get_highest_protocol_version()),
                           .identity = identity,
                           .latest_point = latest_point,
                           .nonce = generate_nonce()};
  client_hello.proof = compute_client_proof(key, challenge, client_hello);
  return client_hello;
}

Result<ClientHello> verify_client_hello(const TokenKey& key, const Challenge& challenge,
                                        const Frame& frame) {
  TRY(expect_frame_type(frame, FrameType::kClientHello));
  FrameReader reader(frame.body);
  TRY(check_version(reader, challenge.version));
  const auto client_hello = TRY(decode_message<ClientHello>(FrameType::kClientHello, frame));
  if (!is_equal_proof(client_hello.proof, compute_client_proof(key, challenge, client_hello))) {
    return make_error(EACCES, "the client has a wrong token");
  }
  return client_hello;
}

TokenKey select_client_key(const TokenKey& key, const Challenge& challenge, const Frame& frame) {
  const bool has_second_key =
      key.second_key && verify_client_hello(key.get_second_key(), challenge, frame);
  return has_second_key ? key.get_second_key() : key;
}

bool is_token_refusal(const Frame& frame) {
  return frame.type == FrameType::kRefusal &&
         FrameReader(frame.body).read_value<RefusalCause>() == RefusalCause::kWrongToken;
}

OverwriteRefusal sign_overwrite_refusal(const TokenKey& key, const ClientHello& client_hello) {
  return {.proof = compute_proof(key, Role::kServer, client_hello, RefusalCause::kPoolOverwritten)};
}

ServerHello sign_server_hello(const TokenKey& key, const ClientHello& client_hello,
                              ServerHello server_hello) {
  server_hello.proof =
      compute_proof(key, Role::kServer, client_hello, server_hello.pool_size, server_hello.run_id,
                    server_hello.retained_position, server_hello.epoch);
  return server_hello;
}

Result<ServerHello> verify_server_hello(const TokenKey& key, const ClientHello& client_hello,
                                        const Frame& frame) {
  if (frame.type == FrameType::kRefusal) {
    const auto refusal = decode_message<OverwriteRefusal>(FrameType::kRefusal, frame);
    if (refusal &&
        is_equal_proof(refusal->proof, sign_overwrite_refusal(key, client_hello).proof)) {
      return make_error(
          ESTALE,
          "the server's pool was overwritten with an older copy or another pool while "
          "it was served, and the server must be restarted");
    }
    return make_refusal_error(TRY(FrameReader(frame.body).read_value<RefusalCause>()));
  }
  const auto server_hello = TRY(decode_message<ServerHello>(FrameType::kServerHello, frame));
  if (!is_equal_proof(server_hello.proof,
                      sign_server_hello(key, client_hello, server_hello).proof)) {
    return make_error(EACCES, "the server could not prove that it has the token");
  }
  return server_hello;
}

}  // namespace poolfs
