#include "os/brief_board.hpp"

#include <unistd.h>

#include <algorithm>
#include <thread>

namespace tidal::os {

static_assert(std::is_trivially_copyable_v<NodeConfig>);

BriefBoard::BriefBoard(std::size_t most_charters)
    : file_(create_memory(sizeof(Head), "brief")),
      mapping_(descriptor(), window_for(most_charters)) {
  head().most_charters = most_charters;
}

BriefBoard::BriefBoard(Descriptor inherited)
    : file_(std::move(inherited)), mapping_(descriptor(), [this] {
        const Mapping first{descriptor(), window_for(0)};
        return window_for(reinterpret_cast<const Head*>(first.bytes().data())->most_charters);
      }()) {}

void BriefBoard::post(Bytes brief, std::span<const NodeConfig> node_configs) {
  ensure(node_configs.size() <= head().most_charters, "a process cannot gain a node");
  const std::size_t brief_offset = window_for(node_configs.size()).bytes;
  reserve_memory(file_, brief_offset + brief.size());
  const Mapping whole{descriptor(), {0, brief_offset + brief.size()}};
  ++head().edition;
  std::ranges::copy(std::as_bytes(node_configs), &whole.bytes()[sizeof(Head)]);
  std::ranges::copy(brief, whole.bytes().subspan(brief_offset).begin());
  head().node_configs = node_configs.size();
  head().brief_bytes = brief.size();
  ++head().edition;
}

BriefBoard::Copy BriefBoard::read() const {
  for (;; std::this_thread::sleep_for(1ms)) {
    Copy copy{edition()};
    copy.brief.resize(head().brief_bytes);
    const auto offset = static_cast<off_t>(window_for(head().node_configs).bytes);
    const auto got = ::pread(descriptor(), copy.brief.data(), copy.brief.size(), offset);
    if (copy.edition % 2 != 0 || edition() != copy.edition) continue;
    ensure(got == std::ssize(copy.brief), "a brief is shorter than its board says");
    return copy;
  }
}

Window BriefBoard::window_for(std::size_t node_configs) {
  return {0, sizeof(Head) + node_configs * sizeof(NodeConfig)};
}

std::optional<NodeConfig> BriefBoard::node_config_of(NodeId node) const {
  const std::span node_configs{reinterpret_cast<const NodeConfig*>(&head() + 1),
                               head().node_configs};
  const auto found = std::ranges::lower_bound(node_configs, node, {}, &NodeConfig::self);
  return found != node_configs.end() && found->self == node ? std::optional{*found} : std::nullopt;
}

}  // namespace tidal::os
