#include <spdlog/spdlog.h>
#include <sys/uio.h>
#include <unistd.h>

#include "common/thread/thread_group.h"
#include "frontend/fuse/device/device_poller.h"
#include "frontend/fuse/protocol/payload_buffer.h"
#include "frontend/fuse/session/transport.h"

namespace poolfs::fuse {
namespace {

// Consecutive requests with another one queued behind them, after which another thread starts
// reading. One program produces up to two: a RELEASE and a FORGET do not wait for a reply.
constexpr int kBacklogThreshold = 3;
// In requests. A test for a queued request is a system call, so the only reader samples the queue.
constexpr uint64_t kBacklogSampleInterval = 8;
constexpr std::chrono::seconds kStandbyTimeout{10};
constexpr int kMaxRemoteReaderCount = 16;
// The program that a reply wakes can preempt the replying thread, and a new thread runs before that
// one. So no thread is created while this many are replying, or each request would create one.
constexpr int kMaxReplyingThreadCount = 4;
// Beside io_uring, each FORGET would make its sender wake a thread on another CPU. While the
// thread sleeps instead, the kernel collects them into one request.
constexpr std::chrono::milliseconds kForgetBatchTime{2};
// Room for the headers in front of the data of a WRITE.
constexpr size_t kBufferSize = kMaxPayloadSize + FUSE_MIN_READ_BUFFER;

bool has_reply(uint32_t opcode) {
  return opcode != FUSE_FORGET && opcode != FUSE_BATCH_FORGET && opcode != FUSE_INTERRUPT &&
         opcode != FUSE_NOTIFY_REPLY;
}

// The reply to an asynchronous transfer also completes it, which can wait for the lock of a page.
bool can_reply_block(uint32_t opcode) { return opcode == FUSE_READ || opcode == FUSE_WRITE; }

// A thread is a reader while it waits for a request. Invariant: while a request blocks, some thread
// is a reader, or is running a request or sending a reply that cannot block, or has been asked to
// become a reader.
//
// The kernel wakes a sleeping reader for each request, even if a polling one takes it, so surplus
// threads stand by away from the device. A remote host's requests all block, so it keeps several
// readers. It polls only while no request is running, since those need the CPUs.
class DeviceTransport final : public Transport {
 public:
  DeviceTransport(int device, DeviceRole role, Dispatcher& dispatcher,
                  std::function<void()> on_disconnect)
      : device_(device),
        role_(role),
        dispatcher_(dispatcher),
        on_disconnect_(std::move(on_disconnect)),
        is_remote_(dispatcher.can_block(FUSE_LOOKUP)) {}

  ~DeviceTransport() override {
    threads_.stop_threads([this] {
      dispatcher_.stop_all_requests();
      reader_needed_.notify_all();
    });
    dispatcher_.wait_for_deferred_requests();
  }

  Result<void> start_threads() override {
    const std::scoped_lock lock(mutex_);
    is_reader_requested_ = true;
    const int thread_count = role_ == DeviceRole::kAllRequests ? kReservedThreadCount : 1;
    while (thread_count_ < thread_count) TRY(add_thread());
    return {};
  }

 private:
  // Requires `mutex_`.
  Result<void> add_thread() {
    auto buffer = std::make_shared<PayloadBuffer>(TRY(PayloadBuffer::allocate(kBufferSize)));
    TRY(threads_.spawn_thread("fuse-device", [this, buffer] {
      if (stand_by()) serve_requests(buffer->get_bytes());
    }));
    ++thread_count_;
    return {};
  }

  // If no thread can be created, the next one that finishes its request becomes the reader.
  void add_reader() {
    const std::scoped_lock lock(mutex_);
    if (is_reader_requested_) return;
    if (standby_count_ == 0 && replying_count_ >= kMaxReplyingThreadCount) return;
    if (standby_count_ > 0) reader_needed_.notify_one();
    is_reader_requested_ = standby_count_ > 0 || add_thread();
    threads_.set_exhausted(!is_reader_requested_);
  }

  // Returns false if no reader was requested in time, and the thread must end.
  bool stand_by() {
    std::unique_lock lock(mutex_);
    // add_reader() has failed since this thread saw another reader.
    if (threads_.is_exhausted()) return true;
    ++standby_count_;
    const auto is_woken = [this] { return is_reader_requested_ || threads_.is_stopping(); };
    while (!reader_needed_.wait_for(lock, kStandbyTimeout, is_woken) &&
           thread_count_ <= kReservedThreadCount) {
    }
    --standby_count_;
    if (!is_reader_requested_) --thread_count_;
    return std::exchange(is_reader_requested_, false);
  }

  bool try_become_reader(bool has_queued_request) {
    const int max_count = is_remote_ ? kMaxRemoteReaderCount : 1;
    int count = reader_count_;
    while (has_queued_request || count < max_count) {
      if (reader_count_.compare_exchange_weak(count, count + 1)) return true;
    }
    return false;
  }

  void serve_requests(std::span<std::byte> buffer) {
    DevicePoller poller(device_);
    int backlog_length = 0;
    bool should_poll = false;
    for (uint64_t iteration = 0; !threads_.is_stopping(); ++iteration) {
      threads_.set_exhausted(false);
      const bool has_queued_request = !is_remote_ && reader_count_ > 0 && poller.has_request();
      if (!try_become_reader(has_queued_request)) {
        if (!stand_by()) return;
        continue;
      }
      if (should_poll && !has_queued_request && backlog_length == 0) poller.poll_for_request();
      const ssize_t size = read(device_, buffer.data(), buffer.size());
      const bool is_last_reader = reader_count_.fetch_sub(1) == 1;
      if (size < 0) {
        if (errno == EINTR || errno == EAGAIN || errno == ENOENT) continue;
        if (errno != ENODEV) spdlog::error(make_system_error("/dev/fuse").value().message);
        return on_disconnect_();
      }
      Request request{.payload = buffer.first(size), .reply_buffer = buffer.first(kMaxPayloadSize)};
      request.header = request.take_value<fuse_in_header>();
      const uint32_t opcode = request.header.opcode;
      const bool has_backlog = backlog_length >= kBacklogThreshold && has_reply(opcode);
      if (is_last_reader && (has_backlog || dispatcher_.can_block(opcode))) {
        backlog_length = 0;
        add_reader();
      }
      ++running_count_;
      const Reply reply = dispatcher_.dispatch_request(request, [this] {
        if (reader_count_ == 0) add_reader();
      });
      // This precedes the reply, whose caller may preempt this thread and send its next request.
      const bool should_test_queue =
          !is_remote_ && (backlog_length > 0 || iteration % kBacklogSampleInterval == 0);
      backlog_length = should_test_queue && poller.has_request() ? backlog_length + 1 : 0;
      if (request.start_deferred_wait) {
        request.start_deferred_wait([this, unique = request.header.unique](const Reply& result) {
          send_reply(unique, result, nullptr);
        });
      } else if (has_reply(opcode)) {
        const bool is_counted = !can_reply_block(opcode);
        if (is_counted) ++replying_count_;
        send_reply(request.header.unique, reply, request.reply_buffer.data());
        if (is_counted) --replying_count_;
      }
      const bool is_idle = --running_count_ == 0;
      should_poll = role_ == DeviceRole::kAllRequests && (is_idle || !is_remote_);
      if (role_ == DeviceRole::kBesideUring && !has_reply(opcode))
        std::this_thread::sleep_for(kForgetBatchTime);
    }
  }

  // A failure means that the connection has ended, which the next read reports.
  void send_reply(uint64_t unique, const Reply& reply, std::byte* data) const {
    fuse_out_header header = make_reply_header(unique, reply);
    const std::array<iovec, 2> parts{{{&header, sizeof(header)}, {data, reply.value_or(0)}}};
    writev(device_, parts.data(), parts.size());
  }

  const int device_;
  const DeviceRole role_;
  Dispatcher& dispatcher_;
  const std::function<void()> on_disconnect_;
  const bool is_remote_;
  std::atomic<int> reader_count_ = 0;
  std::atomic<int> running_count_ = 0;
  std::atomic<int> replying_count_ = 0;  // Each of these threads then tries to become a reader.
  std::mutex mutex_;
  std::condition_variable reader_needed_;
  int thread_count_ = 0;
  int standby_count_ = 0;
  bool is_reader_requested_ = false;
  ThreadGroup threads_;
};

}  // namespace

std::unique_ptr<Transport> create_device_transport(int device, DeviceRole role,
                                                   Dispatcher& dispatcher,
                                                   std::function<void()> on_disconnect) {
  return std::make_unique<DeviceTransport>(device, role, dispatcher, std::move(on_disconnect));
}

}  // namespace poolfs::fuse
