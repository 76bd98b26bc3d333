// A DISCON library, running in a tidal-law-host process.
//
// Within a controller, a library could read the keys, overwrite the replica or end the process. Its
// own process holds none of that. That process can also be laid out and set up alike on every host,
// and the controller stays statically linked. The price is two switches between processes for each
// call: see journal/law-host.md. The process keeps no state between calls, so many turbines can
// share it: see shared_library.hpp.
//
// A constructor takes milliseconds, so a replica runs it on another thread and then moves to the
// result. The other methods allocate nothing.
#pragma once

#include <sys/types.h>

#include <memory>

#include "core/law/discon.hpp"
#include "core/schedule/turbine_type.hpp"
#include "law/files.hpp"
#include "law/library_state.hpp"
#include "os/realtime.hpp"

namespace tidal::law {

struct CopyRequest;
struct HostMailbox;
enum class HostTask : std::uint32_t;

struct HostOptions {
  std::filesystem::path programs;  // the folder that has tidal-law-host
  Ratings ratings;
  Duration cycle = 10ms;
  // These count only time on a processor, so that a stalled machine is no fault of the library.
  Duration call_budget = 50ms;
  // In real time, a call outranks the replicas for this long, and then goes on below them.
  Duration head_start = call_budget / 16;
  Duration start_up_budget = longest_start_up;
  // A host that gets no processor for this long is given up as lost.
  Duration patience = 30s;
  SignalTable signals{};  // the turbine's, which tell a library about the blades
  TypeTag type{};         // of the ratings and the signals
  // Shows the library the oldest x86-64 processor, to find out whether it cares. Off, because it
  // slows every call, and not every machine can do it. Only the test of a library sets it.
  // See journal/law-host.md.
  bool hide_processor = false;
  bool is_template = false;  // it takes no calls, and only makes copies: see library_server.hpp
};

// What was asked for at start-up, and not given.
struct MissingFiles {
  std::vector<std::string> inputs;
  std::vector<std::string> objects;  // each path that the dynamic linker tried
  bool has_more_inputs = false;      // than there was room to list
};

// The library is at fault. The message is a clause such as "it used a bad address".
class LibraryRefused : public std::runtime_error {
 public:
  explicit LibraryRefused(const std::string& cause, MissingFiles files = {})
      : std::runtime_error(cause), missing(std::move(files)) {}
  MissingFiles missing;
};

// What the last call cost within the host.
struct CallCost {
  Duration call{};
  Duration scan{};  // to find the state's difference
  std::size_t written_pages = 0;
  std::size_t heap_bytes = 0;
};

// A host that has once been shared cannot be used alone again.
enum class HostUse : std::uint8_t {
  alone,
  // As `alone`. In real time, a request that holds its caller for much over the budget is left
  // paused and put aside, and goes on when the same call is made again.
  alone_in_turns,
  shared,   // a call also fails if it writes outside its state, or to too many pages
  briefly,  // as `shared`. In real time, a call is put aside soon after its head start
};

class HostedLibrary final : public Discon {
 public:
  // Throws LibraryRefused, or an InputError if no host can be started.
  HostedLibrary(const LawFiles& files, const HostOptions& options);
  // Asks the LibraryServer behind the socket `server` for a copy of this law, and throws likewise.
  HostedLibrary(int server, Hash fingerprint, const HostOptions& options);
  ~HostedLibrary() override = default;

  [[nodiscard]] Hash identity() const override { return identity_; }
  DisconOutcome call(std::span<const DisconRecord> inputs,
                     std::span<DisconRecord> outputs) override;
  [[nodiscard]] Bytes state() const override { return state_.bytes(); }
  [[nodiscard]] bool restore(Bytes state) override;

  // For a caller that keeps the state itself. A failed call changes it only if it was made alone.
  DisconOutcome call(LibraryState& state, HostUse use, std::span<const DisconRecord> inputs,
                     std::span<DisconRecord> outputs);

  // From the next call on, the host runs on its caller's core at real-time priority, if it may.
  void run_in_real_time() { is_to_raise_ = true; }

  // For a template. Returns false if it has no room for the request yet, and throws an InputError
  // if it is not the law that is wanted. One that has ended takes the request, and drops it.
  [[nodiscard]] bool pass_on(const CopyRequest& request) const;
  [[nodiscard]] bool has_unread_requests() const;

  [[nodiscard]] bool has_ended() const { return process_.has_ended(); }  // any thread may ask
  [[nodiscard]] bool is_lost() const { return lost_; }
  [[nodiscard]] bool is_crowded() const {
    return is_crowded_;
  }  // so no shared call may write a new page
  [[nodiscard]] bool was_slow() const {
    return was_slow_;
  }  // the last call outlasted its head start
  [[nodiscard]] CallCost cost() const;
  [[nodiscard]] pid_t process() const { return process_.id; }
  [[nodiscard]] bool processor_is_hidden() const;
  [[nodiscard]] MissingFiles missing() const;

 private:
  struct HostProcess {
    // A copy is not the caller's child. Once it has ended, another process may be given its id.
    pid_t id = 0;
    bool is_child = false;
    os::Descriptor lifeline;

    // Makes a new lifeline, and returns the host's end of it.
    os::Descriptor tie(bool is_template);
    [[nodiscard]] bool has_ended() const;
    void signal(int number) const;
    bool raise_to(int priority) const;  // NOLINT(modernize-use-nodiscard)

    HostProcess() = default;
    HostProcess(const HostProcess&) = delete;
    HostProcess& operator=(const HostProcess&) = delete;
    ~HostProcess();
  };

  os::Descriptor open_mailbox(Hash fingerprint);
  bool await_copy();
  void require_started();
  void spawn(const LawFiles& files, const os::Descriptor& mailbox);
  void put_records(std::span<const DisconRecord> inputs, std::span<const DisconRecord> outputs);
  void await_answer(Duration budget, Duration patience, TrueTime turn_ends = TrueTime::max());
  void go_on(HostUse use);
  void follow_caller();
  void exchange(HostTask task, Bytes state, HostUse use);
  DisconOutcome outcome();

  HostOptions options_;
  std::unique_ptr<HostMailbox, void (*)(HostMailbox*)> mailbox_{nullptr, nullptr};
  HostProcess process_;
  Hash identity_{};
  std::uint32_t turn_ = 1;
  LibraryState state_;
  bool lost_ = false;
  bool is_crowded_ = false;
  bool was_slow_ = false;
  bool is_unfinished_ = false;  // the last request is neither answered nor lost
  Hash last_call_{};            // of its state and inputs, if it was made in turns
  Duration charged_{};          // to the last request's budget
  Duration idle_{};             // since the host last made progress with it
  bool is_to_raise_ = false;
  int priority_ = 0;
  std::optional<os::Core> core_;  // once it runs in real time
  std::array<char, 512> cause_{};
};

// The library with all the files that it reads or loads at start-up, which are found by starting
// it. It is refused if it asks for a file or a folder that exists and cannot be part of the law.
LawFiles gather_files(const std::filesystem::path& library, const std::filesystem::path& input,
                      const HostOptions& options);

}  // namespace tidal::law
