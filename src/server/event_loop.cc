#include "server/event_loop.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>

namespace poolfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxEventCount = 64;
constexpr int kExpiryIntervalMilliseconds = 100;
// A flood of bad connections must not fill the log or block the thread on it.
constexpr std::chrono::seconds kWarningInterval{1};
constexpr std::chrono::milliseconds kMinBacklogDuration{50};

Result<void> watch_descriptor(int epoll, int operation, int descriptor, uint32_t events,
                              void* owner) {
  epoll_event event{.events = events, .data = {.ptr = owner}};
  if (epoll_ctl(epoll, operation, descriptor, &event) != 0) return make_system_error("epoll_ctl");
  return {};
}

class SocketStream final : public ByteStream {
 public:
  explicit SocketStream(int socket) : socket_(socket) {}

  Result<size_t> receive_bytes(std::span<std::byte> output) override {
    return convert_result(recv(socket_, output.data(), output.size(), 0));
  }
  Result<size_t> send_bytes(std::span<const std::byte> bytes, bool has_more) override {
    return convert_result(
        send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL | (has_more ? MSG_MORE : 0)));
  }

 private:
  static Result<size_t> convert_result(ssize_t size) {
    if (size > 0) return size;
    if (size < 0 && errno == EAGAIN) return 0;
    return make_error(ECONNRESET);
  }

  const int socket_;
};

}  // namespace

struct EventLoop::Connection {
  Connection(EventLoop& loop, AcceptedSocket accepted_socket, Clock::time_point deadline)
      : accepted(std::move(accepted_socket)),
        session(
            loop.context_, [socket = accepted.socket.get()] { shutdown(socket, SHUT_RDWR); },
            accepted.admission, [this, &loop] { loop.wake_connection(*this); }),
        handshake_deadline(deadline) {}

  void move_to(ConnectionList& source, ConnectionList& destination) {
    list = &destination;
    destination.splice(destination.end(), source, position);
  }

  AcceptedSocket accepted;  // Outlives `session`, whose gate refers to the socket.
  HostSession session;
  Clock::time_point handshake_deadline;
  uint32_t watched_events = 0;
  ConnectionList* list = nullptr;
  ConnectionList::iterator position;
};

Result<std::unique_ptr<EventLoop>> EventLoop::start(ServerContext& context,
                                                    const HandshakeLimits& limits) {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  FileDescriptor wakeup_event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!epoll.is_valid() || !wakeup_event.is_valid()) {
    return make_system_error("cannot create an event loop");
  }
  TRY(watch_descriptor(epoll.get(), EPOLL_CTL_ADD, wakeup_event.get(), EPOLLIN, nullptr));
  try {
    return std::make_unique<EventLoop>(context, limits, std::move(epoll), std::move(wakeup_event));
  } catch (const std::system_error& error) {
    return make_error(error.code().value(), "cannot start a thread: {}", error.what());
  }
}

EventLoop::EventLoop(ServerContext& context, const HandshakeLimits& limits, FileDescriptor epoll,
                     FileDescriptor wakeup_event)
    : context_(context),
      limits_(limits),
      epoll_(std::move(epoll)),
      wakeup_event_(std::move(wakeup_event)),
      thread_([this](const std::stop_token& stop_token) { run_loop(stop_token); }) {}

EventLoop::~EventLoop() = default;

void EventLoop::add_socket(AcceptedSocket accepted) {
  const std::scoped_lock lock(mutex_);
  accepted_sockets_.push_back(std::move(accepted));
  eventfd_write(wakeup_event_.get(), 1);
}

void EventLoop::run_loop(const std::stop_token& stop_token) {
  const std::stop_callback waker(stop_token, [this] { eventfd_write(wakeup_event_.get(), 1); });
  std::array<epoll_event, kMaxEventCount> events{};
  Clock::time_point backlog_start_time{};
  bool has_remaining_events = false;
  while (!stop_token.stop_requested()) {
    const int timeout = pending_connections_.empty() ? -1 : kExpiryIntervalMilliseconds;
    const int event_count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout);
    if (!std::exchange(has_remaining_events, event_count == std::ssize(events)))
      backlog_start_time = Clock::now();
    bool is_woken = false;
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      if (event.data.ptr == nullptr) {
        is_woken = true;
      } else {
        serve_connection(*static_cast<Connection*>(event.data.ptr));
      }
    }
    // Only now may a connection close another: `events` pointed to them.
    if (is_woken) handle_wakeup();
    expire_handshakes();
    if (context_.replica && Clock::now() - backlog_start_time > kMinBacklogDuration)
      context_.replica->record_backlog();
  }
}

void EventLoop::wake_connection(Connection& connection) {
  const std::scoped_lock lock(mutex_);
  if (woken_connections_.empty()) eventfd_write(wakeup_event_.get(), 1);
  woken_connections_.insert(&connection);
}

void EventLoop::handle_wakeup() {
  std::set<Connection*> connections;
  std::vector<AcceptedSocket> sockets;
  {
    const std::scoped_lock lock(mutex_);
    eventfd_t count = 0;
    eventfd_read(wakeup_event_.get(), &count);
    sockets.swap(accepted_sockets_);
    connections.swap(woken_connections_);
  }
  for (Connection* connection : connections) serve_connection(*connection);
  for (AcceptedSocket& accepted : sockets) {
    const auto position = pending_connections_.emplace(
        pending_connections_.end(), *this, std::move(accepted), Clock::now() + limits_.timeout);
    position->list = &pending_connections_;
    position->position = position;
    serve_connection(*position);
  }
}

void EventLoop::expire_handshakes() {
  while (pending_connections_.size() > limits_.max_pending_count) {
    close_connection(pending_connections_.front(), {EMFILE, "too many unfinished handshakes"});
  }
  while (!pending_connections_.empty() &&
         pending_connections_.front().handshake_deadline <= Clock::now()) {
    close_connection(pending_connections_.front(), {ETIMEDOUT, "the handshake timed out"});
  }
}

void EventLoop::serve_connection(Connection& connection) {
  if (const Result<void> result = transfer_bytes(connection); !result) {
    close_connection(connection, result.error());
  } else if (connection.list == &pending_connections_ && connection.session.is_authenticated()) {
    connection.move_to(pending_connections_, authenticated_connections_);
  }
}

Result<void> EventLoop::transfer_bytes(Connection& connection) {
  const int socket = connection.accepted.socket.get();
  SocketStream stream(socket);
  TRY(connection.session.transfer_bytes(stream));
  const uint32_t events = connection.session.has_output() ? EPOLLOUT : EPOLLIN;
  const uint32_t previous_events = std::exchange(connection.watched_events, events);
  if (events == previous_events) return {};
  return watch_descriptor(epoll_.get(), previous_events == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD,
                          socket, events, &connection);
}

void EventLoop::close_connection(Connection& connection, const Error& cause) {
  if (cause.code != ECONNRESET && cause.code != ECANCELED) {
    ++context_.statistics.rejected_connection_count;
    if (Clock::now() >= next_warning_time_) {
      next_warning_time_ = Clock::now() + kWarningInterval;
      spdlog::warn("closed the connection from {}: {}",
                   connection.accepted.peer_address.format_text(), describe_error(cause));
    }
  }
  // Closing is not enough while a forked child of an embedding process shares the socket.
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, connection.accepted.socket.get(), nullptr);
  // The session can be woken until its destruction.
  Connection* const address = &connection;
  connection.list->erase(connection.position);
  const std::scoped_lock lock(mutex_);
  woken_connections_.erase(address);
}

}  // namespace poolfs
