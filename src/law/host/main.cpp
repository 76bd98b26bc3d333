// tidal-law-host: one DISCON library in a confined process. law/hosted_library.hpp starts it, and
// says why. It starts the library up, and then answers the requests in its mailbox. A template
// forks instead, and its copies do that.
#include <asm/prctl.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <chrono>
#include <cstdio>
#include <cstring>

#include "law/copy_request.hpp"
#include "law/host/confinement.hpp"
#include "law/host/guarded_call.hpp"
#include "law/host/loading.hpp"
#include "law/host/own_memory.hpp"
#include "law/host/scratch.hpp"

namespace tidal::law {
namespace {

HostMailbox* mailbox = nullptr;
WrittenPages pages;
Scrubber scrubber;
OwnMemory own_memory;
DisconFunction discon = nullptr;
int* library_errno = nullptr;

// A bit that has flipped meanwhile may have flipped in another replica too, and the two would then
// outvote the sound one. So the host ends, and its caller must find another.
void end_if_damaged() {
  constexpr std::size_t scrubbed_pages = 2;  // so that a pass over ROSCO takes ten seconds
  pages.prefetch();
  if (!scrubber.are_next_intact(pages, scrubbed_pages) || !pages.are_clean()) end_process();
}

// A group's calls follow each other within microseconds, so the first of them checks for all.
void begin_shared_call() {
  constexpr std::int64_t longest_unchecked_gap_us = 100;
  constexpr std::uint32_t most_unchecked_calls = 64;
  const std::int64_t last_began_us = call_scratch.call_began_us;
  call_scratch.call_began_us = now_us();
  if (call_scratch.call_began_us - last_began_us < longest_unchecked_gap_us &&
      ++call_scratch.unchecked_calls < most_unchecked_calls) {
    return;
  }
  call_scratch.unchecked_calls = 0;
  end_if_damaged();
  call_scratch.call_began_us = now_us();
}

// The kernel sends SIGIO, which ends this process, when the caller's end of the lifeline closes.
bool tie_life_to_caller(pid_t self) {
  pollfd lifeline{lifeline_descriptor, POLLIN};
  return fcntl(lifeline.fd, F_SETOWN, self) == 0 && fcntl(lifeline.fd, F_SETFL, O_ASYNC) == 0 &&
         poll(&lifeline, 1, 0) == 0;
}

// Copies run in real time, and must leave it as they end.
bool end_at_sigio() {
  struct sigaction action {};
  action.sa_handler = mailbox->is_template != 0 ? +[](int) { end_process(); } : SIG_DFL;
  action.sa_flags = SA_ONSTACK;
  unblock_signals();
  return sigaction(SIGIO, &action, nullptr) == 0;
}

bool map_at(std::uintptr_t address, std::size_t bytes) {
  void* wanted = at_address<void>(address);
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE | MAP_NORESERVE;
  if (mmap(wanted, bytes, PROT_READ | PROT_WRITE, flags, -1, 0) != wanted) return false;
  madvise(wanted, bytes, MADV_NOHUGEPAGE);  // little of it is ever used
  return true;
}

float& record(std::uint32_t number) {
  auto& records = heap_header().records;
  return records[(number - 1) % records.size()];
}

// Sets the records that Tidal never writes again. The log lies where OpenFAST has it, above all the
// records that have a meaning.
void describe_arguments(const char* input_name) {
  HeapHeader& heap = heap_header();
  append_text(heap.input_name, input_name);
  append_text(heap.output_name, "law.out");
  record(35) = 1;  // the contactor is closed until the library opens it
  record(49) = static_cast<float>(heap.message.size());
  record(50) = static_cast<float>(std::strlen(heap.input_name.data()) + 1);
  record(51) = static_cast<float>(std::strlen(heap.output_name.data()) + 1);
  record(62) = 300;  // the most values that it may log
  record(63) = 165;  // the first record of those
  record(64) = static_cast<float>(heap.output_name.size());
  record(129) = static_cast<float>(heap.records.size());
}

void put_inputs() {
  for (const NumberedValue& input : std::span{mailbox->records}.first(mailbox->input_count)) {
    record(input.number) = input.value;
  }
}

void call_discon() {
  HeapHeader& heap = heap_header();
  begin_confined_call();
  discon(heap.records.data(), &heap.failure, heap.input_name.data(), heap.output_name.data(),
         heap.message.data());
  end_confined_call();
  if (heap.failure >= 0) return;
  std::string_view message{heap.message.data(), strnlen(heap.message.data(), heap.message.size())};
  while (message.ends_with(' ')) message.remove_suffix(1);  // Fortran pads it
  abandon_call("it reported a failure: ", message);
}

HostAnswer refuse(std::string_view cause, HostAnswer answer = HostAnswer::refused) {
  mailbox->cause.front() = '\0';
  append_text(mailbox->cause, cause);
  return answer;
}

HostAnswer start_up(std::span<char* const> input_names) {
  if (!map_at(stack_address, stack_bytes) || !map_at(heap_address, heap_room_bytes)) {
    return refuse("there is no memory for it");
  }
  describe_arguments(input_names.front());
  put_inputs();

  install_guard(*mailbox, pages);
  if (mailbox->hide_processor != 0 && syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0) != 0) {
    mailbox->hide_processor = 0;
  }
  const int maps = open("/proc/self/maps", O_RDONLY);
  if (!confine_for_start_up(*mailbox, input_names)) return refuse("this kernel cannot confine it");
  const HostAnswer answer = guarded_call([] {
    discon = load_library();
    library_errno = errno_of_library();
    finish_loading();
    call_discon();
  });
  if (answer != HostAnswer::done) return answer;

  WrittenPages::track_stack();
  if (!pages.track(heap_address, heap_address + heap_room_bytes) || !track_globals(pages)) {
    return refuse("it is too large: it has more than 32 MiB of globals");
  }
  if (!scrub_library(scrubber)) return refuse("it is too large: it loads more than 1 GiB");
  own_memory.find(maps);
  mailbox->heap_bytes = heap_header().used_bytes;
  return HostAnswer::done;
}

HostAnswer prepare_for_calls() {
  mlockall(MCL_CURRENT | MCL_ONFAULT);  // if it may, so that no call waits for the disk
  return confine_for_good() ? HostAnswer::done : refuse("this kernel cannot confine it");
}

void give_turn(std::uint32_t turn) {
  mailbox->written_pages = static_cast<std::uint16_t>(pages.count());
  mailbox->is_crowded = pages.is_crowded() ? 1 : 0;
  mailbox->turn = turn;
  if (mailbox->caller_sleeps != 0) wake_other_side(*mailbox);
}

// Returns whether this process is the new copy. That has the request's mailbox and lifeline in the
// place of the template's.
bool fork_for(const CopyRequest& request) {
  const auto [memory, lifeline] = request.descriptors;
  pid_t self = 0;
  if (syscall(SYS_clone, copy_flags, nullptr, nullptr, &self) != 0) {
    close(memory);
    close(lifeline);
    return false;
  }
  if (mmap(mailbox, sizeof *mailbox, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, memory, 0) !=
          mailbox ||
      dup2(lifeline, lifeline_descriptor) < 0 || !tie_life_to_caller(self)) {
    end_process();
  }
  mailbox->copy_id = self;
  return true;
}

// The life of a template. It returns only in a copy. One with a flipped bit ends, and is replaced:
// its copies could never agree with the other hosts'.
void make_copies() {
  constexpr int reaping_period_ms = 100;
  fcntl(lifeline_descriptor, F_SETFL, 0);  // or a request would raise SIGIO
  give_turn(2);
  for (bool has_copied = false;;) {
    pollfd asked{lifeline_descriptor, POLLIN};
    poll(&asked, 1, reaping_period_ms);
    pid_t reaped = 1;
    while (reaped > 0) reaped = waitpid(-1, nullptr, WNOHANG);
    if (const std::optional<CopyRequest> request = receive_request(asked.fd)) {
      if (!scrubber.are_next_intact(pages, scrubber.count())) end_process();
      if (fork_for(*request)) return;
      has_copied = true;
    } else if ((asked.revents & POLLHUP) != 0 || (has_copied && reaped < 0)) {
      end_process();
    }
  }
}

std::span<std::uint64_t> given_state() {
  return std::span{mailbox->state}.first(mailbox->state_words);
}

HostAnswer check_state() {
  return pages.is_difference(given_state()) ? HostAnswer::done : refuse("that is no state of it");
}

HostAnswer call_from_given_state() {
  if (check_state() != HostAnswer::done) return HostAnswer::refused;
  constexpr std::size_t pages_saved_briefly = 4;  // in about a head start
  const bool is_brief = mailbox->put_aside_after_us != 0;
  if (!pages.apply(given_state(), is_brief ? pages_saved_briefly : SIZE_MAX)) {
    return refuse("its state has too many pages for a shared host",
                  is_brief ? HostAnswer::put_aside : HostAnswer::refused);
  }
  put_inputs();
  *library_errno = 0;  // it is no part of the state, and many libraries test it without clearing it
  const HostAnswer answer = guarded_call(call_discon);
  if (own_memory.is_frozen()) own_memory.restore_thread();
  pages.wipe_stack();
  for (NumberedValue& output :
       std::span{mailbox->records}.subspan(mailbox->input_count, mailbox->output_count)) {
    output.value = record(output.number);
  }
  mailbox->heap_bytes = heap_header().used_bytes;
  return answer;
}

HostAnswer take_next_state() {
  const std::optional<std::size_t> words = pages.write_difference(mailbox->state);
  if (!words) {
    return refuse("its state is too large, or leaks: over 64 KiB have changed",
                  HostAnswer::out_of_memory);
  }
  mailbox->state_words = static_cast<std::uint32_t>(*words);
  pages.undo(given_state());
  return HostAnswer::done;
}

HostAnswer step() {
  using Clock = std::chrono::steady_clock;
  // In service nobody reads the times, and the clock's pages would be cold.
  const bool is_timed = mailbox->pause_period_us == 0 && mailbox->put_aside_after_us == 0;
  const auto now = [is_timed] { return is_timed ? Clock::now() : Clock::time_point{}; };
  const Clock::time_point began = now();
  own_memory.is_frozen() ? begin_shared_call() : end_if_damaged();
  HostAnswer answer = call_from_given_state();
  const Clock::time_point called = now();
  if (answer == HostAnswer::done) answer = take_next_state();
  if (answer != HostAnswer::done) pages.forget();
  mailbox->call_ns = (called - began).count();
  mailbox->scan_ns = (now() - called).count();
  return answer;
}

// It is not inlined, so that no value lives on the stack from one request to the next.
[[gnu::noinline]] void answer_request() {
  const std::uint32_t turn = call_scratch.turn += 2;
  give_turn(turn);
  while (mailbox->turn == turn) sleep_during_turn(*mailbox, turn, nullptr);
  if (mailbox->is_shared != 0 && !own_memory.is_frozen()) {
    pages.share();
    const auto frame = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
    if (!own_memory.freeze(frame + page_bytes / 2)) end_process();
  }
  const auto timed = mailbox->put_aside_after_us != 0 ? with_ticks : with_pauses;
  mailbox->answer = timed(mailbox->task == HostTask::call ? step : check_state);
}

[[noreturn]] void serve(std::span<char* const> input_names) {
  // Functions leave the stack protector's random value on their stacks. This one never returns, so
  // it can replace that value with a fixed one.
  asm volatile("movq $0x5ca1ab00, %%fs:0x28" ::: "memory");
  mailbox->answer = start_up(input_names);
  if (mailbox->answer == HostAnswer::done) {
    if (mailbox->is_template != 0) make_copies();
    mailbox->answer = prepare_for_calls();
  }
  // The environment, which a library can read, then shares no page with a frame that is written.
  asm volatile("" : : "r"(alloca(2 * page_bytes)) : "memory");
  for (;;) answer_request();
}

}  // namespace
}  // namespace tidal::law

int main(int argc, char** argv) {
  using namespace tidal::law;
  void* shared = argc < 2 ? MAP_FAILED
                          : mmap(nullptr, sizeof(HostMailbox), PROT_READ | PROT_WRITE, MAP_SHARED,
                                 mailbox_descriptor, 0);
  mailbox = static_cast<HostMailbox*>(shared);
  if (shared == MAP_FAILED || !end_at_sigio() || !tie_life_to_caller(getpid())) {
    (void)std::fputs("tidal-law-host is started by Tidal's other programs; try `tidal law test`\n",
                     stderr);
    return 2;
  }
  serve({argv + 1, argv + argc});
}
