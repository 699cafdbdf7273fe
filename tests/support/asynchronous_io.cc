#include "support/asynchronous_io.h"

#include <liburing.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>

#include <system_error>

#include "support/system_calls.h"

namespace poolfs::test {
namespace {

struct Transfer {
  bool is_write;
  int descriptor;
  iovec buffer;
  off_t offset;
  int flags;
};

int64_t run_system_call(const Transfer& transfer) {
  const ssize_t result = (transfer.is_write ? pwritev2 : preadv2)(
      transfer.descriptor, &transfer.buffer, 1, transfer.offset, transfer.flags);
  return result < 0 ? -errno : result;
}

int64_t run_aio(const Transfer& transfer) {
  // One context serves all calls of a thread, because io_destroy() takes tens of milliseconds.
  thread_local aio_context_t context = 0;
  if (context == 0) check_call(syscall(SYS_io_setup, 1, &context), "io_setup");
  iocb request{};
  request.aio_lio_opcode = transfer.is_write ? IOCB_CMD_PWRITEV : IOCB_CMD_PREADV;
  request.aio_fildes = transfer.descriptor;
  request.aio_buf = reinterpret_cast<uintptr_t>(&transfer.buffer);
  request.aio_nbytes = 1;
  request.aio_offset = transfer.offset;
  request.aio_rw_flags = transfer.flags;
  iocb* requests = &request;
  if (syscall(SYS_io_submit, context, 1, &requests) < 0) return -errno;
  io_event event{};
  check_call(TEMP_FAILURE_RETRY(syscall(SYS_io_getevents, context, 1, 1, &event, nullptr)),
             "io_getevents");
  return event.res;
}

void check_ring_call(int result, const char* name) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), name);
}

// A ring lasts as long as its thread, because its teardown interrupts the thread's system calls.
struct Ring : io_uring {
  Ring() : io_uring{} { check_ring_call(io_uring_queue_init(1, this, 0), "io_uring_queue_init"); }
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() { io_uring_queue_exit(this); }
};

int64_t run_io_uring(const Transfer& transfer) {
  thread_local Ring ring;
  io_uring_sqe* request = io_uring_get_sqe(&ring);
  (transfer.is_write ? io_uring_prep_writev2 : io_uring_prep_readv2)(
      request, transfer.descriptor, &transfer.buffer, 1, transfer.offset, transfer.flags);
  check_ring_call(io_uring_submit(&ring), "io_uring_submit");
  io_uring_cqe* completion = nullptr;
  check_ring_call(io_uring_wait_cqe(&ring, &completion), "io_uring_wait_cqe");
  const int result = completion->res;
  io_uring_cqe_seen(&ring, completion);
  return result;
}

int64_t run_transfer(IoInterface interface, const Transfer& transfer) {
  if (interface == IoInterface::kSystemCall) return run_system_call(transfer);
  return interface == IoInterface::kAio ? run_aio(transfer) : run_io_uring(transfer);
}

}  // namespace

const char* get_interface_name(IoInterface interface) {
  return std::array{"system_call", "aio", "io_uring"}.at(static_cast<size_t>(interface));
}

int64_t read_through(IoInterface interface, const FileDescriptor& file, off_t offset,
                     std::span<char> buffer) {
  return run_transfer(interface, {false, file.get(), {buffer.data(), buffer.size()}, offset, 0});
}

int64_t write_through(IoInterface interface, const FileDescriptor& file, off_t offset,
                      std::string_view data, int flags) {
  const iovec buffer{const_cast<char*>(data.data()), data.size()};
  return run_transfer(interface, {true, file.get(), buffer, offset, flags});
}

}  // namespace poolfs::test
