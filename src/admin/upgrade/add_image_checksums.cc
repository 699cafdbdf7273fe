#include "admin/admin.h"
#include "fs/data/image_checksum_file.h"
#include "fs/lifecycle/joined_volume.h"
#include "pool/mapped/mapped_pool.h"

namespace poolfs {
namespace {

Result<bool> lacks_own_checksums(PoolContext& pool_context) {
  ReconnectingConnection connection(pool_context);
  const auto image = TRY(ImageReader::open(connection, pool_context.layout.get_image(), 0));
  return !image->has_data_checksums() && image->get_data_region().size > 0;
}

}  // namespace

Result<bool> add_image_checksums(const std::shared_ptr<Pool>& pool) {
  auto pool_context = TRY(attach_pool(pool, get_system_environment()));
  if (!TRY(lacks_own_checksums(*pool_context))) return false;
  if (TRY(isolate_replica_file(pool)) != pool) {
    return make_error(EINVAL, "{}: is one copy of a replicated pool; serve it, and use its URL",
                      pool->get_location());
  }
  const auto joined = TRY(JoinedVolume::join(std::move(pool_context), {.image_cache_size = 0}));
  if (joined->volume.get_image().has_data_checksums()) return false;
  return create_image_checksum_file(joined->volume);
}

}  // namespace poolfs
