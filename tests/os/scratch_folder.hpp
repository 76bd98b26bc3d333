// An empty folder that is removed when its test ends.
#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "core/base/errors.hpp"

namespace tidal {

class ScratchFolder {
 public:
  ScratchFolder() {
    std::string name = std::filesystem::temp_directory_path() / "tidal-test-XXXXXX";
    ensure(::mkdtemp(name.data()) != nullptr, "no scratch folder could be made");
    path_ = name;
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() { std::filesystem::remove_all(path_); }

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  std::filesystem::path operator/(const std::filesystem::path& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

}  // namespace tidal
