#include "lab/drill/switchboard.hpp"

namespace tidal::lab {

Switchboard::Switchboard(std::span<const Schedule> plans, const os::LabBlock& lab,
                         const std::vector<os::Core>& spare_cores, Random random)
    : lab_(lab), flood_(plans, spare_cores, Random{random.next()}) {
  for (const Schedule& schedule : plans) {
    for (const Instance node : all_instances(schedule)) {
      for (const Instance peer : partners_of(node, schedule)) routes_[node][peer] = {};
    }
  }
  for (const auto& [node, routes] : routes_) {
    nodes_.push_back(node);
    lab_.panel(node).forger = flood_.address();
    lab_.panel(node).link_random = Random{random.next()};
  }
}

void Switchboard::set_links(const LinkTable& links, Crew& crew) {
  links_ = links;
  crew.for_each(nodes_, [this](Instance node) {
    for (auto& link : routes_.at(node)) reroute(node, link);
  });
}

void Switchboard::set_garbage(Instance victim, double per_s) {
  flood_.set_rate(victim, per_s);
  for (const auto& [peer, route] : routes_.at(victim))
    reroute(peer, *routes_.at(peer).find(victim));
}

// Most routes stay as they are, and a write would evict them from their sender's cache.
void Switchboard::reroute(Instance from, Routes::value_type& link) {
  auto& [to, known] = link;
  const os::Route route{number_of(links_.between(from, to)), flood_.is_aimed_at(to)};
  if (std::exchange(known, route) != route) lab_.set_route(from, to, route);
}

// Adds it to the block if it is new. The whole crew asks at once, nearly always for a known one.
std::uint16_t Switchboard::number_of(const Impairment& impairment) {
  std::uint16_t number = 0;
  const auto find = [&] {
    for (; number < impairments_; ++number) {
      if (lab_.impairment(number) == impairment) return true;
    }
    return false;
  };
  if (find()) return number;
  const std::scoped_lock lock{adding_impairment_};
  if (find()) return number;
  ensure(number < os::LabBlock::most_impairments, "a drill has too many kinds of bad link");
  lab_.impairment(number) = impairment;
  ++impairments_;
  return number;
}

}  // namespace tidal::lab
