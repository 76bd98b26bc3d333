// A person's session at a terminal. It is kept in ~/.local/state/tidal/session.json, and while it
// is there, commands for those gateways are given in that person's name.
#pragma once

#include <optional>

#include "gateway/terminal/terminal.hpp"

namespace tidal::gateway {

std::optional<Access> saved_session();

// These print what came of it, and throw as a Terminal does.
void log_in(Access access, const std::string& name, const std::string& password, Output output);
void log_out(Output output);

// The first line of `file`. If that is empty: what is typed unseen, or piped in. Throws InputError.
std::string read_password(const std::string& file, const char* prompt);

// Likewise, but it must be typed twice.
std::string read_new_password(const std::string& file);

}  // namespace tidal::gateway
