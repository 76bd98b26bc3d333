#include "os/replace_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "os/store.hpp"

namespace tidal::os {

bool replace_file(const std::filesystem::path& file, Bytes content) {
  std::error_code ignored;
  create_directory(file.parent_path(), ignored);
  const std::filesystem::path draft = file.parent_path() / "draft";
  const Descriptor opened{::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644)};
  return ::write(opened.number(), content.data(), content.size()) == std::ssize(content) &&
         ::fdatasync(opened.number()) == 0 && ::rename(draft.c_str(), file.c_str()) == 0 &&
         sync_folder_and_path(file.parent_path());
}

}  // namespace tidal::os
