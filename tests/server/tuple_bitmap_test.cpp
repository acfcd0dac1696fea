#include "server/syn/tuple_bitmap.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <thread>

namespace syntick::server {
namespace {

// In the calling thread only.
bool make_socket_calls_fail() {
  sock_filter code[] = {BPF_STMT(BPF_LD | BPF_ABS, offsetof(seccomp_data, nr)),
                        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_socket, 0, 1),
                        BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | ENOBUFS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  const sock_fprog program{std::size(code), code};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(TupleBitmapTest, FailedRebuildKeepsTheCurrentBitmap) {
  const auto floods = std::make_unique<FloodState>();
  mark_all_tuples(*floods);
  floods->tracks_tuples = 1;
  floods->syn_flood_end = 1;
  std::atomic<bool> is_stopping = false;
  WorkerContext context(is_stopping, -1);
  std::thread worker([&] {
    EXPECT_TRUE(make_socket_calls_fail());
    maintain_tuple_bitmap(*floods, context);
  });
  while (!context.is_waiting()) sleep_ms(1);
  is_stopping = true;
  worker.join();
  EXPECT_EQ(floods->tuple_version, 0U);
}

}  // namespace
}  // namespace syntick::server
