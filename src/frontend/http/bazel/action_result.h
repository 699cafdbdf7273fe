#pragma once

#include "frontend/http/bazel/bazel_path.h"
#include "frontend/http/methods/object_reader.h"

namespace poolfs::http {

// Records a use of every blob that the ActionResult in `object` refers to, also through its output
// directories. Fails with ENOENT if one is missing from `cache`, or has another size. Succeeds for
// other content, such as what ccache stores with layout=bazel.
Result<void> use_output_blobs(const Request& request, const BazelCache& cache,
                              ObjectReader& object);

}  // namespace poolfs::http
