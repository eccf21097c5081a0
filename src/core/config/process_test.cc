#include "core/config/process.h"

#include <csignal>
#include <numeric>
#include <thread>

#include "core/base/system.h"
#include "core/config/pids.h"
#include "core/config/runtime_folder.h"
#include "core/config/testing.h"

namespace tenure::cluster {
namespace {

TEST(Child, ReportsHowItEndedAndWhatItSaid) {
  const Scratch scratch;
  const Path output = scratch.dir() / "output";
  EXPECT_EQ(Child({"sh", "-c", "echo out; echo err >&2; exit 3"}, {.output = output}).wait(), 3);
  EXPECT_EQ(read_file(output), "out\nerr\n");
}

TEST(Child, ThatCannotBeRunThrows) {
  EXPECT_THAT([] { return Child({"/no/such/program"}); },
              complains("cannot run /no/such/program: No such file"));
}

// A process that another thread forks meanwhile has a copy of each descriptor. Here the child keeps them.
TEST(Child, IsNotWaitedForWhileAnotherProcessHasItsDescriptors) {
  ChildOptions options{.keep = std::vector<int>(256)};
  std::iota(options.keep.begin(), options.keep.end(), 0);
  EXPECT_EQ(Child({"sleep", "30"}, options).wait_for(100ms), std::nullopt);
}

TEST(Child, DiesWithTheThreadThatStartedIt) {
  std::optional<Child> child;
  std::thread([&child] { child = Child({"sleep", "600"}); }).join();
  EXPECT_EQ(child->wait_for(30s), 128 + SIGKILL);
}

TEST(Process, IsNotAnotherWithItsPid) {
  Process process;
  {
    const Child child({"sleep", "600"});
    process = Process::of(child.pid());
    EXPECT_TRUE(process.alive());
    EXPECT_FALSE((Process{process.pid, process.started - 1}).alive());
  }
  EXPECT_FALSE(process.alive());
}

TEST(Pids, OpensTheSampleAndNoOtherVersion) {
  const Scratch scratch;
  make_runtime_folder(create_local(scratch.dir(), {}));
  const Path file = default_runtime_folder(scratch.dir()) / "pids";
  const std::string sample = read_file(TENURE_FORMATS "/pids.sample");
  replace_file(file, sample);
  const Pids pids = read_pids(scratch.dir());
  EXPECT_EQ(pids.processes.at({Kind::kAgent, 12}).pid, 4116);
  publish_pids(file.parent_path(), pids, write_spare_pids(scratch.dir(), pids));
  EXPECT_EQ(read_file(file), sample);

  replace_file(file, "tenure-pids-2\n");
  EXPECT_THAT([&] { read_pids(scratch.dir()); }, complains("is not in the format tenure-pids-1"));
}

TEST(Ports, OpensTheSampleAndAFileWithNoVersion) {
  const Scratch scratch;
  EXPECT_THAT(read_ports(TENURE_FORMATS "/ports.sample"), testing::ElementsAre(12001, 23002));
  replace_file(scratch.dir() / "old", "12001\n23002\n");
  EXPECT_THAT(read_ports(scratch.dir() / "old"), testing::ElementsAre(12001, 23002));
  EXPECT_THAT(read_file(create_local(scratch.dir(), {}).runtime / "ports"),
              testing::StartsWith("tenure-ports-1\n"));
}

TEST(RuntimeNote, OpensTheSampleOnlyWhileThatFolderIsInUse) {
  const Scratch scratch;
  const Path own = create_local(scratch.dir(), {}).runtime;
  std::string note = read_file(TENURE_FORMATS "/runtime.sample");
  replace_file(scratch.dir() / ".runtime", note);
  EXPECT_EQ(default_runtime_folder(scratch.dir()), own);

  tie_runtime_folder(scratch.dir(), own);
  note.replace(note.find("/dev/shm"), own.native().size(), own);
  EXPECT_EQ(read_file(scratch.dir() / ".runtime"), note);
  const Scratch moved;
  rename(scratch.dir() / ".runtime", moved.dir() / ".runtime");
  EXPECT_EQ(default_runtime_folder(moved.dir()), own);
}

}  // namespace
}  // namespace tenure::cluster
