// The driver behind the figures in journal/transport.md: an echo server, and one process for each client.
//   drive open  tcp|enc|shm CLIENTS RATE [LANES]    Poisson arrivals
//   drive noop  tcp|enc|shm CLIENTS RATE            the same with no call
//   drive depth tcp|enc|shm CLIENTS DEPTH [LANES]   closed loop
//   drive store|load tcp|enc|shm CLIENTS BYTES      closed loop, two in flight
// BARE=epoll|epoll-poll|uring|uring-poll|sqpoll puts a server of bare.h in place of the real one.
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <random>
#include <thread>

#include "bare.h"
#include "net/loop.h"
#include "runtime/channel.h"
#include "server/server.h"

using namespace tenure;

namespace {

constexpr size_t kSamples = 4 << 20;
struct Shared {
  std::atomic<uint16_t> port;
  std::atomic<uint64_t> done, samples;
  float from_due[kSamples], from_send[kSamples];
};

struct Backend : server::Echo {
  DeviceTime execute(device::Lane lane, const device::Session& session, Op op, ByteView payload,
                     device::ReplyBuffer& reply, DeviceTime now) override {
    if (op != Op::kLoad) return Echo::execute(lane, session, op, payload, reply, now) + 1500ns;
    const ReplyHeader header{.size = static_cast<uint32_t>(read_as<Range>(payload).length)};
    std::memcpy(reply.prepare(sizeof header + header.size).data(), &header, sizeof header);
    reply.commit(sizeof header + header.size);
    return now;
  }
};

double cpu(int who) {
  rusage usage;
  getrusage(who, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
         (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

}  // namespace

int main(int argc, char** argv) {
  const std::string mode = argv[1], via = argv[2];
  const unsigned clients = atoi(argv[3]), amount = atoi(argv[4]), lanes = argc > 5 ? atoi(argv[5]) : 0;
  const bool bulk = mode == "store" || mode == "load", open = mode == "open" || mode == "noop";
  auto& shared = *static_cast<Shared*>(
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const server::Options options{
      .ring_socket = via == "shm" ? fmt::format("/tmp/drive-{}.sock", getpid()) : "",
      .root_key = random_key(),
      .encrypt_loopback = via == "enc",
      .lanes = server::LaneCounts::to_suit(lanes)};
  const Instant warm = std::chrono::steady_clock::now() + 200ms + clients * 1ms, begin = warm + 200ms,
                end = begin + 1500ms;

  for (unsigned index = 0; index < clients; ++index) {
    if (fork() != 0) continue;
    while (shared.port == 0) std::this_thread::sleep_for(10ms);
    net::Loop loop;
    const Identity who{
        .head = Head(index), .role = Role::kWorker, .purpose = bulk ? Purpose::kBulk : Purpose::kClaims};
    Channel channel(loop, {fmt::format("127.0.0.1:{}", shared.port.load()), options.ring_socket},
                    {who, key_of(options.root_key, who)});
    const Bytes data(mode == "store" ? amount : 0);
    const Range range{.length = amount};
    std::vector<std::pair<float, float>> samples;
    samples.reserve(1 << 20);
    uint64_t done = 0;
    std::function<void()> again = [&] {
      channel.send(mode == "load" ? Op::kLoad : Op::kCas, bytes_of(range), data, [&](const ReplyView& reply) {
        if (reply.status != Status::kOk) abort();
        ++done;
        if (!open) again();
      });
    };
    again();
    for (unsigned i = 1; !open && i < (bulk ? 2 : amount); ++i) again();
    while (loop.now() < (open ? warm : begin)) loop.turn(open ? warm : begin);
    done = 0;

    std::mt19937_64 random(index);
    std::exponential_distribution<double> gap(amount / 1e9 / clients);
    for (Instant due = open ? warm + Duration(int64_t(gap(random))) : end; loop.now() < end;
         loop.turn(std::min(due, end))) {
      for (Instant sent; due < end && due <= (sent = loop.now()); due += Duration(int64_t(gap(random)))) {
        const auto record = [&, due, sent](const ReplyView&) {
          const Instant now = loop.now();
          if (due >= begin) ++done, samples.emplace_back((now - due) / 1.0us, (now - sent) / 1.0us);
        };
        mode == "noop" ? record({}) : channel.send(Op::kCas, bytes_of(range), {}, record);
      }
    }
    std::this_thread::sleep_for(30ms);
    shared.done += done;
    for (size_t at = shared.samples.fetch_add(samples.size()); const auto& [a, b] : samples) {
      if (at < kSamples) shared.from_due[at] = a, shared.from_send[at++] = b;
    }
    _exit(0);
  }

  Backend backend;
  server::Server server(options);
  if (const char* kind = getenv("BARE")) {
    shared.port = bare::start(kind, options.root_key, clients, options.lanes.claims);
  } else {
    server.start(backend);
    shared.port = stoi(server.endpoint().address.substr(10));
  }
  std::this_thread::sleep_until(begin);
  const double before = cpu(RUSAGE_SELF);
  std::this_thread::sleep_until(end);
  const double cores = (cpu(RUSAGE_SELF) - before) / 1.5;
  while (wait(nullptr) > 0) continue;

  const double rate = shared.done / 1.5;
  fmt::print("{} {} {} {} lanes {}: {:.0f} k/s", mode, via, clients, amount, options.lanes.claims,
             rate / 1e3);
  if (bulk) fmt::print(" {:.2f} GB/s", rate * amount / 1e9);
  const size_t count = std::min<size_t>(shared.samples, kSamples);
  for (float* values : {shared.from_due, shared.from_send}) {
    if (count == 0) break;
    std::sort(values, values + count);
    fmt::print(" | {} {:.1f} {:.1f} {:.0f}", values == shared.from_due ? "due" : "send", values[count / 2],
               values[count * 99 / 100], values[count * 999 / 1000]);
  }
  fmt::print(" | cores: server {:.1f} clients {:.1f}\n", cores, cpu(RUSAGE_CHILDREN) / 1.7);
  fflush(stdout);
  if (getenv("BARE")) _exit(0);
}
