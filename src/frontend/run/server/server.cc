#include "frontend/run/server/server.h"

#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "common/os/descriptor_message.h"

namespace poolfs::run {
namespace {

constexpr std::chrono::milliseconds kAcceptRetryDelay{10};

// The groups are those at the time of connect().
Result<Caller> read_peer_identity(int socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) {
    return make_system_error("SO_PEERCRED");
  }
  std::vector<gid_t> groups;
  for (size = 0; getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, groups.data(), &size) != 0;) {
    if (errno != ERANGE) return make_system_error("SO_PEERGROUPS");
    groups.resize(size / sizeof(gid_t));
  }
  return make_caller(peer.uid, peer.gid, std::move(groups));
}

// The task holds the last reference to an ended session, so its socket is closed on the user's
// threads.
void post_task(std::shared_ptr<Endpoint> endpoint, std::function<void(Endpoint&)> task) {
  UserResources& user = endpoint->get_user();
  ++user.task_count;
  user.threads.post_task([&user, endpoint = std::move(endpoint), task = std::move(task)] {
    task(*endpoint);
    --user.task_count;
  });
}

}  // namespace

Server::Server(FileSystem& file_system, KernelFiles& kernel, bool should_allow_other)
    : file_system_(file_system), kernel_(kernel), should_allow_other_(should_allow_other) {
  sched_getaffinity(0, sizeof(cpus_), &cpus_);
}

Server::~Server() {
  threads_.stop_threads();
  for (const auto& [session_id, endpoint] : endpoints_) endpoint->stop_threads();
  for (auto& [uid, user] : users_) user.threads.stop_threads();
}

Result<uint64_t> Server::start_listening() {
  const auto start_thread = [this](const char* name, void (Server::*body)()) {
    return threads_.spawn_thread(name, [this, body] {
      sched_setaffinity(0, sizeof(cpus_), &cpus_);
      (this->*body)();
    });
  };
  const auto open_listener = [&]() -> Result<uint64_t> {
    if (sodium_init() < 0) return make_error(EIO, "cannot initialize libsodium");
    const uint64_t socket_id = generate_secret();
    const sockaddr_un address = make_socket_address(socket_id);
    listener_.reset(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
    if (!epoll_.is_valid() || !listener_.is_valid() ||
        bind(listener_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
        listen(listener_.get(), SOMAXCONN) != 0) {
      return make_system_error("cannot listen on a Unix socket");
    }
    TRY(start_thread("direct-events", &Server::watch_sockets));
    TRY(start_thread("direct-accept", &Server::accept_sessions));
    return socket_id;
  };
  const std::scoped_lock lock(mutex_);
  if (socket_id_) return *socket_id_;
  socket_id_ = open_listener();
  if (!*socket_id_) {
    spdlog::warn("`poolfs run` will use the mount: {}", describe_error(socket_id_->error()));
  }
  return *socket_id_;
}

void Server::accept_sessions() {
  while (!threads_.is_stopping()) {
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (socket.is_valid()) {
      // A process whose socket is closed uses the mount.
      std::ignore = add_session(std::move(socket));
    } else if (errno != EINTR) {
      std::this_thread::sleep_for(kAcceptRetryDelay);
    }
  }
}

Result<void> Server::add_session(FileDescriptor socket) {
  Caller caller = TRY(read_peer_identity(socket.get()));
  if (!should_allow_other_ && caller.uid != geteuid()) return make_error(EACCES);
  std::unique_lock lock(mutex_);
  // The mount needs descriptors too.
  if (std::ssize(endpoints_) >= sysconf(_SC_OPEN_MAX) / 2) return make_error(EMFILE);
  UserResources& user = users_[caller.uid];
  const uint64_t session_id = ++last_session_id_;
  lock.unlock();
  auto endpoint = std::make_shared<Endpoint>(file_system_, kernel_, std::move(caller), user,
                                             std::move(socket), session_id);
  const FileDescriptor memory = TRY(endpoint->create_memory());
  lock.lock();
  TRY(arm_socket(*endpoint, EPOLL_CTL_ADD));
  endpoints_.emplace(session_id, endpoint);
  ++user.connected_count;
  // Requests must not depend on the creation of a thread, which can fail.
  const bool has_thread = user.threads.reserve_threads(1).has_value();
  lock.unlock();
  if (!has_thread ||
      !DescriptorMessage::send(endpoint->get_socket(), endpoint->get_token(), memory.get())) {
    shutdown(endpoint->get_socket(), SHUT_RDWR);
  }
  post_task(std::move(endpoint), [](Endpoint& self) { self.serve_slot(); });
  return {};
}

Result<void> Server::arm_socket(const Endpoint& endpoint, int operation) {
  epoll_event event{EPOLLIN | EPOLLRDHUP | EPOLLONESHOT, {.u64 = endpoint.get_token().session_id}};
  if (epoll_ctl(epoll_.get(), operation, endpoint.get_socket(), &event) == 0) return {};
  return make_system_error("epoll_ctl");
}

// This thread neither reads nor closes a socket: either also closes the descriptors that the
// process may have sent, which can block.
void Server::watch_sockets() {
  while (!threads_.is_stopping()) {
    epoll_event event{};
    if (epoll_wait(epoll_.get(), &event, 1, -1) != 1) continue;
    std::shared_ptr<Endpoint> endpoint = find_endpoint(event.data.u64);
    if (event.events == EPOLLIN) {
      post_task(std::move(endpoint), std::bind_front(&Server::resume_session, this));
    } else {
      remove_session(*endpoint);
      post_task(std::move(endpoint), [](Endpoint&) {});
    }
  }
}

void Server::resume_session(Endpoint& endpoint) {
  char byte = 0;
  const bool needs_thread = read(endpoint.get_socket(), &byte, 1) == 1;
  // EPOLL_CTL_MOD allocates nothing, and cannot fail.
  std::ignore = arm_socket(endpoint, EPOLL_CTL_MOD);
  if (needs_thread) endpoint.serve_slot();
}

void Server::remove_session(Endpoint& endpoint) {
  endpoint.stop_threads();
  const std::scoped_lock lock(mutex_);
  endpoint.get_session().add_call_counts(removed_counts_);
  UserResources& user = endpoint.get_user();
  if (--user.connected_count == 0) std::ignore = user.threads.reserve_threads(0);
  endpoints_.erase(endpoint.get_token().session_id);
}

std::shared_ptr<Endpoint> Server::find_endpoint(uint64_t session_id) {
  const std::scoped_lock lock(mutex_);
  const auto position = endpoints_.find(session_id);
  return position != endpoints_.end() ? position->second : nullptr;
}

CallCounts Server::get_call_counts() {
  const std::scoped_lock lock(mutex_);
  CallCounts counts = removed_counts_;
  for (const auto& [session_id, endpoint] : endpoints_) {
    endpoint->get_session().add_call_counts(counts);
  }
  for (const auto& [uid, user] : users_) {
    counts.session_count += user.quotas.sessions.used;
  }
  return counts;
}

}  // namespace poolfs::run
