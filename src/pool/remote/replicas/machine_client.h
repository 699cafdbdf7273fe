// Exchanges machine tables with the machines of `serve --machines`.
#pragma once

#include "pool/remote/replicas/control_client.h"
#include "pool/remote/replicas/pool_selection.h"

namespace poolfs {

// The server of `client` must support kMachineTableLevel.
Result<MachineMessage> send_machine_request(ControlClient& client, const MachineMessage& request,
                                            const std::stop_token& stop_token = {});

// Sends `table` to `machine`, which is HOST or HOST:PORT. Fails with EPROTONOSUPPORT if its server
// has an earlier level.
Result<MachineMessage> exchange_machine_table(const std::string& machine, const TokenKey& key,
                                              const MachineTable& table,
                                              const std::stop_token& stop_token = {});

// The same for all of `machines` at once. The replies have their order. After the first reply, the
// other machines get at most `grace_period`.
std::vector<Result<MachineMessage>> exchange_machine_tables(
    const std::vector<std::string>& machines, const TokenKey& key, const MachineTable& table,
    std::chrono::milliseconds grace_period = kControlTimeout);

// Asks `machines`, and calls select_pool().
Result<SelectedPool> find_listed_pool(const std::vector<std::string>& machines,
                                      const TokenKey& key);
// Returns the table of find_listed_pool().
Result<MachineTable> fetch_machine_table(const std::vector<std::string>& machines,
                                         const TokenKey& key);

}  // namespace poolfs
