#include "gateway/client/access.hpp"

#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "core/base/errors.hpp"

namespace tidal::gateway {

Access read_access(const std::filesystem::path& file) {
  std::ifstream stream{file};
  if (!stream) {
    throw InputError(fmt::format(
        "cannot read {}; start an array with `tidal up`, or name one with --dir or --gateway",
        file.string()));
  }
  try {
    const auto access = nlohmann::json::parse(stream);
    const std::string authority = access.value("authority", "");
    return {access.at("gateways"), access.at("token"),
            authority.empty() ? "" : file.parent_path() / authority};
  } catch (const std::exception&) {
    throw InputError(fmt::format(R"({} must be JSON like {{"gateways": [URL], "token": TOKEN}})",
                                 file.string()));
  }
}

}  // namespace tidal::gateway
