// Feeds arbitrary bytes to both ends of the memory server's protocol. Besides memory errors, it
// finds a rejected frame that changes the pool, and a batch whose effect or result over the wire
// differs from its direct execution.
#include "protocol_fuzzer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "../request_bytes.h"
#include "server/session/host_session.h"

namespace poolfs::test {
namespace {

using Kind = PoolOperation::Kind;

void require_condition(bool condition, const char* description) {
  if (condition) return;
  fmt::print(stderr, "protocol fuzzer: violated: {}\n", description);
  std::abort();
}

// Sanitizers cannot see the interpreter's assembly, so guard words surround the pool.
struct GuardedPool {
  std::array<Word, 8> lower_guard{};
  std::array<Word, kFuzzedPoolSize / sizeof(Word)> words{};
  std::array<Word, 8> upper_guard{};

  PoolMemory get_memory() { return {std::as_writable_bytes(std::span(words)), false}; }
  bool operator==(const GuardedPool& other) const {
    return std::memcmp(this, &other, sizeof(other)) == 0;
  }
};

struct FuzzedServer {
  GuardedPool pool;
  ServerContext context{.memory = pool.get_memory(), .key = load_token_key({}).value()};
};

FuzzedServer& get_server() {
  static FuzzedServer server;
  return server;
}

// Returns nothing if `bytes` does not start with a complete frame.
std::optional<Frame> parse_frame(std::span<const std::byte> bytes) {
  FrameReader reader(bytes);
  const uint32_t body_size = reader.read_value<uint32_t>().value_or(UINT32_MAX);
  const Result<FrameType> type = reader.read_value<FrameType>();
  const auto body = reader.read_bytes(body_size);
  if (!type || !body) return std::nullopt;
  return Frame{*type, *body, bytes.subspan(kFrameHeaderSize + body_size)};
}

// A socket that transfers at most `transfer_size` bytes in a call, and nothing in every third.
struct MockStream final : ByteStream {
  size_t limit_size(size_t size) {
    return ++call_count % 3 == 0 ? 0 : std::min(size, transfer_size);
  }

  Result<size_t> receive_bytes(std::span<std::byte> space) override {
    const size_t size = limit_size(std::min(input.size(), space.size()));
    std::ranges::copy(input.first(size), space.begin());
    input = input.subspan(size);
    return size;
  }

  Result<size_t> send_bytes(std::span<const std::byte> bytes, bool /*has_more*/) override {
    bytes = bytes.first(limit_size(bytes.size()));
    output.insert(output.end(), bytes.begin(), bytes.end());
    return bytes.size();
  }

  size_t transfer_size = kMaxFrameBodySize;
  size_t call_count = 0;
  std::span<const std::byte> input;
  ByteBuffer output;
};

// Stops at an error, at the end of the input, or when a request has been answered.
Result<void> deliver_input(HostSession& session, MockStream& stream) {
  const ServerStatistics& statistics = get_server().context.statistics;
  const uint64_t initial_size = statistics.received_bytes;
  while (session.has_output() ||
         (!stream.input.empty() && statistics.received_bytes == initial_size)) {
    TRY(session.transfer_bytes(stream));
  }
  return {};
}

void authenticate_session(HostSession& session) {
  MockStream stream;
  require_condition(deliver_input(session, stream).has_value(), "the challenge is sent");
  const Challenge challenge = decode_challenge(parse_frame(stream.output).value()).value();
  ByteBuffer client_hello;
  encode_message(FrameType::kClientHello,
                 make_client_hello(get_server().context.key, challenge, {1, 1}), client_hello);
  stream.input = client_hello;
  require_condition(deliver_input(session, stream).has_value(), "a valid hello is accepted");
}

ByteBuffer attach_outputs(std::span<PoolOperation> batch) {
  size_t size = 0;
  for (const PoolOperation& operation : batch) size += operation.length;
  ByteBuffer outputs(size);
  std::span<std::byte> remaining = outputs;
  for (PoolOperation& operation : batch) {
    operation.output = remaining.data();
    operation.observed = operation.expected;
    remaining = remaining.subspan(operation.length);
  }
  return outputs;
}

// Starts a new batch at each separator. Returns the index of the first failure.
size_t execute_directly(const PoolMemory& memory, std::span<PoolOperation> operations) {
  size_t failed_index = operations.size();
  for (size_t first = 0, end = 1; end <= operations.size(); ++end) {
    const bool is_batch_end = end == operations.size() ||
                              (operations[end].kind == Kind::kFence && operations[end].is_required);
    if (!is_batch_end) continue;
    const size_t index = first + memory.execute(operations.subspan(first, end - first)).value();
    if (index < end) failed_index = std::min(failed_index, index);
    first = end;
  }
  return failed_index;
}

// Repeats `request` on `reference`, through the client's encoder and without the server, as far as
// its bulk data goes. Compares the results if there is a `reply`.
void repeat_request(const Frame& request, std::span<const std::byte> reply,
                    GuardedPool& reference) {
  std::vector<PoolOperation> remote_batch;
  if (!decode_batch(request, kFuzzedPoolSize, remote_batch)) {
    return require_condition(reply.empty(), "only a valid batch is answered");
  }
  ByteBuffer encoded;
  std::vector<PoolOperation> direct_batch;
  require_condition(encode_batch(remote_batch, encoded) &&
                        decode_batch(parse_frame(encoded).value(), kFuzzedPoolSize, direct_batch),
                    "a decoded batch can be encoded and decoded");
  attach_bulk_inputs(direct_batch, request.trailing_bytes);
  const ByteBuffer direct_outputs = attach_outputs(direct_batch);
  const size_t direct_index = execute_directly(reference.get_memory(), direct_batch);
  if (reply.empty()) return;

  const ByteBuffer remote_outputs = attach_outputs(remote_batch);
  std::vector<iovec> bulk_buffers;
  append_bulk_buffers(remote_batch, Kind::kRead, bulk_buffers);
  for (const iovec& buffer : bulk_buffers) {
    std::memcpy(buffer.iov_base, reply.data(), buffer.iov_len);
    reply = reply.subspan(buffer.iov_len);
  }
  require_condition(decode_batch_result(parse_frame(reply).value(), remote_batch).has_value() &&
                        find_failed_index(remote_batch) == direct_index,
                    "the same operation fails as in direct execution");
  // The server skips an operation that depends on a bulk read.
  if (!bulk_buffers.empty() && std::ranges::any_of(remote_batch, &PoolOperation::is_dependent))
    return;
  require_condition(remote_outputs == direct_outputs &&
                        std::ranges::equal(remote_batch, direct_batch, {}, &PoolOperation::observed,
                                           &PoolOperation::observed),
                    "the result equals that of direct execution");
}

void fuzz_server(std::span<const std::byte> bytes, size_t transfer_size, bool is_authenticated) {
  FuzzedServer& server = get_server();
  server.pool = {};
  GuardedPool reference;
  HostSession session(server.context, [] {});
  if (is_authenticated) authenticate_session(session);
  MockStream stream;
  stream.transfer_size = transfer_size;
  stream.input = bytes;
  for (bool is_open = true; is_open && !stream.input.empty();) {
    const std::span<const std::byte> input = stream.input;
    const uint64_t batch_count = get_fuzzed_batch_count();
    stream.output.clear();
    is_open = deliver_input(session, stream).has_value();
    if (get_fuzzed_batch_count() == batch_count) stream.output.clear();
    const std::optional<Frame> request =
        parse_frame(input.first(input.size() - stream.input.size()));
    if (is_open && request) repeat_request(*request, stream.output, reference);
    require_condition(server.pool == reference, "only accepted batches change the pool");
  }
  require_condition(session.is_authenticated() == is_authenticated, "no input authenticates");
  require_condition(reference.lower_guard == GuardedPool{}.lower_guard &&
                        reference.upper_guard == GuardedPool{}.upper_guard,
                    "no store lands outside the pool");
}

void fuzz_client(const Frame& frame) {
  const TokenKey& key = get_server().context.key;
  std::ignore = decode_challenge(frame);
  require_condition(!verify_server_hello(key, ClientHello{}, frame), "no input proves the token");
  std::vector<PoolOperation> batch{{.kind = Kind::kRead, .length = 3},
                                   {.kind = Kind::kCas, .is_required = true},
                                   {.kind = Kind::kLoad, .length = sizeof(Word)},
                                   {.kind = Kind::kCompare}};
  const ByteBuffer outputs = attach_outputs(batch);
  std::ignore = decode_batch_result(frame, batch);
}

void fuzz_protocol(FuzzMode mode, uint8_t parameter, std::span<const std::byte> bytes) {
  const size_t receive_size = parameter == 0 ? kMaxFrameBodySize : parameter;
  if (mode == FuzzMode::kServerFrame) {
    fuzz_client({.type = static_cast<FrameType>(parameter), .body = bytes});
  } else if (mode == FuzzMode::kBatchBody) {
    ByteBuffer request;
    FrameWriter writer(request, FrameType::kBatch);
    writer.append_bytes(bytes);
    writer.finish_frame();
    std::vector<PoolOperation> batch;
    if (decode_batch(parse_frame(request).value(), kFuzzedPoolSize, batch)) {
      for (size_t count = get_bulk_size(batch, Kind::kWrite); count > 0; --count) {
        request.push_back(static_cast<std::byte>(count % 251));
      }
    }
    fuzz_server(request, receive_size, true);
  } else {
    fuzz_server(bytes, receive_size, mode == FuzzMode::kAuthenticatedStream);
  }
}

}  // namespace

uint64_t get_fuzzed_batch_count() { return get_server().context.statistics.batch_count; }

}  // namespace poolfs::test

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using poolfs::test::FuzzMode;
  if (size < 2) return 0;
  spdlog::set_level(spdlog::level::off);
  poolfs::test::fuzz_protocol(static_cast<FuzzMode>(data[0] % static_cast<int>(FuzzMode::kCount)),
                              data[1], std::as_bytes(std::span(data, size).subspan(2)));
  return 0;
}
