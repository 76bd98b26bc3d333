// Sessions, accounts, tokens and the audit trail, as text for a terminal.
#pragma once

#include <string>
#include <string_view>

namespace tidal::gateway {

std::string receipt_page(std::string_view json);
std::string identity_page(std::string_view json);
std::string accounts_page(std::string_view json);
std::string tokens_page(std::string_view json);
std::string new_token_page(std::string_view json);
std::string audit_page(std::string_view json);

}  // namespace tidal::gateway
