"""C++: a Cache batch that is ended by pthread_cancel, or by an `interrupted` that throws (as boost::thread_interrupted, no std::exception),
must not touch its buffers or its stack afterwards. CONTROL=1 has `interrupted` return true instead."""
from lib import *

PROGRAM = r"""#include <tenure/cache.h>
#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <thread>
using namespace std::chrono_literals;
struct thread_interrupted {};
std::string how;
thread_local bool mine = false;
std::vector<std::byte> pages(64 << 16, std::byte{1});
void* load(void* cache) {
  std::vector<std::span<std::byte>> parts;
  std::vector<tenure::CacheGet> items;
  for (size_t n = 0; n < 64; ++n) parts.emplace_back(&pages[n << 16], 1 << 16);
  for (auto& part : parts) items.push_back({"k", {&part, 1}});
  mine = true;
  try { static_cast<tenure::Cache*>(cache)->get_many(items); } catch (thread_interrupted) {}
  return nullptr;
}
int main(int, char** argv) {
  how = argv[3];
  tenure::Cache cache({.directory = argv[1], .head = 0, .interrupted = [] {
    if (mine && how == "throw") throw thread_interrupted();
    return mine && how == "true"; }});
  if (!cache.set("k", std::span(pages).first(1 << 16))) return 9;
  kill(atoi(argv[2]), SIGSTOP);  // the device stalls for 0.3 s
  std::this_thread::sleep_for(20ms);
  pthread_t thread;
  pthread_create(&thread, nullptr, load, &cache);
  std::this_thread::sleep_for(50ms);
  if (how == "cancel") pthread_cancel(thread);
  std::jthread resume([&] { std::this_thread::sleep_for(250ms); kill(atoi(argv[2]), SIGCONT); });
  pthread_join(thread, nullptr);
  std::ranges::fill(pages, std::byte{7});  // the buffers are the program's again
  std::this_thread::sleep_for(1s);
  const auto changed = std::ranges::count_if(pages, [](std::byte each) { return each != std::byte{7}; });
  printf("%ld bytes changed after the call\n", changed);
  fflush(stdout);
  return changed > 0;
}"""
with Cluster(hosts=1, size="1GiB") as c:
    keeper = subprocess.Popen([c.binary, "cache", "--dir", c.dir, "--head", "0"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    program, lib = Path(c.dir, "case"), BUILD / "lib"
    subprocess.run(["g++", "-std=c++20", "-O1", "-xc++", "-", f"-I{BUILD.parent / 'include'}", f"-L{lib}", f"-Wl,-rpath,{lib}", "-ltenure", "-o", program],
                   input=PROGRAM, text=True, check=True)
    for how in ["true"] if os.environ.get("CONTROL") else ["throw", "cancel"]:
        try: status = subprocess.run([program, c.dir, str(c.pid("pool")), how], timeout=15).returncode
        except subprocess.TimeoutExpired: status = "a hang"
        c.send("pool", 0, signal.SIGCONT); time.sleep(0.5)
        check(status == 0, f"{how}: the program ended with {status}")
    keeper.kill()
finish()
