// A host asks for huge pages before it starts any controller.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>

#include "os/realtime.hpp"

namespace tidal::os {
namespace {

bool die_at_any_sync() {
  std::array<sock_filter, 5> rules{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fsync, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
  }};
  const sock_fprog program{rules.size(), rules.data()};
  return ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(HugePagesDeathTest, AreAskedForWithoutASyncThatASlowDiskWouldHoldUp) {
  const auto load = [] {
    if (!die_at_any_sync()) std::_Exit(EXIT_FAILURE);
    load_in_huge_pages("/proc/self/exe");
    std::_Exit(EXIT_SUCCESS);
  };
  EXPECT_EXIT(load(), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

}  // namespace
}  // namespace tidal::os
