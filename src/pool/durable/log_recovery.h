// Brings an image up to date after its durable server was killed or lost power.
#pragma once

#include <functional>

#include "pool/durable/log_format.h"

namespace poolfs {

// Requires that the flag of the image names a log. Replays that log, and detaches it. A power loss
// during the call only requires another call. Fails with EUCLEAN or ENODATA, and changes nothing,
// if the log is damaged, or if the two files are copies from different times. If `check_content`
// fails after the replay, the log stays attached.
Result<void> recover_image(const DurableFiles& files,
                           const std::function<Result<void>()>& check_content = {});

}  // namespace poolfs
