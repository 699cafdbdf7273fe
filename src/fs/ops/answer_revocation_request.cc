#include "format/revocation_request.h"
#include "fs/lifecycle/joined_volume.h"
#include "fs/mount_support.h"

namespace poolfs {

Result<void> MountSupport::answer_revocation_request(FileSystem& file_system, const Caller& caller,
                                                     const RevokeToken& revoke_token) {
  using enum RevocationRequest::State;
  Volume& volume = *file_system.volume_;
  if (volume.is_read_only()) return {};
  const auto execute_operation = [&](PoolOperation operation) {
    return volume.run_with_connection(caller.stop_token, [&](ReconnectingConnection& connection) {
      return connection.execute_reads({&operation, 1});
    });
  };
  const PoolOffset address = RevocationRequest::get_address(volume.get_layout());
  Word word;
  TRY(execute_operation(PoolOperation::make_load(address, {&word, 1})));
  auto request = RevocationRequest::decode(word);
  if (request.state != kPending) return {};
  const Result<bool> is_revoked = revoke_token(request.name_hash, request.time);
  // Without an answer, a command that still runs repeats its request.
  request.state = !is_revoked ? kNone : *is_revoked ? kRevoked : kUnknownToken;
  return execute_operation(PoolOperation::make_cas(address, word, request.encode()));
}

}  // namespace poolfs
