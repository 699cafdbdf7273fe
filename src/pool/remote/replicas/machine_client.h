// Exchanges machine tables with the machines of `serve --machines`.
#pragma once

#include "pool/protocol/machine_protocol.h"
#include "pool/remote/replicas/control_client.h"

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

// Merges the tables of the machines that answer. The result is not recorded if none of theirs is.
// Fails if a table is recorded, and the machines have different pools.
Result<MachineTable> fetch_machine_table(const std::vector<std::string>& machines,
                                         const TokenKey& key);

}  // namespace poolfs
