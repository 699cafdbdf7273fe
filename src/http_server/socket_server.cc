#include "http_server/socket_server.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>

namespace poolfs::http {
namespace {

constexpr uint32_t kListenerEvents = EPOLLIN | EPOLLONESHOT;
// A request takes no call of epoll_ctl().
constexpr uint32_t kConnectionEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;
constexpr std::chrono::milliseconds kAcceptRetryDelay{10};

bool try_handle_events(Connection& connection, uint32_t events) try {
  return connection.handle_events(events).has_value();
} catch (const std::exception& error) {
  spdlog::error("closing an HTTP connection after an exception: {}", error.what());
  return false;
}

}  // namespace

SocketServer::SocketServer(Options options)
    : options_(std::move(options)),
      connections_(options_.max_connection_count, options_.connection_count),
      loop_({options_.thread_name, options_.concurrency,
             std::bind_front(&SocketServer::handle_event, this),
             [this] { connections_.shut_down_expired_connections(options_.idle_timeout); }}) {}

SocketServer::~SocketServer() {
  stop_accepting();
  connections_.shut_down_all_connections();
  loop_.stop_threads();
}

Result<void> SocketServer::start_accepting(FileDescriptor listener) {
  if (fcntl(listener.get(), F_SETFL, O_NONBLOCK) != 0) return make_system_error("fcntl");
  TRY(loop_.start_threads());
  const std::lock_guard lock(listener_mutex_);
  listener_ = std::move(listener);
  return loop_.control_descriptor(EPOLL_CTL_ADD, listener_.get(), kListenerEvents, nullptr);
}

void SocketServer::stop_accepting() {
  is_accepting_ = false;
  const std::lock_guard lock(listener_mutex_);
  // The registration would last for as long as another process has the socket open.
  std::ignore = loop_.control_descriptor(EPOLL_CTL_DEL, listener_.get(), 0, nullptr);
  listener_.reset();
}

void SocketServer::handle_event(void* source, uint32_t events) {
  auto* slot = static_cast<Slot*>(source);
  if (slot == nullptr) {
    slot = accept_connection();
  } else if ((slot->events.fetch_or(events | Slot::kOwnedFlag) & Slot::kOwnedFlag) != 0) {
    return;  // The owner handles the events.
  }
  if (slot != nullptr) run_connection(*slot);
}

SocketServer::Slot* SocketServer::accept_connection() try {
  std::unique_lock lock(listener_mutex_);
  if (!listener_.is_valid()) return nullptr;
  FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  // Without a free descriptor, the listener stays readable.
  if (!socket.is_valid() && errno != EAGAIN && errno != ECONNABORTED)
    std::this_thread::sleep_for(kAcceptRetryDelay);
  std::ignore = loop_.control_descriptor(EPOLL_CTL_MOD, listener_.get(), kListenerEvents, nullptr);
  lock.unlock();
  if (!socket.is_valid()) return nullptr;
  TlsSession session = options_.create_tls_session ? options_.create_tls_session() : nullptr;
  if (options_.create_tls_session && !session) return nullptr;
  Slot* const slot = connections_.add_connection(std::make_unique<Connection>(
      std::move(socket), std::move(session), options_.make_handler, is_accepting_));
  if (slot == nullptr || loop_.control_descriptor(EPOLL_CTL_ADD, slot->connection->get_socket(),
                                                  kConnectionEvents, slot)) {
    return slot;
  }
  connections_.remove_connection(*slot);
  return nullptr;
} catch (const std::bad_alloc&) {
  return nullptr;
}

void SocketServer::run_connection(Slot& slot) {
  uint32_t expected_events = 0;
  do {
    if (!try_handle_events(*slot.connection, slot.events.exchange(Slot::kOwnedFlag)))
      return connections_.remove_connection(slot);
    bool is_open = true;
    if (slot.connection->is_busy())
      loop_.run_dedicated_task([&] { is_open = run_busy_connection(slot); });
    if (!is_open) return connections_.remove_connection(slot);
    expected_events = Slot::kOwnedFlag;
  } while (!slot.events.compare_exchange_strong(expected_events, 0));
}

bool SocketServer::run_busy_connection(Slot& slot) {
  Connection& connection = *slot.connection;
  if (!loop_.control_descriptor(EPOLL_CTL_DEL, connection.get_socket(), 0, nullptr)) return false;
  while (const uint32_t events = connection.wait_for_events()) {
    if (!try_handle_events(connection, events)) return false;
    if (!connection.is_busy()) break;
  }
  return loop_.control_descriptor(EPOLL_CTL_ADD, connection.get_socket(), kConnectionEvents, &slot)
      .has_value();
}

}  // namespace poolfs::http
