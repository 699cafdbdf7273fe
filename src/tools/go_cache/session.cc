#include "tools/go_cache/session.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "tools/go_cache/downloader.h"
#include "tools/go_cache/protocol.h"

namespace poolfs::go_cache {
namespace {

constexpr size_t kRequestThreadCount = 16;
constexpr size_t kBackgroundThreadCount = 16;

class CacheSession {
 public:
  CacheSession(std::ostream& output, LocalStore& local_store, RemoteStore& remote_store)
      : output_(output), local_store_(local_store), remote_store_(remote_store) {}

  Result<void> serve_requests(std::istream& input) {
    std::optional<Request> request = TRY(read_request(input));
    for (; request && request->command != "close"; request = TRY(read_request(input))) {
      Result<Output> body = receive_body(input, *request);
      if (!input.good()) {
        request.reset();
        break;
      }
      dispatch_request(std::move(*request), std::move(body));
    }
    request_threads_.join();
    downloader_.cancel_prefetches();
    downloader_.upload_successor_lists();
    background_threads_.join();
    if (request) send_response(format_close_response(request->id));
    return {};
  }

 private:
  using Output = std::shared_ptr<LocalStore::PartialOutput>;

  // The body of a put goes to a file as it arrives, so that its size takes no memory.
  Result<Output> receive_body(std::istream& input, const Request& request) {
    Result<Output> output;
    if (request.command == "put") output = local_store_.create_output();
    auto append_part = [&](std::span<const std::byte> part) {
      return output && *output ? (*output)->append_bytes(part) : Result<void>();
    };
    TRY(read_body(input, request.body_size, append_part));
    return output;
  }

  void dispatch_request(Request request, Result<Output> body) {
    downloader_.record_use(request.action_id);
    if (request.command == "get") return serve_get(request.id, request.action_id);
    post(request_threads_, [this, request = std::move(request), body = std::move(body)] {
      const Result<void> result =
          request.command == "put"
              ? serve_put(request, body)
              : make_error(ENOSYS, "the command '{}' is not get, put or close", request.command);
      if (!result) send_response(format_error_response(request.id, result.error()));
    });
  }

  void serve_get(int64_t id, const Digest& action_id) {
    post(request_threads_, [this, id, action_id] {
      const std::optional<Entry> entry = downloader_.download_entry(action_id);
      entry ? send_entry(id, *entry) : send_response(format_miss_response(id));
    });
    downloader_.prefetch_successors(action_id);
  }

  Result<void> serve_put(const Request& request, const Result<Output>& body) {
    const Output output = TRY(body);
    const std::chrono::nanoseconds time = std::chrono::system_clock::now().time_since_epoch();
    const Entry entry{.output_id = request.output_id,
                      .output_size = request.body_size,
                      .store_time = time.count()};
    TRY(local_store_.add_output(entry, *output));
    TRY(local_store_.add_entry(request.action_id, entry));
    downloader_.record_put(request.action_id, entry);
    send_entry(request.id, entry);
    post(background_threads_, [this, action_id = request.action_id, entry] {
      remote_store_.upload_entry(action_id, entry);
    });
    return {};
  }

  void send_entry(int64_t id, const Entry& entry) {
    send_response(format_entry_response(id, entry, local_store_.get_path_for_go(entry)));
  }

  void send_response(std::string_view response) {
    const std::scoped_lock lock(output_mutex_);
    output_ << response << '\n' << std::flush;
  }

  std::mutex output_mutex_;
  std::ostream& output_;
  LocalStore& local_store_;
  RemoteStore& remote_store_;
  Downloader downloader_{remote_store_, [this](std::function<void()> task) {
                           post(background_threads_, std::move(task));
                         }};
  // For uploads and prefetches. The request threads post to these, so they are destroyed first.
  boost::asio::thread_pool background_threads_{kBackgroundThreadCount};
  boost::asio::thread_pool request_threads_{kRequestThreadCount};
};

}  // namespace

Result<void> serve_session(std::istream& input, std::ostream& output, LocalStore& local_store,
                           RemoteStore& remote_store) {
  // Go continues while the threads start.
  output << kCapabilitiesResponse << '\n' << std::flush;
  return CacheSession(output, local_store, remote_store).serve_requests(input);
}

}  // namespace poolfs::go_cache
