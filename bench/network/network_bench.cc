// Compares round trips to a memory server with those of plain TCP. Both ends run in this process.
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <thread>

#include "pool/remote/remote_pool.h"
#include "server/memory_server.h"
#include "support/anonymous_pool.h"

namespace poolfs {
namespace {

using Clock = std::chrono::steady_clock;

// Larger than the CPU caches, as a real pool is.
constexpr uint64_t kPoolSize = uint64_t{256} << 20;

struct Options {
  std::string protocol;
  std::string address = "127.0.0.1:0";
  size_t thread_count = 1;
  size_t host_count = 1;
  size_t write_size = 200;
  size_t read_size = 200;
  double seconds = 1;
  double pause_seconds = 0;
};

template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error(describe_error(result.error()));
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Calls `exchange(thread_index, input, output)` repeatedly on each thread, and prints the figures.
void measure_exchanges(const Options& options,
                       const std::function<void(size_t, ByteBuffer&, ByteBuffer&)>& exchange) {
  using Seconds = std::chrono::duration<double>;
  std::mutex mutex;
  std::vector<double> latencies;
  const std::clock_t start_cpu_time = std::clock();
  const auto start_time = Clock::now();
  std::vector<std::jthread> threads;
  while (threads.size() < options.thread_count) {
    threads.emplace_back([&, thread_index = threads.size()] {
      ByteBuffer input(options.write_size);
      ByteBuffer output(options.read_size);
      std::vector<double> samples;
      for (auto now = Clock::now(); now < start_time + Seconds(options.seconds);
           now = Clock::now()) {
        exchange(thread_index, input, output);
        samples.push_back(Seconds(Clock::now() - now).count() * 1e6);
        std::this_thread::sleep_for(Seconds(options.pause_seconds));
      }
      const std::scoped_lock lock(mutex);
      latencies.insert(latencies.end(), samples.begin(), samples.end());
    });
  }
  threads.clear();
  const auto count = static_cast<double>(latencies.size());
  const double rate = count / Seconds(Clock::now() - start_time).count();
  const double cpu_seconds = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  std::ranges::sort(latencies);
  fmt::print("{}: {:.0f} exchanges/s, {:.0f} MB/s, p50 {:.1f} us, p99 {:.1f} us, CPU {:.1f} us\n",
             options.protocol, rate,
             rate * static_cast<double>(options.write_size + options.read_size) / 1e6,
             latencies.at(latencies.size() / 2), latencies.at(latencies.size() * 99 / 100),
             cpu_seconds / count * 1e6);
}

void measure_memory_server(const Options& options) {
  const auto memory = get_value(create_anonymous_pool(kPoolSize));
  for (uint64_t offset = 0; offset < kPoolSize; offset += 4096) {
    get_value(memory->get_memory().swap_word(PoolOffset{offset}, {}, {}));  // Allocates the page.
  }
  const auto server = get_value(MemoryServer::start(memory, {.listen_address = options.address}));
  const auto pool = get_value(RemotePool::open_url(server->get_url()));
  std::vector<std::unique_ptr<PoolConnection>> connections;
  while (connections.size() < options.thread_count) {
    connections.push_back(pool->create_connection(1 + connections.size() % options.host_count));
    get_value(connections.back()->reconnect({}));
  }
  measure_exchanges(options, [&](size_t thread_index, ByteBuffer& input, ByteBuffer& output) {
    thread_local uint64_t offset = thread_index * kMaxBatchBytes;
    offset = (offset + input.size() + output.size()) % (kPoolSize - kMaxBatchBytes);
    std::array batch = {PoolOperation::make_write(PoolOffset{offset}, input),
                        PoolOperation::make_read(PoolOffset{offset}, output)};
    get_value(connections[thread_index]->execute(batch, {}));
  });
}

bool receive_all(int socket, ByteBuffer& buffer) {
  return recv(socket, buffer.data(), buffer.size(), MSG_WAITALL) == std::ssize(buffer);
}

// A blocking thread at each end, whose buffers stay in the CPU caches. A stream has no replies.
void measure_plain_tcp(const Options& options, bool is_stream) {
  SocketAddress address = get_value(resolve_address(options.address)).front();
  const FileDescriptor listener = get_value(open_listener(address));
  std::vector<std::jthread> servers;
  std::vector<ClientSocket> clients;
  while (clients.size() < options.thread_count) {
    clients.push_back(
        get_value(ClientSocket::connect_to(address.format_text(), std::chrono::seconds(10), {})));
    FileDescriptor peer(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    servers.emplace_back([&, socket = std::move(peer)] {
      ByteBuffer request(options.write_size);
      const ByteBuffer reply(is_stream ? 0 : options.read_size);
      while (receive_all(socket.get(), request) && send_all(socket.get(), reply)) {
      }
    });
  }
  measure_exchanges(options, [&](size_t thread_index, ByteBuffer& input, ByteBuffer& output) {
    const int socket = clients[thread_index].get_descriptor();
    get_value(send_all(socket, input));
    if (!is_stream && !receive_all(socket, output)) throw std::runtime_error("recv failed");
  });
}

int run_program(int argument_count, char** arguments) {
  CLI::App program("Measures the transport without a file system", "poolfs_network_bench");
  Options options;
  program.option_defaults()->always_capture_default();
  program.add_option("PROTOCOL", options.protocol)
      ->required()
      ->check(CLI::IsMember({"poolfs", "tcp", "tcp-stream"}));
  program.add_option("--listen", options.address, "A loopback address");
  program.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  program.add_option("--hosts", options.host_count, "The threads are divided among them")
      ->check(CLI::PositiveNumber);
  for (CLI::Option* option : {program.add_option("--write", options.write_size),
                              program.add_option("--read", options.read_size)}) {
    option->transform(CLI::AsSizeValue(false))->check(CLI::Range(size_t{1}, kMaxBatchBytes / 2));
  }
  program.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  program.add_option("--pause", options.pause_seconds, "Seconds of sleep after each exchange");
  CLI11_PARSE(program, argument_count, arguments);
  if (options.protocol == "poolfs") {
    measure_memory_server(options);
  } else {
    measure_plain_tcp(options, options.protocol == "tcp-stream");
  }
  return 0;
}

}  // namespace
}  // namespace poolfs

int main(int argc, char** argv) {
  try {
    return poolfs::run_program(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "poolfs_network_bench: %s\n", error.what());
    return 1;
  }
}
