#include "device/server/service.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "device/log/reader.h"

namespace tenure::server {
namespace {

bool is_allowed(const Identity& caller, const ServiceRequest& request) {
  const bool manager = caller.role == Role::kManager;
  const bool agent = caller.role == Role::kAgent;
  switch (request.call) {
    case ServiceCall::kReport:
    case ServiceCall::kReadLog:
      return manager;
    case ServiceCall::kNotice:
      return manager || agent;
    case ServiceCall::kAsk:
      return manager || (agent && caller.head == request.head);
    case ServiceCall::kQuestions:
    case ServiceCall::kAnswer:
      return agent;
  }
  return false;
}

bool is_well_formed(const ServiceRequest& request, ByteView rest) {
  const bool readable = request.length <= kServicePieceBytes && request.offset <= INT64_MAX / 2;
  return request.call >= ServiceCall::kReport && request.call <= ServiceCall::kAnswer &&
         raw(request.head) < kMaxHeads && request.zero == decltype(request.zero){} &&
         (request.call != ServiceCall::kReadLog || readable) &&
         rest.size() <= (request.call == ServiceCall::kAnswer ? kServicePieceBytes : kMaxNoticeBytes);
}

}  // namespace

Service::Service(ServerOptions options, DeviceTime now)
    : options_(std::move(options)), started_at_(now), questions_(options_.ring) {}

void Service::execute(const Identity& caller, Status standing, Op op, ByteView payload,
                      device::ReplyBuffer& reply, DeviceTime now) {
  Bytes out;
  Status status = op == kServiceOp ? standing : Status::kBadRequest;
  try {
    if (status == Status::kOk) status = serve(caller, payload, now, out);
  } catch (const std::system_error& error) {
    status = Status::kNotReady;
    out = copy_of(bytes_of_all(std::string_view(error.what())));
  }
  const ReplyHeader header{.size = static_cast<uint32_t>(out.size()), .status = status, .now = now};
  const std::span frame = reply.prepare(sizeof header + out.size());
  std::ranges::copy(out, std::ranges::copy(bytes_of(header), frame.begin()).out);
  reply.commit(sizeof header + out.size());
}

Status Service::serve(const Identity& caller, ByteView payload, DeviceTime now, Bytes& out) {
  if (payload.size() < sizeof(ServiceRequest)) return Status::kBadRequest;
  const auto request = read_as<ServiceRequest>(payload);
  const ByteView rest = payload.subspan(sizeof request);
  if (!is_well_formed(request, rest)) return Status::kBadRequest;
  // A probe of the path, which has to carry as much back.
  if (request.call == ServiceCall::kAnswer && request.id == 0) out.resize(rest.size());
  if (!is_allowed(caller, request)) return Status::kDenied;
  questions_.drop_abandoned(now);
  switch (request.call) {
    case ServiceCall::kReport:
      out = copy_of(bytes_of_all(report(now)));
      break;
    case ServiceCall::kNotice:
      notices_[{caller.role, caller.head}] = {now, std::string(text_of(rest)), request.id};
      break;
    case ServiceCall::kReadLog:
      read_log(request, out);
      break;
    case ServiceCall::kAsk:
      return questions_.ask(request, now, out);
    case ServiceCall::kQuestions:
      questions_.list(caller.head, out);
      break;
    case ServiceCall::kAnswer:
      if (request.id != 0 && options_.is_banned(caller.head)) return Status::kBanned;
      return questions_.answer(caller.head, request, rest);
  }
  return Status::kOk;
}

void Service::note_key(const Identity& who, bool under_next_root) {
  const MutexLock lock(mutex_);
  (under_next_root ? on_root_key_ : on_next_key_).erase({who.role, who.head});
  (under_next_root ? on_next_key_ : on_root_key_).emplace(who.role, who.head);
}

void Service::note_seeds(const MemberSettings& seeds) {
  const MutexLock lock(mutex_);
  ended_.clear();
  for (const auto& [head, seed] : seeds) {
    if (seed == MemberSetting::seed(seed.holder(), false)) ended_[head] = seed.holder();
  }
}

std::string Service::report(DeviceTime now) {
  using Json = nlohmann::json;
  Json notices = Json::array();
  for (const auto& [sender, notice] : notices_) {
    notices.push_back({{"role", sender.first},
                       {"index", sender.second},
                       {"age_ns", (now - notice.at).count()},
                       {"config", notice.config},
                       {"problem", notice.problem}});
  }
  const std::optional<DeviceTime> lost_at = memory_lost_at();
  const MutexLock lock(mutex_);
  const Json report = {{"version", TENURE_VERSION},
                       {"uptime_ns", (now - started_at_).count()},
                       {"problem", options_.problem()},
                       {"memory_lost_at_ns", lost_at ? Json(lost_at->time_since_epoch().count()) : Json()},
                       {"roots", options_.roots},
                       {"narrow", Json::array()},  // or a command of 0.5.1 would add no 17th device
                       {"traffic", options_.traffic()},
                       {"ended", ended_},
                       {"on_root_key", on_root_key_},
                       {"on_next_key", on_next_key_},
                       {"notices", std::move(notices)}};
  return report.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// Memory is lost only between two runs of the server, so the log is read only until it shows a loss or a
// host.
std::optional<DeviceTime> Service::memory_lost_at() {
  if (loss_is_known_) return lost_at_;
  try {
    log::Reader events(options_.log, log::Ring::kEvents);
    bool had_a_host = false;
    while (const auto batch = events.next()) {
      had_a_host |= std::ranges::any_of(batch->records, log::is_event);
      if (batch->is_loss_of_memory()) lost_at_ = batch->gap_at - events.wall_lead();
    }
    loss_is_known_ = events.device().id == options_.memory && (lost_at_ || had_a_host);
  } catch (const std::runtime_error&) {  // a log that cannot be read tells of no loss
  }
  return lost_at_;
}

void Service::read_log(const ServiceRequest& request, Bytes& out) const {
  const std::filesystem::path path = options_.log / log::kFileName;
  const Fd file = open_file(path, O_RDONLY);
  struct stat status {};
  checked(fstat(file.get(), &status), path.native());
  const LogPiece piece{status.st_ino, static_cast<uint64_t>(status.st_size)};
  out.resize(sizeof piece + request.length);
  std::ranges::copy(bytes_of(piece), out.begin());
  checked(pread(file.get(), out.data() + sizeof piece, request.length, static_cast<off_t>(request.offset)),
          "cannot read " + path.string());
}

}  // namespace tenure::server
