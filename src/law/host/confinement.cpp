#include "law/host/confinement.hpp"

#include <fcntl.h>
#include <seccomp.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>

#include "law/host/guarded_call.hpp"
#include "law/host/imaginary_machine.hpp"
#include "law/host/loading.hpp"
#include "law/host/scratch.hpp"

namespace tidal::law {
namespace {

enum class HostStage { loading, starting, running };

struct ConfinementState {
  HostMailbox* mailbox;
  HostStage stage;
  std::size_t objects;
} confinement;

// Every file that the library or the dynamic linker can read. The latter's names begin with a
// slash.
std::map<std::string_view, int> descriptors;

const sigset_t no_signals{};
constexpr int first_scratch_descriptor = 500;  // above those of a law's files
constexpr off_t largest_scratch_bytes = 16 * mib;
constexpr int log_descriptor = 1'000;  // which is never open: reading from it is a fault
// A page that a started library made writable by itself would escape the search for its changes. So
// the host passes this as a further argument, which only the filter reads.
constexpr scmp_datum_t hosts_mark = 0x7469'6461'6c2d'6c61;
constexpr scmp_arg_cmp not_executable{2, SCMP_CMP_MASKED_EQ, PROT_EXEC, 0};
constexpr int ordinary_policy = SCHED_OTHER | SCHED_RESET_ON_FORK;

class SystemCallFilter {
 public:
  void allow(std::initializer_list<int> calls) {
    for (const int call : calls)
      ok_ &= seccomp_rule_add(rules_.get(), SCMP_ACT_ALLOW, call, 0) == 0;
  }
  void allow_if(int call, const scmp_arg_cmp& condition) {
    ok_ &= seccomp_rule_add_array(rules_.get(), SCMP_ACT_ALLOW, call, 1, &condition) == 0;
  }
  void allow_if(int call, const scmp_arg_cmp& first, const scmp_arg_cmp& second) {
    const std::array both{first, second};
    ok_ &= seccomp_rule_add_array(rules_.get(), SCMP_ACT_ALLOW, call, 2, both.data()) == 0;
  }

  // Adds what the host itself needs at any time.
  bool load() {
    allow({SYS_rt_sigreturn, SYS_restart_syscall, SYS_exit, SYS_clock_gettime, SYS_setitimer});
    allow_if(SYS_futex, {0, SCMP_CMP_EQ, reinterpret_cast<scmp_datum_t>(confinement.mailbox)});
    allow_if(SYS_rt_sigprocmask, {1, SCMP_CMP_EQ, reinterpret_cast<scmp_datum_t>(&no_signals)});
    allow_if(SYS_sched_setscheduler, {0, SCMP_CMP_EQ, 0}, {1, SCMP_CMP_EQ, ordinary_policy});
    return ok_ && seccomp_load(rules_.get()) == 0;
  }

 private:
  std::unique_ptr<void, void (*)(void*)> rules_{seccomp_init(SCMP_ACT_TRAP), seccomp_release};
  bool ok_ = rules_ != nullptr;
};

greg_t or_errno(std::int64_t result) { return result < 0 ? -errno : result; }

// The dynamic linker leaves it to the kernel where an object goes. Here each gets the next slot.
greg_t map_object(const Arguments& arguments) {
  const std::size_t slot = first_object_slot + confinement.objects++;
  if (slot >= arena_slots || static_cast<std::size_t>(arguments[1]) > arena_slot_bytes) {
    abandon_call("it is too large: its code and globals take more than 256 MiB");
  }
  return or_errno(syscall(SYS_mmap, arena_slot(slot), arguments[1], arguments[2],
                          arguments[3] | MAP_FIXED_NOREPLACE, arguments[4], arguments[5]));
}

// The passed files are opened anew, so that hosts which start together do not share a position.
void open_files(std::span<char* const> input_names) {
  const auto add = [](std::string_view name, const std::string& path) {
    descriptors.emplace(name, open(path.c_str(), O_RDONLY));
  };
  add(library_path, library_path);
  for (int passed = library_descriptor; const char* name : input_names) {
    add(name, "/proc/self/fd/" + std::to_string(++passed));
  }
  add(runtime_path, std::filesystem::read_symlink("/proc/self/exe").parent_path() += runtime_path);
  add("/ld-linux-x86-64.so.2", "/lib64/ld-linux-x86-64.so.2");
  add("/ld.so.cache", "/etc/ld.so.cache");
}

bool has_line(std::string_view text, std::string_view line) {
  for (std::size_t end = 0; (end = text.find('\n')) != std::string_view::npos;) {
    if (text.substr(0, end) == line) return true;
    text.remove_prefix(end + 1);
  }
  return false;
}

std::optional<int> find_passed(std::string_view name, std::string_view path,
                               std::span<char> missing) {
  if (const auto found = descriptors.find(name); found != descriptors.end()) return found->second;
  if (has_line({missing.data(), strnlen(missing.data(), missing.size())}, path))
    return std::nullopt;
  append_text(missing, path);
  append_text(missing, "\n");
  return std::nullopt;
}

std::string_view within_working_folder(std::string_view path) {
  if (path.starts_with(working_folder) && path.substr(working_folder.size()).starts_with('/')) {
    path.remove_prefix(std::min(path.find_first_not_of('/', working_folder.size()), path.size()));
  }
  while (path.starts_with("./") && path.find_first_not_of('/', 1) != std::string_view::npos) {
    path.remove_prefix(path.find_first_not_of('/', 1));
  }
  return path;
}

// Every machine has these folders, so to say that they exist hides nothing. None can be listed.
bool is_standard_folder(std::string_view path) {
  while (path.size() > 1 && path.ends_with('/')) path.remove_suffix(1);
  return path == "." || path == working_folder || path == "/tmp" || path == "/";
}

greg_t describe_folder(greg_t status) {
  *at_address<struct stat>(status) = {.st_nlink = 1, .st_mode = S_IFDIR | S_IRWXU};
  return 0;
}

std::optional<int> find_input(std::string_view path) {
  path = is_standard_folder(path) && path.starts_with(working_folder) ? "."
                                                                      : within_working_folder(path);
  if (is_asked_for_by_libc(path)) return std::nullopt;
  return find_passed(path, path, confinement.mailbox->missing_files);
}

// As tmpfile, mkstemp and Fortran's scratch files ask for one.
bool is_scratch(greg_t flags) {
  const bool is_private = (flags & O_TMPFILE) == O_TMPFILE || (flags & O_EXCL) != 0;
  return is_private && (flags & O_ACCMODE) == O_RDWR;
}

// Unlike a log, a scratch file is written in order to be read, so it keeps what it is given.
greg_t open_scratch() {
  const int memory = memfd_create("scratch", 0);
  const greg_t descriptor = or_errno(fcntl(memory, F_DUPFD, first_scratch_descriptor));
  close(memory);
  return descriptor;
}

greg_t write_scratch(int descriptor, std::span<const iovec> parts) {
  const off_t at = lseek(descriptor, 0, SEEK_CUR);
  if (at > largest_scratch_bytes) abandon_call("it wrote more than 16 MiB to a temporary file");
  const ssize_t bytes = pwritev(descriptor, parts.data(), static_cast<int>(parts.size()), at);
  if (bytes > 0) lseek(descriptor, bytes, SEEK_CUR);
  return or_errno(bytes);
}

// Each opening gets its own copy, and so its own position. A new file is empty, and stays so.
greg_t open_input(const char* path, greg_t flags) {
  if (is_scratch(flags)) return open_scratch();
  const bool reads = (flags & O_ACCMODE) != O_WRONLY && (flags & O_TRUNC) == 0;
  const std::optional<int> input = reads ? find_input(path) : std::nullopt;
  if (!input && (flags & O_CREAT) == 0) return -ENOENT;
  const int copy = memfd_create("input", 0);
  if (copy < 0) return -errno;
  for (off_t offset = 0; input && sendfile(copy, *input, &offset, 16 * mib) > 0;) continue;
  lseek(copy, 0, SEEK_SET);
  return copy;
}

// Wherever the dynamic linker looks for a library of which the law has a copy, it finds that copy.
greg_t open_for_linker(std::string_view path) {
  const std::string_view name =
      path == library_path ? path : path.substr(std::min(path.rfind('/'), path.size()));
  const std::optional<int> copy = find_passed(name, path, confinement.mailbox->missing_objects);
  if (!copy) return -ENOENT;
  lseek(*copy, 0, SEEK_SET);
  return or_errno(fcntl(*copy, F_DUPFD, 0));
}

bool is_in_dynamic_linker(const void* code) {
  constexpr std::size_t linker_bytes = std::size_t{192} * 1024;  // its code ends before that
  return reinterpret_cast<std::uintptr_t>(code) - getauxval(AT_BASE) < linker_bytes;
}

std::optional<greg_t> answer_at_start_up(const siginfo_t& info, const Arguments& arguments) {
  const bool linking =
      confinement.stage == HostStage::loading && is_in_dynamic_linker(info.si_call_addr);
  const char* path = at_address<char>(arguments[info.si_syscall == SYS_access ? 0 : 1]);
  switch (info.si_syscall) {
    case SYS_mmap:
      if ((arguments[3] & MAP_DENYWRITE) == 0) return std::nullopt;
      return map_object(arguments);
    case SYS_openat:
      if (linking) return open_for_linker(path);
      return open_input(path, arguments[2]);
    case SYS_newfstatat: {
      if (*path == '\0') return or_errno(syscall(SYS_fstat, arguments[0], arguments[2]));
      if (!linking && is_standard_folder(path)) return describe_folder(arguments[2]);
      const std::optional<int> input = linking ? std::nullopt : find_input(path);
      return input ? or_errno(syscall(SYS_fstat, *input, arguments[2])) : -ENOENT;
    }
    case SYS_mprotect:
      if (!linking || (arguments[2] & PROT_GROWSDOWN) == 0) return std::nullopt;
      abandon_call("it asks for an executable stack; link it with -z noexecstack");
    case SYS_access:
    case SYS_faccessat: return is_standard_folder(path) || find_input(path) ? 0 : -ENOENT;
    default: return std::nullopt;
  }
}

greg_t take_output(greg_t descriptor, std::span<const iovec> parts) {
  if (confinement.stage != HostStage::running && descriptor >= first_scratch_descriptor)
    return write_scratch(static_cast<int>(descriptor), parts);
  greg_t bytes = 0;
  for (const iovec& part : parts) {
    if (descriptor <= STDERR_FILENO)
      note_printed({static_cast<char*>(part.iov_base), part.iov_len});
    bytes += static_cast<greg_t>(part.iov_len);
  }
  return bytes;
}

// A started library may open a log again. To tell it that any other file is absent could silently
// change its settings, so that is a fault.
std::optional<greg_t> open_later(std::string_view path, greg_t flags) {
  if (is_asked_for_by_libc(path)) return -ENOENT;
  if ((flags & O_CREAT) == 0 && !is_scratch(flags)) return std::nullopt;
  if (path == call_scratch.looked_for.data()) call_scratch.looked_for.front() = '\0';
  return log_descriptor;
}

// Fortran looks for a log before it creates it, so this fault waits for the end of the call.
greg_t look_for_later(std::string_view path) {
  if (path.empty()) return -EBADF;
  if (is_standard_folder(path)) return 0;
  if (call_scratch.looked_for.front() == '\0' && !is_asked_for_by_libc(path)) {
    append_text(call_scratch.looked_for, path);
  }
  return -ENOENT;
}

// These are what printing, logging and aborting need. No answer depends on the machine or the
// process.
std::optional<greg_t> answer_at_any_time(int call, const Arguments& arguments) {
  switch (call) {
    case SYS_write: {
      const iovec text{at_address<void>(arguments[1]), static_cast<std::size_t>(arguments[2])};
      return take_output(arguments[0], {&text, 1});
    }
    case SYS_writev:
      return take_output(arguments[0],
                         {at_address<iovec>(arguments[1]), static_cast<std::size_t>(arguments[2])});
    case SYS_openat: return open_later(at_address<char>(arguments[1]), arguments[2]);
    case SYS_newfstatat: {
      const greg_t found = look_for_later(at_address<char>(arguments[1]));
      return found == 0 ? describe_folder(arguments[2]) : found;
    }
    case SYS_access: return look_for_later(at_address<char>(arguments[0]));
    case SYS_faccessat: return look_for_later(at_address<char>(arguments[1]));
    case SYS_fstat: return -EBADF;
    case SYS_readlink: return -EINVAL;
    case SYS_ioctl: return -ENOTTY;
    case SYS_fcntl: return arguments[1] == F_GETFL ? O_RDWR : 0;
    case SYS_lseek:
    case SYS_ftruncate:
    case SYS_fsync:
    case SYS_fdatasync:
    case SYS_close:
    case SYS_unlink:
    case SYS_rt_sigaction:
    case SYS_rt_sigprocmask: return 0;
    case SYS_futex:
      if ((arguments[1] & FUTEX_CMD_MASK) == FUTEX_WAKE) return 0;
      abandon_call("it waited for a lock, and has no other thread to release that");
    case SYS_tgkill: abandon_call("it aborted");
    case SYS_exit_group: abandon_call("it tried to end its process");
    default: return answer_about_the_machine(call, arguments);
  }
}

}  // namespace

bool confine_for_start_up(HostMailbox& mailbox, std::span<char* const> input_names) {
  open_files(input_names);
  confinement = {&mailbox, HostStage::loading};
  SystemCallFilter filter;
  filter.allow({SYS_read, SYS_pread64, SYS_lseek, SYS_close, SYS_close_range, SYS_fcntl, SYS_fstat,
                SYS_memfd_create, SYS_sendfile, SYS_munmap, SYS_madvise, SYS_brk, SYS_prctl,
                SYS_seccomp, SYS_mlockall});
  filter.allow_if(SYS_mprotect, not_executable);
  filter.allow_if(SYS_pwritev, {0, SCMP_CMP_GE, first_scratch_descriptor});
  // Shared memory would be common to all the copies of a template.
  filter.allow_if(SYS_mmap, {0, SCMP_CMP_NE, 0}, {3, SCMP_CMP_MASKED_EQ, MAP_SHARED, 0});
  filter.allow_if(SYS_mmap, {3, SCMP_CMP_EQ, MAP_PRIVATE});  // the linker's list of libraries
  if (mailbox.is_template != 0) {
    filter.allow({SYS_poll, SYS_recvmsg, SYS_wait4, SYS_dup2});
    filter.allow_if(SYS_clone, {0, SCMP_CMP_EQ, copy_flags});
    filter.allow_if(SYS_mmap, {0, SCMP_CMP_EQ, reinterpret_cast<scmp_datum_t>(&mailbox)});
  }
  return filter.load();
}

void finish_loading() { confinement.stage = HostStage::starting; }

bool confine_for_good() {
  close_range(0, lifeline_descriptor - 1, 0);
  close_range(lifeline_descriptor + 1, ~0U, 0);
  confinement.stage = HostStage::running;
  SystemCallFilter filter;
  filter.allow({SYS_brk});  // for the host's own heap; the library's libc has none
  filter.allow_if(SYS_mprotect, not_executable, {3, SCMP_CMP_EQ, hosts_mark});
  return filter.load();
}

void begin_confined_call() { call_scratch.looked_for.front() = '\0'; }

void end_confined_call() {
  if (call_scratch.looked_for.front() == '\0') return;
  abandon_call("it looked for a file after start-up: ", call_scratch.looked_for.data());
}

void answer_system_call(const siginfo_t& info, greg_t* registers) {
  const Arguments arguments{registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                            registers[REG_R10], registers[REG_R8],  registers[REG_R9]};
  const bool running = confinement.stage == HostStage::running;
  std::optional<greg_t> answer = running ? std::nullopt : answer_at_start_up(info, arguments);
  if (!answer) answer = answer_at_any_time(info.si_syscall, arguments);
  if (answer) {
    registers[REG_RAX] = *answer;
    return;
  }
  std::array<char, 64> name{};
  if (char* known = seccomp_syscall_resolve_num_arch(SCMP_ARCH_NATIVE, info.si_syscall)) {
    append_text(name, known);
    std::free(known);  // NOLINT(cppcoreguidelines-no-malloc): libseccomp's
  }
  abandon_call(running ? "it made a system call that no started law may make: "
                       : "it made a system call that no law may make: ",
               name.data());
}

// A process frees its memory at the priority that it dies with, and this one outranks all replicas.
void end_process() {
  const sched_param ordinary{};
  sched_setscheduler(0, ordinary_policy, &ordinary);
  for (;;) syscall(SYS_exit, 1);
}

bool protect(std::uintptr_t address, std::size_t bytes, int access) {
  return syscall(SYS_mprotect, address, bytes, std::int64_t{access}, hosts_mark) == 0;
}

void unblock_signals() { syscall(SYS_rt_sigprocmask, SIG_SETMASK, &no_signals, nullptr, 8); }

}  // namespace tidal::law
