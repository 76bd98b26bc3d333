// A site's own certificate authority. Browsers and clients are told to trust it once, and then know
// every gateway of the site.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

namespace tidal::gateway {

inline constexpr const char* authority_file_name = "authority.crt";

// Makes authority.key and authority.crt in `site` unless they are there. Writes into `machine` a
// copy of authority.crt, and gateway.pem: a new key, and its certificate for `names`, which are IP
// addresses or DNS names. Throws InputError.
void issue_certificate(const std::filesystem::path& site, const std::vector<std::string>& names,
                       const std::filesystem::path& machine);

// Until the certificate in `file` expires. Throws InputError.
std::chrono::days validity_left(const std::filesystem::path& file);

}  // namespace tidal::gateway
