#include "law/library_server.hpp"

#include <poll.h>

#include <algorithm>

#include "law/installed_libraries.hpp"
#include "law/mailbox.hpp"

namespace tidal::law {
namespace {

constexpr int busy_period_ms = 5;      // while a request waits
constexpr int idle_period_ms = 1'000;  // to reap a template that has ended

// The replica reads this once it finds its request dropped.
void leave_cause(const os::Descriptor& mailbox, std::string_view cause) {
  cause = cause.substr(0, sizeof(HostMailbox::cause) - 1);
  std::ignore = pwrite(mailbox.number(), cause.data(), cause.size(), offsetof(HostMailbox, cause));
}

}  // namespace

LibraryServer::LibraryServer(std::filesystem::path folder, HostOptions options,
                             const std::vector<os::Core>& cores)
    : folder_(std::move(folder)), options_(std::move(options)) {
  options_.is_template = true;
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    os::fail_to("serve libraries", os::raise_limits);
  }
  own_end_ = os::Descriptor{ends[0]};
  replicas_end_ = os::Descriptor{ends[1]};
  thread_ = std::thread{[this, cores] {
    os::pin_to(cores);
    serve();
  }};
}

LibraryServer::~LibraryServer() {
  shutdown(own_end_.number(), SHUT_RDWR);
  thread_.join();
}

void LibraryServer::add_type(const TurbineType& type) {
  HostOptions options = options_;
  options.ratings = type.ratings;
  options.signals = table_of(type.signals);
  options.type = type.tag();
  const std::scoped_lock lock{mutex_};
  by_type_.try_emplace(options.type, options);
}

// A copy for a type that this server lacks is refused, since its identity differs.
HostOptions LibraryServer::options_for(TypeTag type) const {
  const std::scoped_lock lock{mutex_};
  const auto found = by_type_.find(type);
  return found != by_type_.end() ? found->second : options_;
}

void LibraryServer::serve() {
  std::map<LawAndType, ServedLaw> laws;
  for (pollfd asked{own_end_.number(), POLLIN}; (asked.revents & POLLHUP) == 0;) {
    if (const std::optional<CopyRequest> request = receive_request(asked.fd)) {
      const LawAndType wanted{Hash{request->law.fingerprint},
                              static_cast<TypeTag>(request->law.type)};
      laws[wanted].waiting.push_back({*request});
    }
    bool is_busy = false;
    for (auto& [wanted, law] : laws) {
      tend(wanted, law);
      is_busy = is_busy || !law.waiting.empty();
    }
    std::erase_if(
        laws, [](const auto& each) { return each.second.waiting.empty() && !each.second.started; });
    const int period_ms = is_busy ? busy_period_ms : idle_period_ms;
    poll(&asked, 1, laws.empty() ? -1 : period_ms);
  }
}

void LibraryServer::tend(LawAndType wanted, ServedLaw& law) const try {
  const TrueTime now = os::true_now();
  if (!law.started || !law.started->has_unread_requests()) law.caught_up_at = now;
  const bool is_stuck = now - law.caught_up_at > options_.patience;
  if (law.started && (is_stuck || law.started->has_ended())) law.started.reset();
  if (law.waiting.empty()) return;
  if (!law.started) {
    if (!law.starting.valid()) {
      law.starting = std::async(std::launch::async, &LibraryServer::start, this, wanted);
    }
    if (law.starting.wait_for(0s) != std::future_status::ready) return;
    law.started = law.starting.get();
  }
  while (!law.waiting.empty() && law.started->pass_on(law.waiting.front().request)) {
    law.waiting.pop_front();
  }
} catch (const std::exception& error) {
  for (const WaitingRequest& each : law.waiting) leave_cause(each.mailbox, error.what());
  law.waiting.clear();
}

std::unique_ptr<HostedLibrary> LibraryServer::start(LawAndType wanted) const {
  const std::optional<InstalledLibrary> installed = find_library(folder_, wanted.first);
  if (!installed) throw InputError("it is no longer in " + folder_.string() + "; install it again");
  const LawFiles files = installed->files();
  if (!installed->sync()) os::fail_to("sync " + installed->folder.string(), "check its disk");
  return std::make_unique<HostedLibrary>(files, options_for(wanted.second));
}

}  // namespace tidal::law
