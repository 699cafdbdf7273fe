#include "frontend/http/methods/tool_paths.h"

#include "frontend/http/methods/url_path.h"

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

Result<ObjectPath> add_turborepo_team(std::string_view query, ObjectPath path) {
  if (!has_parents(path, "v8", "artifacts") || is_turborepo_status(path)) return path;
  for (const char* name : {"teamId", "slug"}) {
    const std::string_view team = find_query_value(query, name);
    if (team.empty()) continue;
    std::vector<std::string> components = path.get_components();
    components.emplace(components.end() - 1, team);
    return ObjectPath::create(std::move(components));
  }
  return path;
}

}  // namespace poolfs::http
