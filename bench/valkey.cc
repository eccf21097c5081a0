// The peer: Valkey, with the pool kept by two small functions. A worker's set of tokens is the only record,
// and a token is generation * blocks + block. A workload that writes whole claims uses it for values instead.
#include <fmt/format.h>
#include <hiredis/hiredis.h>
#include <poll.h>

#include <deque>
#include <thread>

#include "bench/bare/store.h"
#include "bench/client.h"
#include "bench/testbed.h"
#include "core/config/address.h"
#include "core/config/runtime_folder.h"

namespace tenure::bench {
namespace {

constexpr std::string_view kFunctions = R"(#!lua name=pool
local N = {}
server.register_function('claim', function(_, a)
  local call, id = server.call, a[1]
  if call('SISMEMBER', 'live', id) == 0 then return -1 end
  local token = call('RPOP', 'free')
  if not token then return -2 end
  token = token + N
  call('SADD', id, token)
  return token
end)
server.register_function('release', function(_, a)
  local call, token = server.call, a[2]
  if call('SREM', a[1], token) == 0 then return -1 end
  call('RPUSH', 'free', token)
  return 1
end)
server.register_function('init', function()
  for first = 0, N - 1, 4096 do
    local blocks = {{}}
    for block = first, math.min(first + 4096, N) - 1 do blocks[#blocks + 1] = block end
    server.call('RPUSH', 'free', unpack(blocks))
  end
  return N
end)
)";
constexpr long long kFull = -2;

using Connection = std::unique_ptr<redisContext, decltype([](redisContext* context) { redisFree(context); })>;
using Response = std::unique_ptr<redisReply, decltype([](redisReply* reply) { freeReplyObject(reply); })>;

Connection dial(const std::string& address) {
  const cluster::HostPort place = cluster::parse_address(address);
  return Connection(redisConnect(place.host.c_str(), place.port));
}

Response checked_response(const Connection& connection, void* reply) {
  Response response(static_cast<redisReply*>(reply));
  if (connection->err != 0) throw std::runtime_error(fmt::format("valkey: {}", connection->errstr));
  if (response && response->type == REDIS_REPLY_ERROR) {
    throw std::runtime_error(fmt::format("valkey: {}", response->str));
  }
  return response;
}

template <typename... Arguments>
Response command(const Connection& connection, const char* format, Arguments... arguments) {
  return checked_response(connection, redisCommand(connection.get(), format, arguments...));
}

class ValkeyClient : public TargetClient {
 public:
  explicit ValkeyClient(const WorkerJob& job)
      : connection_(dial(job.address)),
        blocks_(job.workload.blocks),
        slot_(job.workload.slot_of(job.worker)) {
    const std::string id = std::to_string(job.worker);
    command(connection_, "SADD live %s", id.c_str());
    claim_ = fmt::format("*4\r\n$5\r\nFCALL\r\n$5\r\nclaim\r\n$1\r\n0\r\n${}\r\n{}\r\n", id.size(), id);
    release_ = fmt::format("*5\r\n$5\r\nFCALL\r\n$7\r\nrelease\r\n$1\r\n0\r\n${}\r\n{}\r\n", id.size(), id);
  }

  void reserve(size_t claims) override { tokens_.resize(claims); }

  void claim(ClaimId id, ClaimRequest /*request*/) override { send(id, claim_); }

  void release(ClaimId id, BlockCount /*blocks*/) override {
    const fmt::format_int token(tokens_[id]);
    fmt::memory_buffer text;
    fmt::format_to(fmt::appender(text), "{}${}\r\n{}\r\n", release_, token.size(), token.c_str());
    send(id, {text.data(), text.size()});
  }

  // It keeps no data, so stamps cost it nothing.
  void write(ClaimId /*id*/, AccessId access, uint64_t /*offset*/, ByteView /*data*/,
             Duration /*timeout*/) override {
    answer(access, true, Outcome::kDone);
  }
  void read(ClaimId /*id*/, AccessId access, uint64_t /*offset*/, std::span<std::byte> /*into*/,
            Duration /*timeout*/) override {
    answer(access, true, Outcome::kDone);
  }

  void poll(Instant until) override {
    for (int done = 0; done == 0 && redisBufferWrite(connection_.get(), &done) == REDIS_OK;) {
    }
    const Duration wait = answers().empty() ? std::max<Duration>(until - now(), 0s) : 0s;
    const timespec limit{wait / 1s, (wait % 1s).count()};
    pollfd watched{connection_->fd, POLLIN, 0};
    if (ppoll(&watched, 1, &limit, nullptr) > 0) redisBufferRead(connection_.get());
    while (const Response response = next_response()) {
      const ClaimId id = waiting_.front();
      waiting_.pop_front();
      tokens_[id] = response->integer;
      answer(id, false,
             response->integer >= 0       ? Outcome::kDone
             : response->integer == kFull ? Outcome::kRefused
                                          : Outcome::kLost);
    }
  }

  void list_blocks(ClaimId id, std::vector<PoolBlock>& blocks) const override {
    blocks.push_back(tokens_[id] % blocks_);
  }
  Slot slot() const override { return slot_; }
  Counters counters() const override { return {.requests = requests_}; }

 private:
  void send(ClaimId id, std::string_view text) {
    redisAppendFormattedCommand(connection_.get(), text.data(), text.size());
    waiting_.push_back(id);
    ++requests_;
  }

  Response next_response() {
    void* reply = nullptr;
    redisGetReplyFromReader(connection_.get(), &reply);
    return checked_response(connection_, reply);
  }

  const Connection connection_;
  const BlockCount blocks_;
  const Slot slot_;
  std::string claim_;    // the whole command
  std::string release_;  // all but its token
  std::vector<uint64_t> tokens_;
  std::deque<ClaimId> waiting_;
  uint64_t requests_ = 0;
};

class ValkeyTestbed : public Testbed {
 public:
  explicit ValkeyTestbed(const RunContext& context) : workload_(context.workload), address_(picker_->pick()) {
    // 8 was its best on 32 cores. Its threads spin, so on a small machine it is better off with few.
    unsigned threads = std::clamp(std::thread::hardware_concurrency() / 4, 1U, 8U);
    const bool keeps_values = workload_.most_whole_blocks() > 0;
    if (keeps_values && context.options.server_cores != 0) threads = context.options.server_cores;
    if (context.options.threads != 0) threads = context.options.threads;
    std::vector<std::string> argv = valkey_command(address_, threads, keeps_values);
    argv.insert(argv.end(), {"--dir", context.folder, "--busy-reply-threshold", "600000", "--maxclients",
                             std::to_string(workload_.workers() + 8)});
    context.processes.enlist({Party::kDevice, 0}, argv);
  }

  bool ready() override {
    connection_ = dial(address_);
    if (connection_->err != 0) return false;
    picker_.reset();
    command(connection_, "FUNCTION LOAD %s", fmt::format(kFunctions, workload_.blocks).c_str());
    command(connection_, "FCALL init 0");
    return true;
  }

  void describe(WorkerJob& job) const override { job.address = address_; }

  std::optional<std::vector<Owner>> table() override {
    std::vector<Owner> owners(workload_.blocks);
    for (uint32_t worker = 0; worker < workload_.workers(); ++worker) {
      const Owner owner = Owner::holder(workload_.head_of(worker), Incarnation{1}, workload_.slot_of(worker));
      const Response members = command(connection_, "SMEMBERS %u", worker);
      for (const redisReply* token : std::span(members->element, members->elements)) {
        owners[std::stoull(token->str) % workload_.blocks] = owner;
      }
    }
    return owners;
  }

 private:
  const Workload& workload_;
  std::optional<cluster::PortPicker> picker_{std::in_place};  // until the port is taken
  const std::string address_;
  Connection connection_;
};

}  // namespace

std::unique_ptr<TargetClient> connect_valkey(const WorkerJob& job) {
  return job.workload.most_whole_blocks() > 0 ? connect_store(job) : std::make_unique<ValkeyClient>(job);
}
std::unique_ptr<Testbed> start_valkey(const RunContext& context) {
  return std::make_unique<ValkeyTestbed>(context);
}

void check_fits_valkey(const Workload& workload) {
  for (const Kind& kind : workload.kinds) {
    if (workload.most_whole_blocks() > 0) break;
    if (kind.replaces()) throw std::invalid_argument("the valkey target cannot \"replace\"; write \"evict\"");
    if (kind.max_blocks > 1) {
      throw std::invalid_argument(
          fmt::format("the valkey target claims single blocks only, and \"{}\" asks for up to {}; try "
                      "workloads/single.toml",
                      kind.name, kind.max_blocks));
    }
  }
  if (!workload.faults.empty()) {
    throw std::invalid_argument(
        "the valkey target does not recover from faults; remove the [[fault]] tables");
  }
}

}  // namespace tenure::bench
