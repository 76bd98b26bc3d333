// Writes a whole file, so that a power cut leaves either its old content or its new.
#pragma once

#include <filesystem>

#include "core/base/blob.hpp"

namespace tidal::os {

// Makes the file's folder if need be. Only one thread may write to that folder. Returns whether the
// content is on the disk.
bool replace_file(const std::filesystem::path& file, Bytes content);

}  // namespace tidal::os
