#include "os/supervisor/supervisor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <deque>

#include "os/key_board.hpp"
#include "os/shell/node_brief.hpp"
#include "os/supervisor/keeper.hpp"
#include "os/supervisor/lifeguard.hpp"
#include "os/supervisor/recorder.hpp"
#include "os/supervisor/roster.hpp"
#include "os/true_clock.hpp"

namespace tidal::os {
namespace {

constexpr Duration time_to_end = 3s;

Roster prepared_roster(const Launch& launch) {
  allow_many_descriptors();
  if (!launch.share.hosts.empty()) load_in_huge_pages(launch.programs / "tidal-controller");
  Roster roster = roster_of(launch);
  for (const Post& post : roster.posts) prepare(post, launch.schedule);
  return roster;
}

// Differs between supervisors that share a folder.
std::string writer_name(const Share& share) {
  if (!share.hosts.empty()) return fmt::format("host-{}", share.hosts.front());
  if (!share.plants.empty()) return fmt::format("plant-{}", share.plants.front());
  return fmt::format("gateway-{}", fmt::join(share.gateways, "-"));
}

}  // namespace

struct Supervisor::Parts {
  explicit Parts(const Launch& launch)
      : roster(prepared_roster(launch)),
        cores(plan_cores(launch.schedule, roster.recording, allowed_cores())),
        ordinary_cores(pinned ? cores.spare : allowed_cores()),
        recorder(roster.recording, launch.run, writer_name(launch.share), launch.records_cap_bytes,
                 ordinary_cores),
        lifeguard(cores, roster.recording, recorder.rings(), launch.schedule.config.timing,
                  launch.lab != nullptr) {}

  Keeper& keeper_of(NodeId node) { return keepers[post_of.at(node)]; }

  void end_where(bool (*chosen)(NodeId)) {
    std::vector<Keeper*> ending;
    for (const Post& post : roster.posts) {
      if (chosen(post.nodes.front())) ending.push_back(&keeper_of(post.nodes.front()));
    }
    for (Keeper* keeper : ending) keeper->retire();
    const auto deadline = std::chrono::steady_clock::now() + time_to_end;
    for (Keeper* keeper : ending) keeper->await_end(deadline);
    for (Keeper* keeper : ending) keeper->signal(SIGKILL);
  }

  const bool pinned = may_run_in_real_time();
  const Roster roster;
  const CorePlan cores;
  const std::vector<Core> ordinary_cores;
  Recorder recorder;
  Lifeguard lifeguard;
  std::map<NodeId, std::size_t> post_of;
  StartPace pace;
  std::deque<KeyBoard> key_boards;  // one for each post
  std::deque<Keeper> keepers;       // likewise
};

Supervisor::Supervisor(const Launch& launch) : parts_(std::make_unique<Parts>(launch)) {
  const TrueTime origin = true_now();
  for (const Post& post : parts_->roster.posts) {
    Recipe recipe{post.program, post.title, brief_for(post, launch, parts_->cores, origin)};
    recipe.records = parts_->recorder.descriptor();
    std::vector<Instance> instances;
    for (const NodeId node : post.nodes) instances.push_back(launch.schedule.planned(node));
    recipe.keys = parts_->key_boards.emplace_back(instances, launch.keyring).descriptor();
    if (launch.lab != nullptr) recipe.lab = launch.lab->descriptor();
    if (launch.demo != nullptr && post.nodes.front().is_gateway()) {
      recipe.demo = launch.demo->descriptor();
    }
    for (const NodeId node : post.nodes) parts_->post_of[node] = parts_->keepers.size();
    parts_->keepers.emplace_back(std::move(recipe), parts_->ordinary_cores, launch.restart_dead,
                                 parts_->pace);
  }
}

Supervisor::~Supervisor() { stop(); }

void Supervisor::stop() {
  parts_->end_where([](NodeId node) { return node.is_turbine(); });
  parts_->lifeguard.finish();
  parts_->end_where([](NodeId node) { return !node.is_turbine(); });
  parts_->recorder.finish();
}

void Supervisor::signal(NodeId node, int number) { parts_->keeper_of(node).signal(number); }

void Supervisor::kill_for(NodeId node, Duration span) { parts_->keeper_of(node).kill_for(span); }

void Supervisor::restart(NodeId node, std::function<void()> prepare) {
  parts_->keeper_of(node).restart(std::move(prepare));
}

void Supervisor::rekey(const Keyring& keyring) {
  for (KeyBoard& board : parts_->key_boards) board.post(keyring);
}

std::vector<NodeId> Supervisor::processes() const {
  std::vector<NodeId> nodes;
  for (const Post& post : parts_->roster.posts) nodes.push_back(post.nodes.front());
  return nodes;
}

std::optional<pid_t> Supervisor::pid_of(NodeId node) const { return parts_->keeper_of(node).pid(); }

Duration Supervisor::cpu_time(NodeId node) const { return parts_->keeper_of(node).cpu_time(); }

std::filesystem::path Supervisor::store_file(NodeId node) const {
  return parts_->roster.posts[parts_->post_of.at(node)].data_folder / store_file_name;
}

std::optional<Core> Supervisor::core_of(NodeId node) const {
  if (!parts_->pinned || node.is_gateway()) return std::nullopt;
  return parts_->cores.core_of.at(node);
}

const std::deque<Move>& Supervisor::moves() const { return parts_->lifeguard.log(); }

std::optional<Core> Supervisor::refuge_of(NodeId node) const {
  const auto refuge = parts_->cores.refuge_of.find(node);
  if (!parts_->pinned || refuge == parts_->cores.refuge_of.end()) return std::nullopt;
  return refuge->second;
}

std::vector<Core> Supervisor::spare_cores() const {
  return parts_->pinned ? parts_->cores.spare : std::vector<Core>{};
}

std::optional<TrueTime> Supervisor::all_commanded_at() const {
  return parts_->recorder.all_commanded_at();
}

bool Supervisor::any_refused_to_start() const {
  return std::ranges::any_of(parts_->keepers, &Keeper::refused_to_start);
}

std::uint64_t Supervisor::records_dropped() const { return parts_->recorder.dropped(); }

}  // namespace tidal::os
