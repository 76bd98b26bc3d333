// Datagrams that a node must drop, made by someone who can listen and send but has no key.
#pragma once

#include <vector>

#include "core/base/codec.hpp"
#include "core/base/random.hpp"
#include "core/schedule/schedule.hpp"

namespace tidal::lab {

// One for each victim.
class GarbageMaker {
 public:
  GarbageMaker(const Schedule& schedule, NodeId victim, Random random);

  // Show it genuine frames on their way to the victim. It keeps some old ones and some new.
  void capture(Bytes frame);

  // Noise, a forgery, or a captured frame: damaged, cut short or whole. Valid until the next call.
  Bytes next();

 private:
  void make_noise();
  void forge();
  void reuse_capture();

  Hash schedule_;
  NodeId victim_;
  Random random_;
  std::vector<std::vector<std::byte>> captured_;
  std::vector<std::byte> datagram_;
};

}  // namespace tidal::lab
