// Starts each DISCON library once for all the replicas of a host that have one type of turbine. It
// is part of their supervisor.
//
// ROSCO spends 30 to 75 ms on parsing its settings, and a host may have hundreds of replicas. So
// the first request for a law starts a *template*: a process that has started the library up, and
// then only forks. Each replica gets one of those copies, which takes about a millisecond.
//
// The template runs from sealed memory, whose bytes were hashed after they were sealed. So nothing
// that happens to the installed files can change a law that runs.
//
// A copy needs neither its template nor this server. A template ends by itself when it has no
// copies left, and one that is gone or has stopped reading is replaced at the next request.
#pragma once

#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "law/copy_request.hpp"
#include "law/hosted_library.hpp"

namespace tidal::law {

class LibraryServer {
 public:
  // Its threads and the libraries' start-ups run on `cores`, at ordinary priority.
  LibraryServer(std::filesystem::path folder, HostOptions options,
                const std::vector<os::Core>& cores = os::allowed_cores());
  ~LibraryServer();

  // Replicas may from now on ask for a library that has been shown this type at start-up.
  void add_type(const TurbineType& type);

  // Where replicas send their requests.
  [[nodiscard]] int socket() const { return replicas_end_.number(); }

 private:
  using LawAndType = std::pair<Hash, TypeTag>;

  struct WaitingRequest {
    CopyRequest request;
    os::Descriptor mailbox{request.descriptors.mailbox};
    os::Descriptor lifeline{request.descriptors.lifeline};
  };
  struct ServedLaw {
    std::deque<WaitingRequest> waiting;
    // A start may take seconds, and must not hold up the copies of another law.
    std::future<std::unique_ptr<HostedLibrary>> starting;
    std::unique_ptr<HostedLibrary> started;
    TrueTime caught_up_at;  // when the template last had no request to read
  };

  void serve();
  void tend(LawAndType wanted, ServedLaw& law) const;
  [[nodiscard]] std::unique_ptr<HostedLibrary> start(LawAndType wanted) const;
  [[nodiscard]] HostOptions options_for(TypeTag type) const;

  std::filesystem::path folder_;
  HostOptions options_;
  mutable std::mutex mutex_;  // guards `by_type_`
  std::map<TypeTag, HostOptions> by_type_;
  os::Descriptor own_end_;
  os::Descriptor replicas_end_;
  std::thread thread_;
};

}  // namespace tidal::law
