#include "core/wire/ground_state.hpp"

namespace tidal {

// Not inline, or nearly every source would instantiate the state's encoder (journal/ci-time.md).
Hash hash_of(const GroundState& state) { return hash_of(state, state.configuration().format); }

}  // namespace tidal
