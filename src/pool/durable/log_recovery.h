// Brings an image up to date after its durable server was killed or lost power.
#pragma once

#include <functional>

#include "pool/durable/log_format.h"

namespace poolfs {

// Requires that the flag of the image names a log. Replays that log, and detaches it. A power loss
// during the call only requires another call. Fails with EUCLEAN or ENODATA, and leaves the log
// attached, if the log is damaged, if the two files are copies from different times, or if
// `check_content` fails after the replay. The groups before any damage are replayed even so, unless
// the image has later changes, so that `fsck --accept` keeps them.
Result<void> recover_image(const DurableFiles& files,
                           const std::function<Result<void>()>& check_content = {});

}  // namespace poolfs
