#pragma once

#include "frontend/cache/bazel_path.h"

namespace poolfs {

// Records a use of every blob that the ActionResult in `object` refers to, also through its output
// directories. Fails with ENOENT if one is missing from `cache`, or has another size. Succeeds for
// other content, such as what ccache stores with layout=bazel.
Result<void> use_output_blobs(const CacheRequest& request, const BazelCache& cache,
                              ObjectReader& object);

}  // namespace poolfs
