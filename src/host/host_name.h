// Host names, and the IDs under which inodes store them.
#pragma once

#include "session/reconnecting_connection.h"

namespace poolfs {

std::string get_own_host_name();
// Searches the latest owner of each host record, also of a free one. Returns "" if none matches.
Result<std::string> find_host_name(ReconnectingConnection& connection, uint32_t host_id);

}  // namespace poolfs
