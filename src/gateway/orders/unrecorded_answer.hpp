// A stop, a lower limit, a login or a revocation is made even if no disk takes its audit entry. A
// power cut could then leave no trace of who made it, so no answer may call it saved.
#pragma once

#include "gateway/http/messages.hpp"

namespace tidal::gateway {

// Unless the change is on record, what the answer calls saved becomes unknown. It still says that
// the change was applied: a turbine's result by the reason `unwitnessed`, and a ledger's receipt by
// its status, since the token in it must stay usable.
HttpResponse as_far_as_recorded(HttpResponse answer);

}  // namespace tidal::gateway
