// Opens a session with which the turbines can be reached. A gateway that is cut off still takes a
// login, but only it then knows the session. It may also lack a new account or password.
#pragma once

#include "client/client.hpp"

namespace tidal::gateway {

// The reply of one gateway to this login. Further gateways are tried until a session is saved and
// hears turbines. Failing that, it is the session that hears the most.
// The token of `access` is the `known_client` of an earlier login, or empty.
Reply open_session(const Access& access, const std::string& name, const std::string& password);

// A gateway that is cut off cannot tell the others, so each is asked until one has saved the end.
// The reply is a 401 only if every gateway gives that.
Reply close_session(const Access& session);

}  // namespace tidal::gateway
