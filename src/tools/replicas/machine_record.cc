#include "tools/replicas/machine_record.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>

#include "pool/mapped/side_file.h"
#include "pool/remote/replicas/machine_client.h"
#include "tools/replicas/stored_files.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kStartGracePeriod{200};

bool has_machine(const MachineTable& table, const std::string& machine) {
  return std::ranges::count(table.list_machines(), machine) != 0;
}

// True if `address` is local, and has the port of `own_machine`, or the default port without one.
bool is_own_address(const std::string& address, const std::string& own_machine) {
  const std::string own_address = own_machine.empty() ? get_unnamed_address() : own_machine;
  return address == remove_port(address) + own_address.substr(remove_port(own_address).size()) &&
         is_local_address(address);
}

// The socket does not listen, so it keeps no replica of this process from opening the port.
Result<void> check_free_port(const std::string& address) {
  SocketAddress socket_address = TRY(resolve_address(address)).front();
  TRY(bind_socket(socket_address));
  return {};
}

Result<std::string> find_listed_machine(const RingOptions& ring) {
  if (!ring.own_machine.empty()) return get_replica_address(ring.own_machine, 0);
  std::string own_machine;
  for (const std::string& machine : ring.machines) {
    const std::string address = TRY(get_replica_address(machine, 0));
    if (!is_local_address(address) || std::exchange(own_machine, address).empty()) continue;
    return make_error(EINVAL,
                      "more than one of the machines {} is this one; give --this-machine one entry "
                      "of the list",
                      fmt::join(ring.machines, ","));
  }
  return own_machine;
}

}  // namespace

std::string get_unnamed_address() { return get_replica_address("0.0.0.0", 0).value(); }

MachineRecord::MachineRecord(const std::filesystem::path& path, ServerProcess& process)
    : path_(absolute(path)),
      table_path_(path_.string() + ".machines"),
      process_id_(process.arbiter.get_run_id()) {
  process.handle_machine_request = std::bind_front(&MachineRecord::handle_request, this);
}

Result<void> MachineRecord::load_table(const RingOptions& ring, const TokenKey& key) {
  ring_ = ring;
  own_machine_ = TRY(find_listed_machine(ring));
  const MachineTable stored_table = TRY(read_stored_table());
  for (const auto& [file_index, superblock] : read_stored_superblocks(path_)) {
    // A file of an earlier pool may be left.
    if (superblock && (pool_id_ == 0 || superblock->geometry.hash_seed == stored_table.pool_id))
      pool_id_ = superblock->geometry.hash_seed;
  }
  set_pool_id(stored_table.pool_id);
  if (const Result<void> result = merge_table(stored_table); !result)
    return make_error(EXDEV, "{}: {}; remove it", table_path_, result.error().message);
  for (const std::vector<std::string>& machines : {table_.list_machines(), ring.machines}) {
    for (const auto& reply : exchange_machine_tables(machines, key, {}, kStartGracePeriod)) {
      // A listed machine may have been removed, and have another pool by now.
      if (reply) std::ignore = merge_table(reply->table);
    }
  }
  if (!table_.is_recorded()) table_ = TRY(choose_initial_table(ring, key));
  resolve_own_machine();
  return {};
}

Result<MachineTable> MachineRecord::choose_initial_table(const RingOptions& ring,
                                                         const TokenKey& key) {
  Result<MachineTable> listed_table = plan_initial_table(ring);
  // With fewer partitions than machines, a listed machine may have no replica.
  const bool is_listed =
      listed_table && std::ranges::any_of(ring.machines, [this](const std::string& machine) {
        return get_replica_address(machine, 0) == own_machine_;
      });
  if (is_listed && pool_id_ != 0) return listed_table;
  // A machine that is removed, or is to be added, waits, also if its own list has it.
  bool is_waiting = ignored_table_.is_recorded();
  for (const auto& reply : exchange_machine_tables(ring.machines, key, {}, kStartGracePeriod)) {
    if (!reply || reply->pool_id == 0 || reply->table.is_recorded() || pool_id_ != 0) continue;
    const bool has_same_size = reply->table.list_machines().size() == ring.machines.size();
    const bool has_own_machine = has_machine(reply->table, own_machine_);
    if (!has_own_machine && !(is_listed && has_same_size)) return reply->table;
    is_waiting &= reply->pool_id == ignored_table_.pool_id;
  }
  if (is_waiting) {
    MachineTable table = ignored_table_;
    table.pool_id = 0;
    return table;
  }
  if (is_listed || !listed_table) return listed_table;
  return make_error(EINVAL,
                    "none of the machines {} is this one; give --this-machine one entry of the "
                    "list, or start their servers first in order to add this machine",
                    fmt::join(ring.machines, ","));
}

MachineTable MachineRecord::get_table() {
  const std::scoped_lock lock(mutex_);
  return table_;
}

std::string MachineRecord::get_own_machine() {
  const std::scoped_lock lock(mutex_);
  return own_machine_;
}

void MachineRecord::resolve_own_machine() {
  const std::string own_machine = find_own_machine(get_table());
  const std::scoped_lock lock(mutex_);
  if (!own_machine.empty() && !has_machine(table_, own_machine_)) own_machine_ = own_machine;
}

// The table may have another name of this machine than --machines, such as its IP address.
std::string MachineRecord::find_own_machine(const MachineTable& table) {
  std::string own_machine = get_own_machine();
  if (own_machine.empty()) own_machine = find_listed_machine(ring_).value_or("");
  if (!ring_.own_machine.empty() || has_machine(table, own_machine)) return own_machine;
  std::vector<std::string> machines = table.list_machines();
  for (const PartitionAssignment& assignment : table.partitions) {
    if (own_machine.empty() && assignment.source) machines.push_back(assignment.source->machine);
  }
  const auto machine = std::ranges::find_if(machines, [&](const std::string& candidate) {
    return is_own_address(candidate, own_machine);
  });
  return machine != machines.end() ? *machine : own_machine;
}

void MachineRecord::set_listen_address(std::string address) {
  const std::scoped_lock lock(mutex_);
  listen_address_ = std::move(address);
}

Result<void> MachineRecord::merge_table(MachineTable table) {
  if (!table.is_recorded()) return {};
  std::unique_lock lock(mutex_);
  if (pool_id_ == 0) {
    std::ignore = table.merge_table(ignored_table_);  // `table` may precede this machine's removal.
    lock.unlock();
    const bool is_listed = has_machine(table, find_own_machine(table));
    lock.lock();
    if (!is_listed && pool_id_ == 0) {
      ignored_table_ = table;
      return {};
    }
  }
  if (pool_id_ != 0 && table.pool_id != pool_id_) {
    return make_error(EXDEV, "has another pool, with ID {:016x} instead of {:016x}", table.pool_id,
                      pool_id_);
  }
  pool_id_ = table.pool_id;
  return table_.merge_table(table);
}

void MachineRecord::set_pool_id(uint64_t pool_id) {
  const std::scoped_lock lock(mutex_);
  if (pool_id_ == 0) pool_id_ = pool_id;
}

Result<ByteBuffer> MachineRecord::handle_request(const Frame& frame) {
  const MachineMessage request = TRY(decode_machine_message(FrameType::kMachineRequest, frame));
  std::ignore = merge_table(request.table);  // The reply names the pool of this machine.
  std::error_code error;
  const auto space = std::filesystem::space(path_.parent_path(), error);
  std::unique_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  if (request.command_id == lock_owner_id_ || now >= lock_expiry_time_) {
    lock_owner_id_ = request.command_id;
    lock_expiry_time_ = now + std::chrono::milliseconds(request.lease_milliseconds);
  }
  MachineMessage reply{{.process_id = process_id_,
                        .pool_id = pool_id_,
                        .free_bytes = error ? 0 : space.available,
                        .command_id = lock_owner_id_},
                       own_machine_,
                       table_};
  const std::string probed_address =
      replace_port(listen_address_, static_cast<uint16_t>(request.probed_port));
  lock.unlock();
  if (reply.machine.empty() && is_own_address(request.machine, "")) reply.machine = request.machine;
  if (request.probed_port != 0) {
    const Result<void> result = check_free_port(probed_address);
    reply.port_error_code = result ? 0 : result.error().code;
  }
  return encode_machine_message(FrameType::kMachineReply, reply);
}

Result<MachineTable> MachineRecord::read_stored_table() const {
  struct stat status {};
  if (lstat(table_path_.c_str(), &status) != 0) return MachineTable();
  // Any user can create a file in /dev/shm.
  if (!S_ISREG(status.st_mode) || (status.st_uid != geteuid() && status.st_uid != 0))
    return make_error(EPERM, "{}: is not a regular file of this user; remove it", table_path_);
  std::ifstream file(table_path_);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  TRY(check_file_version(table_path_, text));
  const Result<MachineTable> table = decode_machine_table(text);
  if (!table) spdlog::warn("{}: {}, and is ignored", table_path_, table.error().message);
  return table.value_or(MachineTable());
}

Result<void> MachineRecord::store_table(const MachineTable& table) const {
  if (read_stored_table() == table) return {};  // The file system may be full.
  const std::string text = encode_machine_table(table);
  std::string temporary_path = table_path_ + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_valid()) return make_system_error(temporary_path);
  errno = ENOSPC;  // For a short write.
  if (write(file.get(), text.data(), text.size()) == std::ssize(text) && fsync(file.get()) == 0 &&
      rename(temporary_path.c_str(), table_path_.c_str()) == 0) {
    return sync_directory_of(table_path_);
  }
  const auto error = make_system_error(table_path_);
  unlink(temporary_path.c_str());
  return error;
}

}  // namespace poolfs
