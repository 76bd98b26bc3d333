// Where a turbine hands each cycle to its recorder (src/recording), which allocates and so cannot
// run on the cycle's thread. No call may allocate or wait, and each may drop what it is given.
#pragma once

#include "core/wire/frames.hpp"

namespace tidal {

// A gateway's question or the answer to it, with the replica that passes it on.
template <typename Content>
struct Relayed {
  ReplicaIndex via = 0;
  Content message;
};

class RecorderTap {
 public:
  virtual ~RecorderTap() = default;

  // `signals` is null for a turbine that declares none.
  virtual void add(const BlackBoxEntry& entry, const SignalValues* signals) = 0;
  virtual void ask(const Relayed<RecordingWanted>& question) = 0;
  // Returns false if no answer is waiting.
  virtual bool take(Relayed<RecordingPart>& answer) = 0;
};

}  // namespace tidal
