#include "frontend/http/methods/tool_paths.h"

namespace poolfs::http {
namespace {

bool has_parents(const ObjectPath& path, std::string_view grandparent, std::string_view parent) {
  const std::vector<std::string>& components = path.get_components();
  return components.size() >= 3 && components.end()[-3] == grandparent &&
         components.end()[-2] == parent;
}

}  // namespace

bool is_nx_entry(const ObjectPath& path) { return has_parents(path, "v1", "cache"); }

bool is_turborepo_status(const ObjectPath& path) {
  return path.get_name() == "status" && has_parents(path, "v8", "artifacts");
}

Result<ObjectPath> add_turborepo_team(MHD_Connection* connection, ObjectPath path) {
  if (!has_parents(path, "v8", "artifacts") || is_turborepo_status(path)) return path;
  for (const char* name : {"teamId", "slug"}) {
    const char* team = MHD_lookup_connection_value(connection, MHD_GET_ARGUMENT_KIND, name);
    if (team == nullptr || *team == '\0') continue;
    std::vector<std::string> components = path.get_components();
    components.insert(components.end() - 1, team);
    return ObjectPath::create(std::move(components));
  }
  return path;
}

}  // namespace poolfs::http
