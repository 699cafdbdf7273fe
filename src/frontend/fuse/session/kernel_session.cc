#include "frontend/fuse/session/kernel_session.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "common/thread/interruptible_sleep.h"
#include "frontend/fuse/session/connection_control.h"

namespace poolfs::fuse {
namespace {

// Linux 5.11, the first that lets the daemon clear setuid bits for write, truncate and chown.
constexpr uint32_t kOldestMinorVersion = 33;
constexpr const char* kUringParameterPath = "/sys/module/fuse/parameters/enable_uring";
constexpr std::chrono::milliseconds kTickInterval{250};
// From this many background requests on, a page fault reads a single page synchronously
// (fuse_readahead), and so takes no slot while it waits for a mapping lock.
constexpr uint16_t kCongestionThreshold = 12;

// Symbolic links can be cached because an inode's target never changes. Nothing here lets the
// kernel cache mutable state (R12). Without FUSE_ASYNC_DIO, io_uring continues a short read at its
// old offset, and returns the same bytes again. With FUSE_ATOMIC_O_TRUNC, an OPEN would truncate
// without the inode's lock, and the size that the kernel has after a concurrent write is unknown.
constexpr uint64_t kRequestedFlags =
    FUSE_INIT_EXT | FUSE_ASYNC_READ | FUSE_ASYNC_DIO | FUSE_BIG_WRITES | FUSE_MAX_PAGES |
    FUSE_PARALLEL_DIROPS | FUSE_POSIX_LOCKS | FUSE_FLOCK_LOCKS | FUSE_DONT_MASK |
    FUSE_HAS_IOCTL_DIR | FUSE_EXPORT_SUPPORT | FUSE_CACHE_SYMLINKS | FUSE_HANDLE_KILLPRIV_V2 |
    FUSE_EXPLICIT_INVAL_DATA | kInitDirectIoAllowMmap;

fuse_init_out make_init_reply(const fuse_init_in& offer, uint64_t flags,
                              uint16_t background_limit) {
  fuse_init_out reply{};
  reply.major = FUSE_KERNEL_VERSION;
  reply.minor = kProtocolMinorVersion;
  reply.max_readahead = offer.max_readahead;
  reply.flags = static_cast<uint32_t>(flags);
  reply.flags2 = static_cast<uint32_t>(flags >> 32);
  reply.max_background = background_limit;
  reply.congestion_threshold = kCongestionThreshold;
  reply.max_write = kMaxPayloadSize;
  reply.max_pages = kMaxPayloadSize / getpagesize();
  reply.time_gran = 1;
  return reply;
}

}  // namespace

std::map<std::string, TransportChoice> get_transport_choices() {
  return {{"auto", TransportChoice::kAutomatic},
          {"dev", TransportChoice::kDevice},
          {"uring", TransportChoice::kUring}};
}

std::string describe_uring_requirement(const std::filesystem::path& parameter_path) {
  if (std::error_code error; !exists(parameter_path, error)) {
    return "it needs Linux 6.14 with CONFIG_FUSE_IO_URING, and fuse.enable_uring=1";
  }
  return fmt::format("run `echo Y | sudo tee {}` and mount again", parameter_path.native());
}

Result<std::unique_ptr<KernelSession>> KernelSession::start(
    KernelMount& mount, RequestHandler& handler, TransportChoice choice,
    const std::function<void()>& prepare_mount) {
  std::unique_ptr<KernelSession> session(new KernelSession(mount, handler));
  session->disconnect_event_.reset(eventfd(0, EFD_CLOEXEC));
  const int event = session->disconnect_event_.get();
  if (event < 0) return make_system_error("eventfd");
  TRY(session->negotiate_features(choice));
  const DeviceRole role =
      session->uring_transport_ ? DeviceRole::kBesideUring : DeviceRole::kAllRequests;
  session->device_transport_ = create_device_transport(
      mount.get_device(), role, session->dispatcher_, [event] { eventfd_write(event, 1); });
  TRY(session->device_transport_->start_threads());
  if (session->uring_transport_) TRY(session->uring_transport_->start_threads());
  session->signal_thread_ =
      std::jthread([&dispatcher = session->dispatcher_](const std::stop_token& stop_token) {
        pthread_setname_np(pthread_self(), "fuse-signals");
        while (sleep_unless_stopped(kTickInterval, stop_token)) dispatcher.stop_killed_requests();
      });
  prepare_mount();
  session->probe_.run_probe(mount.get_root_path(), mount.get_minor_version());
  return session;
}

void KernelSession::wait_for_end(int stop_event) {
  std::array<pollfd, 2> events{{{stop_event, POLLIN, 0}, {disconnect_event_.get(), POLLIN, 0}}};
  while (poll(events.data(), events.size(), kTickInterval.count()) <= 0) {
    if (uring_transport_) uring_transport_->advance_tick();
    device_transport_->advance_tick();
  }
}

Result<void> KernelSession::negotiate_features(TransportChoice choice) {
  std::array<std::byte, FUSE_MIN_READ_BUFFER> buffer{};
  const ssize_t size = read(mount_.get_device(), buffer.data(), buffer.size());
  if (size < 0) return make_system_error("cannot read FUSE_INIT");
  Request request{.payload = std::span(buffer).first(size), .reply_buffer = buffer};
  request.header = request.take_value<fuse_in_header>();
  const auto offer = request.take_arguments<fuse_init_in>();
  if (offer.major != FUSE_KERNEL_VERSION || offer.minor < kOldestMinorVersion) {
    return make_error(EPROTO, "the kernel has FUSE version {}.{}; poolfs needs 7.{} (Linux 5.11)",
                      offer.major, offer.minor, kOldestMinorVersion);
  }
  mount_.set_minor_version(offer.minor);
  const uint64_t kernel_flags = offer.flags | uint64_t{offer.flags2} << 32;
  if ((kernel_flags & kInitDirectIoAllowMmap) == 0) {
    spdlog::warn("MAP_SHARED will fail with ENODEV outside sealed subtrees; it needs Linux 6.6");
  }
  TRY(select_transport(choice, kernel_flags));
  const uint64_t flags = kRequestedFlags | (uring_transport_ ? kInitOverIoUring : 0) |
                         (mount_.get_options().should_allow_idmap ? kInitAllowIdmap : 0);
  const size_t reply_size = request.write_reply(
      make_reply_header(request.header.unique, sizeof(fuse_init_out)),
      make_init_reply(offer, flags & kernel_flags, choose_background_limit(mount_)));
  if (write(mount_.get_device(), buffer.data(), reply_size) < 0) {
    return make_system_error("cannot answer FUSE_INIT");
  }
  return {};
}

Result<void> KernelSession::select_transport(TransportChoice choice, uint64_t kernel_flags) {
  transport_description_ = "/dev/fuse";
  if (choice == TransportChoice::kDevice) return {};
  Result<std::unique_ptr<Transport>> transport =
      (kernel_flags & kInitOverIoUring) != 0
          ? create_uring_transport(mount_, dispatcher_)
          : make_error(EOPNOTSUPP, "{}", describe_uring_requirement(kUringParameterPath));
  if (transport) {
    uring_transport_ = std::move(*transport);
    transport_description_ = "io_uring";
  } else if (choice == TransportChoice::kUring) {
    return make_error(transport.error().code, "FUSE over io_uring is unavailable: {}",
                      transport.error().message);
  } else {
    transport_description_ +=
        fmt::format(" (the faster io_uring transport is off: {})", transport.error().message);
  }
  return {};
}

}  // namespace poolfs::fuse
