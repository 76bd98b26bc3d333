#include "law/hosted_library.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <functional>

#include "law/copy_request.hpp"
#include "law/host/layout.hpp"
#include "law/mailbox.hpp"

#include "os/cycle_thread.hpp"

namespace tidal::law {
namespace {

namespace fs = std::filesystem;

static_assert(sizeof(HostMailbox::state) == largest_library_state_bytes);

// glibc picks among variants of sin, exp and others by the processor, and they round differently.
// This leaves it only those that every x86-64 has. Nothing else of the caller's environment is
// passed on.
constexpr const char* pinned_variants =
    "GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-FMA4,-AVX,-AVX2,-AVX512F,-AVX512VL,-SSE4_1,-SSE4_2,-"
    "SSSE3";

// A request for a copy is dropped if it reaches a template just as that ends.
constexpr int copy_attempts = 3;
constexpr Duration copy_check_period = 100ms;
// In real time. A whole group waits for a shared host, and loses nothing by giving it up.
constexpr Duration shared_patience = 100ms;

// A stall of the machine can be booked as processor time. However long, it counts as one check.
Duration check_period(Duration budget) { return std::min<Duration>(budget / 16, 10ms); }

bool is_alone(HostUse use) { return use == HostUse::alone || use == HostUse::alone_in_turns; }

std::vector<std::string> lines_of(std::span<const char> text) {
  std::vector<std::string> lines;
  for (std::string_view rest{text.data(), strnlen(text.data(), text.size())}; !rest.empty();) {
    const std::string line{rest.substr(0, rest.find('\n'))};
    rest.remove_prefix(std::min(line.size() + 1, rest.size()));
    if (std::ranges::find(lines, line) == lines.end()) lines.push_back(line);
  }
  return lines;
}

}  // namespace

HostedLibrary::HostProcess::~HostProcess() {
  if (id == 0 || (!is_child && has_ended())) return;
  os::leave_real_time(id);
  kill(id, SIGKILL);
  while (is_child && waitpid(id, nullptr, 0) < 0 && errno == EINTR) continue;
}

os::Descriptor HostedLibrary::HostProcess::tie(bool is_template) {
  std::array<int, 2> ends{};
  if ((is_template ? socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data())
                   : pipe2(ends.data(), O_CLOEXEC)) != 0) {
    os::fail_to("start a law", os::raise_limits);
  }
  lifeline = os::Descriptor{ends[1]};
  return os::Descriptor{ends[0]};
}

bool HostedLibrary::HostProcess::has_ended() const {
  pollfd closed{lifeline.number()};
  return poll(&closed, 1, 0) > 0;
}

void HostedLibrary::HostProcess::signal(int number) const {
  if (!has_ended()) kill(id, number);
}

bool HostedLibrary::HostProcess::raise_to(int priority) const {
  return !has_ended() && os::raise_to_real_time(priority, id);
}

HostedLibrary::HostedLibrary(const LawFiles& files, const HostOptions& options)
    : options_(options) {
  spawn(files, open_mailbox(files.fingerprint()));
  await_answer(options.start_up_budget, options.patience);
  require_started();
}

HostedLibrary::HostedLibrary(int server, Hash fingerprint, const HostOptions& options)
    : options_(options), lost_(true) {
  for (int attempt = 0; lost_ && attempt < copy_attempts; ++attempt) {
    const os::Descriptor memory = open_mailbox(fingerprint);
    send_request(server,
                 {{static_cast<std::uint64_t>(fingerprint), static_cast<std::uint64_t>(identity_),
                   static_cast<std::uint64_t>(options_.type)},
                  {memory.number(), process_.tie(false).number()}});
    lost_ = !await_copy();
    if (lost_ && mailbox_->cause.front() != '\0') throw LibraryRefused(mailbox_->cause.data());
  }
  process_.id = mailbox_->copy_id;
  require_started();
}

void HostedLibrary::require_started() {
  if (const DisconOutcome start = outcome(); start.fault != LawFault::none || start.lost) {
    throw LibraryRefused("at start-up " + std::string{start.cause}, missing());
  }
}

// The server holds the template to its budget, so this waits only for as long as a host may stall.
bool HostedLibrary::await_copy() {
  const timespec limit = os::to_timespec(copy_check_period);
  for (Duration waited{}; waited < options_.start_up_budget + options_.patience && !has_ended();
       waited += copy_check_period) {
    sleep_during_turn(*mailbox_, turn_, &limit);
    if (mailbox_->turn == turn_ + 1) return true;
  }
  return false;
}

os::Descriptor HostedLibrary::open_mailbox(Hash fingerprint) {
  os::Descriptor memory{memfd_create("tidal-law-mailbox", MFD_CLOEXEC)};
  void* shared = ftruncate(memory.number(), sizeof(HostMailbox)) != 0
                     ? MAP_FAILED
                     : mmap(nullptr, sizeof(HostMailbox), PROT_READ | PROT_WRITE, MAP_SHARED,
                            memory.number(), 0);
  if (shared == MAP_FAILED) os::fail_to("share memory with a law", os::raise_limits);
  mailbox_ = {static_cast<HostMailbox*>(shared),
              [](HostMailbox* box) { munmap(box, sizeof *box); }};
  mailbox_->turn = turn_;
  mailbox_->caller_sleeps = 1;
  mailbox_->is_template = options_.is_template ? 1 : 0;
  mailbox_->hide_processor = options_.hide_processor ? 1 : 0;
  const DisconInputs records =
      start_up_records(options_.ratings, options_.cycle, 0, &options_.signals);
  put_records(records, {});
  identity_ = hash_of(std::array{fingerprint, hash_bytes(as_bytes(std::span{records}))});
  return memory;
}

bool HostedLibrary::pass_on(const CopyRequest& request) const {
  if (Hash{request.law.identity} != identity_) {
    throw InputError("its host has other ratings, timing or signals than this replica; restart it");
  }
  return send_request(process_.lifeline.number(), request, MSG_DONTWAIT) || errno != EAGAIN;
}

bool HostedLibrary::has_unread_requests() const {
  int bytes = 0;
  return ioctl(process_.lifeline.number(), TIOCOUTQ, &bytes) == 0 && bytes > 0;
}

void HostedLibrary::spawn(const LawFiles& files, const os::Descriptor& mailbox) {
  const os::Descriptor host_end = process_.tie(options_.is_template);
  process_.is_child = true;

  const std::string program = options_.programs / "tidal-law-host";
  std::vector<std::string> names{program};
  std::vector passed{mailbox.number(), host_end.number(), files.library().content.number()};
  const auto pass = [&](const std::vector<LawFile>& some, const char* prefix) {
    for (const LawFile& file : some) {
      names.push_back(prefix + file.name);
      passed.push_back(file.content.number());
    }
  };
  pass(files.inputs(), "");
  pass(files.system_libraries(), "/");
  std::vector<const char*> arguments;
  std::ranges::transform(names, std::back_inserter(arguments), &std::string::c_str);
  arguments.push_back(nullptr);

  // Each goes by way of a number above all the others, so that none overwrites another.
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const int count = static_cast<int>(passed.size());
  const int spare = std::max(std::ranges::max(passed) + 1, mailbox_descriptor + count);
  for (int index = 0; index < count; ++index) {
    posix_spawn_file_actions_adddup2(&actions, passed[index], spare + index);
  }
  for (int index = 0; index < count; ++index) {
    posix_spawn_file_actions_adddup2(&actions, spare + index, mailbox_descriptor + index);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, mailbox_descriptor + count);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_addopen(&actions, stream, "/dev/null", O_RDWR, 0);
  }
  const std::array<const char*, 2> environment{pinned_variants, nullptr};
  // A terminal's Ctrl-C must reach only the supervisor, which stops the turbines first.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  if (options_.is_template) posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  errno = posix_spawn(&process_.id, program.c_str(), &actions, &attributes,
                      const_cast<char* const*>(arguments.data()),
                      const_cast<char* const*>(environment.data()));
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (errno != 0) os::fail_to("start " + program, "keep all of a build's programs together");
}

void HostedLibrary::put_records(std::span<const DisconRecord> inputs,
                                std::span<const DisconRecord> outputs) {
  ensure(inputs.size() + outputs.size() <= mailbox_->records.size(), "a call has too many records");
  mailbox_->input_count = static_cast<std::uint32_t>(inputs.size());
  mailbox_->output_count = static_cast<std::uint32_t>(outputs.size());
  for (std::size_t index = 0; const auto& records : {inputs, outputs}) {
    for (const DisconRecord& each : records) mailbox_->records[index++] = {each.number, each.value};
  }
}

// Ends with the request answered, the host lost, or the request unfinished at `turn_ends`.
void HostedLibrary::await_answer(Duration budget, Duration patience, TrueTime turn_ends) {
  const Duration period = check_period(budget);
  const timespec limit{0, period.count()};
  std::optional<Duration> used_before;
  mailbox_->caller_sleeps = 1;
  while (idle_ < patience) {
    if (core_) wake_other_side(*mailbox_);
    sleep_during_turn(*mailbox_, turn_, &limit);
    const std::uint32_t turn = mailbox_->turn;
    is_unfinished_ = turn == turn_;
    if (turn == turn_ + 1) return;
    if (turn != turn_ || has_ended()) break;
    const Duration used = os::cpu_time_of(process_.id);
    const Duration progress = used - std::exchange(used_before, used).value_or(used);
    idle_ = progress > 0ns ? 0ns : idle_ + period;
    charged_ += std::min(progress, period);
    // A library that has damaged its host may keep that from answering even so.
    if (charged_ > 2 * budget + 100ms) break;
    if (charged_ >= budget) {
      mailbox_->overdue_request = turn_;
      process_.signal(overdue_signal);
    }
    if (os::true_now() >= turn_ends) return;
  }
  process_.signal(SIGKILL);
  is_unfinished_ = false;
  lost_ = true;
}

void HostedLibrary::follow_caller() {
  if (is_to_raise_) {
    // A joiner's library stays below the replicas that serve, until its caller is one of them.
    is_to_raise_ = os::priority_of(0) == os::joiner_priority;
    const int wanted = is_to_raise_ ? os::joiner_library_priority : os::library_priority;
    if (std::exchange(priority_, wanted) != wanted && process_.raise_to(wanted)) core_ = -1;
  }
  if (!core_) return;
  const os::Core here = os::hold_core();
  if (std::exchange(*core_, here) != here && !has_ended()) os::pin_to(here, process_.id);
}

// In real time the host outranks its caller on one core, so it has answered by the time that the
// wake returns, as if it were a function. If not, it has paused, and goes on below all replicas.
void HostedLibrary::exchange(HostTask task, Bytes state, HostUse use) {
  follow_caller();
  const auto head_start_us = core_ ? static_cast<std::uint32_t>(options_.head_start / 1us) : 0;
  mailbox_->pause_period_us = use == HostUse::briefly ? 0 : head_start_us;
  mailbox_->put_aside_after_us = use == HostUse::briefly ? head_start_us : 0;
  mailbox_->is_shared = is_alone(use) ? 0 : 1;
  mailbox_->task = task;
  mailbox_->state_words = static_cast<std::uint32_t>(state.size() / sizeof(std::uint64_t));
  std::ranges::copy(state, std::as_writable_bytes(std::span{mailbox_->state}).begin());
  mailbox_->caller_sleeps.store(0, std::memory_order_relaxed);
  mailbox_->turn = turn_ += 2;
  wake_other_side(*mailbox_);
  was_slow_ = false;
  if (mailbox_->turn == turn_ + 1) return;
  if (core_) process_.raise_to(os::late_law_priority);
  charged_ = idle_ = {};
  go_on(use);
}

void HostedLibrary::go_on(HostUse use) {
  const Duration budget = options_.call_budget;
  was_slow_ = core_.has_value();
  if (!core_ || use == HostUse::alone) {
    await_answer(budget, options_.patience);
  } else if (use == HostUse::alone_in_turns) {
    await_answer(budget, options_.patience, os::true_now() + budget * 5 / 4);
  } else {  // its group is waiting, and a call that fails here is made again alone
    await_answer(budget / 4, shared_patience);
  }
  if (core_ && !lost_ && !is_unfinished_) process_.raise_to(priority_);
}

DisconOutcome HostedLibrary::outcome() {
  if (lost_) return {.cause = "its process is gone, or does not answer", .lost = true};
  const HostAnswer answer = mailbox_->answer;
  if (answer == HostAnswer::done)
    return {.is_heap_nearly_full = mailbox_->heap_bytes > heap_room_bytes * 7 / 8};
  if (answer == HostAnswer::put_aside) return {.is_put_aside = true};
  cause_ = mailbox_->cause;
  const std::span text{cause_.data(), strnlen(cause_.data(), cause_.size())};
  std::ranges::replace_if(
      text, [](char each) { return each < ' ' || each > '~'; }, ' ');
  std::string_view cause{text.data(), text.size()};
  while (cause.ends_with(' ')) cause.remove_suffix(1);
  if (answer == HostAnswer::out_of_memory) return {LawFault::out_of_memory, cause};
  return {answer == HostAnswer::overran ? LawFault::overran : LawFault::crashed, cause};
}

DisconOutcome HostedLibrary::call(std::span<const DisconRecord> inputs,
                                  std::span<DisconRecord> outputs) {
  return call(state_, HostUse::alone, inputs, outputs);
}

DisconOutcome HostedLibrary::call(LibraryState& state, HostUse use,
                                  std::span<const DisconRecord> inputs,
                                  std::span<DisconRecord> outputs) {
  const Hash call = use == HostUse::alone_in_turns
                        ? hash_of(std::array{state.sum(), hash_bytes(as_bytes(inputs))})
                        : Hash{};
  const bool is_resumed = is_unfinished_ && call == last_call_;
  if (is_unfinished_) {
    follow_caller();
    go_on(use);
  }
  if (!lost_ && !is_unfinished_ && !is_resumed) {
    last_call_ = call;
    put_records(inputs, outputs);
    exchange(HostTask::call, state.bytes(), use);
  }
  if (is_unfinished_) return {.is_put_aside = true};
  is_crowded_ = mailbox_->is_crowded != 0;
  // Alone, it refuses only a state that no call has made, which is no fault of the library.
  if (is_alone(use) && mailbox_->answer == HostAnswer::refused) lost_ = true;
  if (!lost_ && mailbox_->answer == HostAnswer::done) {
    const std::size_t words = std::min<std::size_t>(mailbox_->state_words, mailbox_->state.size());
    state.assign(as_bytes(std::span{mailbox_->state}.first(words)));
    for (std::size_t index = inputs.size(); DisconRecord & each : outputs) {
      each.value = mailbox_->records[index++].value;
    }
  } else if (is_alone(use)) {
    state.assign({});
  }
  return outcome();
}

bool HostedLibrary::restore(Bytes state) {
  if (lost_ || !LibraryState::fits(state)) return false;
  exchange(HostTask::check_state, state, HostUse::alone);
  if (lost_ || mailbox_->answer != HostAnswer::done) return false;
  state_.assign(state);
  return true;
}

CallCost HostedLibrary::cost() const {
  return {mailbox_->call_ns * 1ns, mailbox_->scan_ns * 1ns, mailbox_->written_pages,
          mailbox_->heap_bytes};
}

bool HostedLibrary::processor_is_hidden() const { return mailbox_->hide_processor != 0; }

MissingFiles HostedLibrary::missing() const {
  const std::span<const char> inputs = mailbox_->missing_files;
  return {lines_of(inputs), lines_of(mailbox_->missing_objects), inputs[inputs.size() - 2] != '\0'};
}

LawFiles gather_files(const fs::path& library, const fs::path& input, const HostOptions& options) {
  LawFiles files{library, input};
  const auto add_any = [&](const MissingFiles& missing) {
    return std::ranges::any_of(missing.objects,
                               std::bind_front(&LawFiles::add_system_library, &files)) ||
           std::ranges::count_if(missing.inputs, std::bind_front(&LawFiles::add, &files)) > 0;
  };
  const auto lack_of = [&](const std::vector<std::string>& names) {
    return fmt::format(
        "it had asked for {}, and can read only files in or below the folder of {}, by relative "
        "paths, and sees no folder",
        fmt::join(names, ", "), input.string());
  };
  for (;;) {
    MissingFiles missing;
    try {
      missing = HostedLibrary{files, options}.missing();
    } catch (const LibraryRefused& refusal) {
      if (add_any(refusal.missing)) continue;
      if (refusal.missing.inputs.empty()) throw;
      throw LibraryRefused(fmt::format("{}; {}", refusal.what(), lack_of(refusal.missing.inputs)));
    }
    if (add_any(missing)) continue;
    if (missing.has_more_inputs) {
      throw LibraryRefused(
          "it looked for too many absent files to tell whether it lacks one that exists");
    }
    std::erase_if(missing.inputs, [&](const std::string& name) {
      std::error_code absent;
      const fs::file_status found = status(input.parent_path() / name, absent);
      return name.empty() || !(is_regular_file(found) || is_directory(found));
    });
    if (!missing.inputs.empty()) throw LibraryRefused(lack_of(missing.inputs));
    return files;
  }
}

}  // namespace tidal::law
