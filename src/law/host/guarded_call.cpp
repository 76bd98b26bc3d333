#include "law/host/guarded_call.hpp"

#include <sys/time.h>
#include <ucontext.h>
#include <xmmintrin.h>

#include <algorithm>
#include <chrono>
#include <cstring>

#include "law/host/confinement.hpp"
#include "law/host/scratch.hpp"

// Calls `function` with the stack pointer at `top`. A function saves its caller's registers on its
// stack, where a careless library can find them, so none may hold a value of this process. The
// flags are cleared afterwards, since one of them would make the host copy backwards.
extern "C" void call_on_stack(void (*function)(), std::uintptr_t top);
asm(R"(
  .pushsection .text
call_on_stack:
  .irp register, rbx, rbp, r12, r13, r14, r15
  push %\register
  .endr
  mov %rsp, call_scratch(%rip)
  mov %rsi, %rsp
  .irp register, rax, rbx, rcx, rdx, rbp, r8, r9, r10, r11, r12, r13, r14, r15
  xor %\register, %\register
  .endr
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  pxor %xmm\number, %xmm\number
  .endr
  fninit
  call *%rdi
  mov call_scratch(%rip), %rsp
  pushq $0
  popfq
  .irp register, r15, r14, r13, r12, rbp, rbx
  pop %\register
  .endr
  ret
  .popsection
)");

namespace tidal::law {

CallScratch call_scratch;
static_assert(offsetof(CallScratch, host_stack_pointer) == 0);

namespace {

struct GuardState {
  HostMailbox* mailbox;
  WrittenPages* pages;
} guard;

constexpr unsigned default_floating_point_mode = 0x1f80;

[[noreturn]] void leave_call(HostAnswer answer, std::string_view cause, std::string_view detail) {
  // A fault outside a call is the host's own. The caller will find the process gone.
  if (call_scratch.calling == 0) end_process();
  call_scratch.calling = 0;
  std::span<char> text = guard.mailbox->cause;
  text.front() = '\0';
  append_text(text, cause);
  append_text(text, detail);
  if (call_scratch.printed.front() != '\0') {
    append_text(text, ", after printing: ");
    append_text(text, call_scratch.printed.data());
  }
  siglongjmp(call_scratch.way_out,
             static_cast<int>(answer));  // NOLINT(cert-err52-cpp): from a signal
}

// CPUID faults only while the processor is hidden. It then shows the oldest x86-64 there is.
bool emulate_cpuid(const siginfo_t& info, greg_t* registers) {
  if (info.si_code != SI_KERNEL || guard.mailbox->hide_processor == 0 ||
      std::memcmp(at_address<void>(registers[REG_RIP]), "\x0f\xa2", 2) != 0) {
    return false;
  }
  constexpr greg_t up_to_sse2 = 0x078b'fbff;
  const auto leaf = static_cast<std::uint32_t>(registers[REG_RAX]);
  registers[REG_RAX] = leaf == 0 ? 1 : 0;
  registers[REG_RBX] = registers[REG_RCX] = 0;
  registers[REG_RDX] = leaf == 1 ? up_to_sse2 : 0;
  registers[REG_RIP] += 2;
  return true;
}

void on_memory_fault(const siginfo_t& info, greg_t* registers) {
  const auto address = reinterpret_cast<std::uintptr_t>(info.si_addr);
  if (info.si_code == SEGV_ACCERR && guard.pages->allow_write(address)) return;
  if (emulate_cpuid(info, registers)) return;
  const bool overflowed = static_cast<std::uintptr_t>(registers[REG_RSP]) < stack_address + 256;
  abandon_call(overflowed ? "it overflowed its stack of 8 MiB" : "it used a bad address");
}

void set_alarm(int after_us) {
  const itimerval alarm{.it_value = {0, after_us}};
  setitimer(ITIMER_REAL, &alarm, nullptr);
}

void pause_request() {
  const int error = errno;
  sleep_during_turn(*guard.mailbox, guard.mailbox->turn, nullptr);
  set_alarm(call_scratch.pause_period_us);
  errno = error;
}

// Setting a timer costs a virtual machine more than a call does. So one timer serves all the calls
// that follow each other closely, and ticks seldom until one of them has been slow.
void on_tick() {
  constexpr int limits_between_ticks = 8;
  constexpr int longest_gap_us = 100;
  constexpr int margin_us = 10;
  const std::int64_t age_us = now_us() - call_scratch.call_began_us;
  if (call_scratch.put_aside_after_us == 0 && age_us > longest_gap_us) {
    call_scratch.is_ticking = 0;
    call_scratch.is_wary = 0;
    return;
  }
  const auto limit_us = static_cast<int>(guard.mailbox->put_aside_after_us);
  const bool is_late = call_scratch.calling != 0 && age_us >= limit_us;
  if (is_late) call_scratch.is_wary = 1;
  const int spent_us = call_scratch.calling != 0 && !is_late ? static_cast<int>(age_us) : 0;
  const int error = errno;
  set_alarm(margin_us +
            (call_scratch.is_wary != 0 ? limit_us - spent_us : limits_between_ticks * limit_us));
  errno = error;
  if (is_late) leave_call(HostAnswer::put_aside, "it was slow", {});
}

void on_alarm() {
  if (call_scratch.pause_period_us != 0) return pause_request();
  if (call_scratch.is_ticking != 0) on_tick();
}

void on_signal(int signal, siginfo_t* info, void* context) {
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  if (signal == SIGSEGV) return on_memory_fault(*info, registers);
  if (signal == SIGSYS) return answer_system_call(*info, registers);
  if (signal == SIGALRM) return on_alarm();
  if (signal == overdue_signal) {
    if (call_scratch.calling == 0 || guard.mailbox->overdue_request != guard.mailbox->turn) return;
    leave_call(HostAnswer::overran, "a call did not return within its time", {});
  }
  if (heap_header().exhausted != 0)
    leave_call(HostAnswer::out_of_memory,
               "it filled its heap, which has room for 16 MiB, so it may leak", {});
  abandon_call(signal == SIGFPE ? "it divided an integer by zero" : "it crashed, with SIG",
               signal == SIGFPE ? "" : sigabbrev_np(signal));
}

}  // namespace

void install_guard(HostMailbox& mailbox, WrittenPages& pages) {
  guard.mailbox = &mailbox;
  guard.pages = &pages;
  const stack_t stack{.ss_sp = call_scratch.signal_stack.data(),
                      .ss_size = call_scratch.signal_stack.size()};
  sigaltstack(&stack, nullptr);
  struct sigaction action {};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_NODEFER;
  // A call must not be ended halfway through saving a page. The page would be listed and still
  // read-only, and the host would crash as it put the page back.
  sigaddset(&action.sa_mask, overdue_signal);
  sigaddset(&action.sa_mask, SIGALRM);
  for (const int signal :
       {SIGSEGV, SIGSYS, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGALRM, overdue_signal}) {
    sigaction(signal, &action, nullptr);
  }
}

std::int64_t now_us() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds{1};
}

HostAnswer with_ticks(HostAnswer (*request)()) {
  call_scratch.put_aside_after_us = static_cast<int>(guard.mailbox->put_aside_after_us);
  if (call_scratch.is_ticking == 0) {
    call_scratch.is_ticking = 1;
    on_tick();
  }
  const HostAnswer answer = request();
  call_scratch.put_aside_after_us = 0;
  return answer;
}

HostAnswer with_pauses(HostAnswer (*request)()) {
  const auto period_us = static_cast<int>(guard.mailbox->pause_period_us);
  if (period_us == 0) return request();
  call_scratch.is_ticking = 0;
  call_scratch.pause_period_us = period_us;
  set_alarm(period_us);
  const HostAnswer answer = request();
  call_scratch.pause_period_us = 0;
  set_alarm(0);
  return answer;
}

HostAnswer guarded_call(void (*function)()) {
  call_scratch.printed.front() = '\0';
  if (const int answer = sigsetjmp(call_scratch.way_out, 0)) {  // NOLINT(cert-err52-cpp)
    unblock_signals();
    return static_cast<HostAnswer>(answer);
  }
  _mm_setcsr(default_floating_point_mode);
  call_scratch.calling = 1;
  call_on_stack(function, stack_address + stack_bytes);
  call_scratch.calling = 0;
  return HostAnswer::done;
}

void abandon_call(std::string_view cause, std::string_view detail) {
  leave_call(HostAnswer::crashed, cause, detail);
}

void note_printed(std::string_view text) {
  std::array<char, 256>& kept = call_scratch.printed;
  std::size_t size = std::strlen(kept.data());
  for (const char each : text) {
    const char shown = each > ' ' && each <= '~' ? each : ' ';
    if (shown == ' ' && (size == 0 || kept[size - 1] == ' ')) continue;
    if (size + 1 == kept.size()) std::shift_left(kept.begin(), kept.begin() + size--, 1);
    kept[size++] = shown;
  }
  kept[size] = '\0';
}

void append_text(std::span<char> text, std::string_view more) {
  const std::size_t size = strnlen(text.data(), text.size() - 1);
  text[size + more.copy(&text[size], text.size() - 1 - size)] = '\0';
}

}  // namespace tidal::law
