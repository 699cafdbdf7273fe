#include "admin/admin.h"
#include "host/pool_level.h"

namespace poolfs {

Result<uint32_t> read_active_level(const std::shared_ptr<Pool>& pool) {
  const auto pool_context = TRY(attach_pool(pool, get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  return load_active_level(connection);
}

Result<void> activate_level(const std::shared_ptr<Pool>& pool, uint32_t level) {
  const auto pool_context = TRY(attach_pool(pool, get_system_environment()));
  TRY(pool_context->identity->acquire_dirty_flag());
  ReconnectingConnection connection(*pool_context);
  return raise_active_level(connection, level);
}

}  // namespace poolfs
