// Names, passwords and roles, as the routes of sessions, accounts and tokens read them from a body.
#pragma once

#include "gateway/http/call.hpp"
#include "gateway/json/fields.hpp"

namespace tidal::gateway {

// Strangers may send such a body, so it must be short.
Fields account_fields(const Call& call);

// These throw InputError if the field is unfit, or is missing and not optional.
std::string take_name(Fields& fields);
std::string take_password(Fields& fields);  // to be checked, so of any length
std::optional<std::string> take_new_password(Fields& fields, const char* field);
std::optional<Right> take_role(Fields& fields);

bool is_account_name(std::string_view text);

}  // namespace tidal::gateway
