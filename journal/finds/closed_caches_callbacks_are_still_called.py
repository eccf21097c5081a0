"""C++: once a Cache is destroyed, its `interrupted` and `warn` must not be called, since what they refer to has gone.
cache.h says that the first *open* Cache's apply. CONTROL=1 closes the first Cache before it opens the second."""
from lib import *

PROGRAM = r"""#include <tenure/cache.h>
#include <csignal>
#include <cstdio>
#include <thread>
#include <sys/mman.h>
using namespace std::chrono_literals;
struct Model {  // large, so that freeing it unmaps it
  std::atomic<bool> stopping = false;
  std::atomic<int> warnings = 0;
  char weights[1 << 20];
  tenure::Cache cache;
  Model(const char* dir, const char* name)
      : cache({.directory = dir, .head = 0, .name_space = name, .warn = [this](const std::string&) { ++warnings; },
               .interrupted = [this] { return stopping.load(); }}) {}
};
int main(int, char** argv) {
  auto first = std::make_unique<Model>(argv[1], "v1");
  if (getenv("CONTROL")) first.reset();
  auto second = std::make_unique<Model>(argv[1], "v2");
  first.reset();  // the old model is unloaded
  const std::byte value[8]{};
  second->cache.set("k", value);
  kill(atoi(argv[2]), SIGSTOP);  // the device stalls for 0.3 s
  std::this_thread::sleep_for(20ms);
  std::jthread resume([&] { std::this_thread::sleep_for(300ms); kill(atoi(argv[2]), SIGCONT); });
  return second->cache.get("k") ? 0 : 1;
}"""
with Cluster(hosts=1, size="1GiB") as c:
    keeper = subprocess.Popen([c.binary, "cache", "--dir", c.dir, "--head", "0"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    program, lib = Path(c.dir, "case"), BUILD / "lib"
    subprocess.run(["g++", "-std=c++20", "-xc++", "-", f"-I{BUILD.parent / 'include'}", f"-L{lib}", f"-Wl,-rpath,{lib}", "-ltenure", "-o", program],
                   input=PROGRAM, text=True, check=True)
    status = subprocess.run([program, c.dir, str(c.pid("pool"))], timeout=30).returncode
    c.send("pool", 0, signal.SIGCONT)
    keeper.kill()
    check(status == 0, f"the program ended with {status}")
finish()
