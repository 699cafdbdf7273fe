// This machine's copy of the machine table, and its name in that table. Thread-safe.
#pragma once

#include "tools/replicas/machine_ring.h"

namespace poolfs {

class MachineRecord {
 public:
  // `path` is that of file 0. Makes `process` answer machine requests, so this object must outlive
  // its servers.
  MachineRecord(const std::filesystem::path& path, ServerProcess& process);
  MachineRecord(const MachineRecord&) = delete;
  MachineRecord& operator=(const MachineRecord&) = delete;

  // Merges the stored table and those of the other machines. If none is recorded, `ring` determines
  // the table. Call this before any other function.
  Result<void> load_table(const RingOptions& ring, const TokenKey& key);
  MachineTable get_table();
  // HOST:PORT. Empty while this machine is neither listed nor named by --this-machine.
  std::string get_own_machine();
  // Looks for this machine's name, unless the table has it. Call this periodically, since the name
  // service may have failed.
  void resolve_own_machine();
  // The numeric address of the machine's own port.
  void set_listen_address(std::string address);
  // Fails with EXDEV for a table of another pool. A machine without a pool ignores every table that
  // does not list it, since the sender may have left this machine's pool for another one.
  Result<void> merge_table(MachineTable table);
  // For the pool of this machine's files.
  void set_pool_id(uint64_t pool_id);
  // Writes the file POOL.machines, unless that has `table`.
  Result<void> store_table(const MachineTable& table) const;

 private:
  Result<ByteBuffer> handle_request(const Frame& frame);
  std::string find_own_machine(const MachineTable& table);
  Result<MachineTable> read_stored_table() const;
  Result<MachineTable> choose_initial_table(const RingOptions& ring, const TokenKey& key);

  const std::filesystem::path path_;
  const std::string table_path_;
  const uint64_t process_id_;
  RingOptions ring_;
  std::mutex mutex_;
  MachineTable table_;
  std::string own_machine_;
  std::string listen_address_;
  uint64_t pool_id_ = 0;
  MachineTable ignored_table_;  // The latest that merge_table() has ignored.
  uint64_t lock_owner_id_ = 0;  // See change_lock.h.
  std::chrono::steady_clock::time_point lock_expiry_time_;
};

// The address of a machine without a name.
std::string get_unnamed_address();

}  // namespace poolfs
