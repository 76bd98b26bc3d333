#include "lab/drill/crew.hpp"

#include "lab/drill/priorities.hpp"

namespace tidal::lab {
namespace {

constexpr std::size_t fewest_nodes_to_share = 8;  // fewer are done before a thread would wake

}  // namespace

Crew::Crew(const std::vector<os::Core>& spare_cores) {
  while (threads_.size() + 1 < spare_cores.size()) {
    threads_.emplace_back([this, spare_cores](const std::stop_token& stop) {
      take_place(spare_cores, director_priority);
      stand_by(stop);
    });
  }
}

void Crew::for_each(const Instances& nodes, const std::function<void(Instance)>& task) {
  const auto job = std::make_shared<Job>(nodes, task);
  if (nodes.size() >= fewest_nodes_to_share) {
    {
      const std::scoped_lock lock{mutex_};
      job_ = job;
    }
    posted_.notify_all();
  }
  job->work();
  job->left.wait();
}

void Crew::Job::work() {
  for (std::size_t mine = next++; mine < nodes.size(); mine = next++) {
    task(nodes[mine]);
    left.count_down();
  }
}

void Crew::stand_by(const std::stop_token& stop) {
  for (std::shared_ptr<Job> job;; job->work()) {
    std::unique_lock lock{mutex_};
    if (!posted_.wait(lock, stop, [&] { return job_ != job; })) return;
    job = job_;
  }
}

}  // namespace tidal::lab
